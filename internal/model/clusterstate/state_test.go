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
	first := new(State).ApplyChanges(Change{Settings, "a", "1"}, Change{Roster, "a", "1"})
	second := first.ApplyChanges(Change{Roster, "b", "2"})
	require.Same(t, first.GetRows(Settings), second.GetRows(Settings))
	require.NotSame(t, first.GetRows(Roster), second.GetRows(Roster))
}

func TestUnknownTableIsRefusedByNumber(t *testing.T) {
	_, err := ParseChanges(AppendChange(nil, Change{Table: 200, Key: "a"}))
	require.ErrorIs(t, err, wire.ErrUnsupported)
	require.ErrorContains(t, err, "table 200")
}
