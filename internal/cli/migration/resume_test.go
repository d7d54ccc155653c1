package migration

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// largeRuleCount makes swapRules change more keys than one transaction of Tidemark holds.
const largeRuleCount = 640

// swapRules replaces each key under deny/ by one under allow/, both in the same transaction.
func (f *fixture) swapRules(ruleCount int) (revision int64) {
	var operations []clientv3.Op
	for i := range ruleCount {
		operations = append(operations, clientv3.OpDelete(fmt.Sprintf("deny/%06d", i)), clientv3.OpPut(fmt.Sprintf("allow/%06d", i), ""))
	}
	return f.writeSource(operations...)
}

func (f *fixture) countRules(cursor uint64) (ruleCount int) {
	for _, prefix := range []string{"allow/", "deny/"} {
		for page, err := range f.destination.List(testnode.NewContext(f.t), prefix, client.WithExactCursor(cursor)) {
			require.NoError(f.t, err)
			ruleCount += len(page.Records)
		}
	}
	return ruleCount
}

func TestResumedMigrationSplitsNoTransaction(t *testing.T) {
	for _, ruleCount := range []int{1, largeRuleCount} {
		t.Run(fmt.Sprint(ruleCount, " rules"), func(t *testing.T) {
			f := startFixture(t)
			f.fillSource("deny/", ruleCount)
			require.NoError(t, f.migrate())
			firstCursor := f.destination.GetCursor()
			f.swapRules(ruleCount)
			require.NoError(t, f.migrate())
			require.Empty(t, f.listDifferentKeys())
			for cursor := firstCursor; cursor <= f.destination.GetCursor(); cursor++ {
				require.Equal(t, ruleCount, f.countRules(cursor), "at cursor %d", cursor)
			}
		})
	}
}

func TestDelayedWriteOfAnEarlierRunIsRefused(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	revision := f.writeSource(clientv3.OpPut("policy", "allow"))
	f.writeSource(clientv3.OpDelete("policy"))
	require.NoError(t, f.migrate())
	delayed := []client.Operation{client.NewPut("policy", []byte("allow"))}
	require.ErrorIs(t, earlier.saveAtomically(testnode.NewContext(t), delayed, revision), errInterrupted)
	require.Empty(t, f.listDifferentKeys())
}

func TestInterruptedLargeRevisionIsFinishedByTheNextRun(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", 3*maxChangeCount)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	revision := f.writeSource(clientv3.OpDelete("deny/", clientv3.WithPrefix()))
	err := earlier.saveInChunks(t.Context(), func(yield func(client.Operation, error) bool) {
		for i := range maxChangeCount {
			yield(client.NewDelete(fmt.Sprintf("deny/%06d", i)), nil)
		}
		yield(client.Operation{}, context.Canceled)
	}, revision)
	require.ErrorIs(t, err, context.Canceled)
	require.Len(t, f.listDifferentKeys(), 2*maxChangeCount)

	f.writeSource(clientv3.OpPut("deny/000001", "again"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestReplayStopsAtAnOversizedValue(t *testing.T) {
	f := startFixture(t)
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("rules", strings.Repeat("v", kv.MaxValueSize+1)), clientv3.OpPut("policy", "allow"))
	f.fillSource("deny/", 2*maxChangeCount)
	f.writeSource(clientv3.OpPut("rules", "small"))
	require.ErrorContains(t, f.migrate(), "omitting it would split a transaction")
	require.Empty(t, f.readDestination("policy"))
	f.requireOverwriteMakesSidesEqual()
}
