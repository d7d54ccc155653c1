package access_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

func TestDelayedReplacementFailsAfterTheGrantsAreChangedBack(t *testing.T) {
	withdrawn, granted := access.NewGrants(), access.NewGrants(access.Grant{Client: "contractor", Read: []string{""}})
	for _, baseVersion := range []*string{new(withdrawn.GetVersion()), nil} {
		state := new(clusterstate.State).ApplyChanges(withdrawn.ListReplacementRows()...)
		expected, err := granted.NewReplacementCondition(state, baseVersion)
		require.NoError(t, err)
		require.Equal(t, expected, state.GetRow(expected.Table, expected.Key))
		state = state.ApplyChanges(granted.ListReplacementRows()...).ApplyChanges(withdrawn.ListReplacementRows()...)
		require.NotEqual(t, expected, state.GetRow(expected.Table, expected.Key))
	}
}
