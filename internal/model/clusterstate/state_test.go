package clusterstate

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/model/wire"
)

func drawChange(t *rapid.T) Change {
	return Change{
		Table: rapid.SampledFrom([]Table{Settings, Roster}).Draw(t, "table"),
		Key:   rapid.StringMatching("[a-c]{0,2}").Draw(t, "key"),
		Value: rapid.StringMatching("[xy]?").Draw(t, "value"),
	}
}

func TestEveryVersionKeepsItsRowsAndDigest(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		states, rosters := []*State{nil}, []map[string]string{{}}
		for i, changes := range rapid.SliceOf(rapid.SliceOf(rapid.Custom(drawChange))).Draw(t, "batches") {
			roster := maps.Clone(rosters[i])
			for _, change := range changes {
				if change.Table == Roster {
					roster[change.Key] = change.Value
				}
			}
			maps.DeleteFunc(roster, func(_, value string) bool { return value == "" })
			states, rosters = append(states, states[i].ApplyChanges(changes...)), append(rosters, roster)
		}
		for i, state := range states {
			require.Equal(t, rosters[i], maps.Collect(state.GetRows(Roster).ListFrom("")))
			var encoded []byte
			for change := range state.ListChanges() {
				encoded = AppendChange(encoded, change)
			}
			decoded, err := ParseChanges(encoded)
			require.NoError(t, err)
			require.Equal(t, slices.Collect(state.ListChanges()), decoded)
			require.Equal(t, state.GetDigest(), new(State).ApplyChanges(decoded...).GetDigest())
			require.Equal(t, len(decoded) == 0, state.GetDigest() == 0)
		}
	})
}

func TestUnchangedTableIsShared(t *testing.T) {
	first := new(State).ApplyChanges(Change{Table: Settings, Key: "a", Value: "1"}, Change{Table: Roster, Key: "a", Value: "1"})
	second := first.ApplyChanges(Change{Table: Roster, Key: "b", Value: "2"})
	require.Same(t, first.GetRows(Settings), second.GetRows(Settings))
	require.NotSame(t, first.GetRows(Roster), second.GetRows(Roster))
}

func TestUnknownTableIsRefusedByNumber(t *testing.T) {
	_, err := ParseChanges(AppendChange(nil, Change{Table: 100, Key: "a"}))
	require.ErrorIs(t, err, wire.ErrUnsupported)
	require.ErrorContains(t, err, "table 100")
}

func TestRowVersionsSurviveAnExportAndNeverRecur(t *testing.T) {
	state := new(State).ApplyChanges(Change{Table: Settings, Key: "unversioned", Value: "1"}, Change{Table: Settings, Value: "empty key"})
	for _, value := range []string{"1", "2", "1", "", "1", ""} {
		baseVersion := state.GetVersion()
		state = state.ApplyChanges(state.AssignVersion(Change{Table: Settings, Key: "key", Value: value})...)
		var encoded []byte
		for change := range state.ListChanges() {
			encoded = AppendChange(encoded, change)
		}
		changes, err := ParseChanges(encoded)
		require.NoError(t, err)
		for _, copied := range []*State{state, new(State).ApplyChanges(changes...)} {
			require.Equal(t, baseVersion+1, copied.GetRows(Settings).GetVersion("key"))
			require.Equal(t, baseVersion+1, copied.GetVersion())
			require.Zero(t, copied.GetRows(Settings).GetVersion("unversioned"))
			require.Equal(t, "empty key", copied.GetRows(Settings).GetValue(""))
			require.Equal(t, state.GetDigest(), copied.GetDigest())
		}
	}
}

func TestDigestCoversVersions(t *testing.T) {
	for _, value := range []string{"1", ""} {
		first := new(State).ApplyChanges(Change{Key: "key", Value: value, Version: 1})
		second := new(State).ApplyChanges(Change{Key: "key", Value: value, Version: 2})
		require.NotEqual(t, first.GetDigest(), second.GetDigest())
	}
}
