package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/txn"
)

func TestLocksShareNoAuditCategoryWithGrants(t *testing.T) {
	writer := newUpgradedWriter(t)
	require.Equal(t, batch.OutcomeApplied, writer.orderAttempt(billing, newTransactionWrite(txn.New(newLockOperation(txn.Kind_KIND_LOCK, "billing/")))).Outcome)
	var firstKey string
	for firstKey = range writer.builder.GetCluster().State.GetRows(clusterstate.Audit).ListFrom("") {
		break
	}
	require.NotEmpty(t, firstKey)
	require.Equal(t, audit.PrefixLocks, audit.Category(firstKey[0]))
}
