package migration

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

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

func TestResumedMigrationStopsBeforeItSplitsATransaction(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("last", "allow"))
	revision := f.swapRules(largeRuleCount)
	f.writeDestination(client.NewPut("last", []byte("deny")))
	require.ErrorContains(t, f.migrate(), `key "last" was changed in Tidemark`)
	require.Len(t, f.listDifferentKeys(), 2*largeRuleCount+1)

	f.writeDestination(client.NewDelete("last"))
	f.compactSource(revision)
	require.ErrorContains(t, f.migrate(), "without splitting its transactions")
	require.Len(t, f.listDifferentKeys(), 2*largeRuleCount+1)
	f.requireOverwriteMakesSidesEqual()
}

func TestReplayLeavesOutKeysThatWereChangedInTidemark(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	f.writeSource(clientv3.OpPut("equal", "initial"), clientv3.OpPut("deleted", "initial"))
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("equal", "allow"), clientv3.OpPut("deleted", "allow"), clientv3.OpPut("own", "allow"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpPut("equal", "deny"), clientv3.OpDelete("deleted"), clientv3.OpDelete("own"))
	f.writeDestination(client.NewPut("equal", []byte("deny")), client.NewDelete("deleted"), client.NewPut("own", []byte("deny")))
	firstCursor := f.destination.GetCursor()

	require.NoError(t, f.migrate(func() {
		for cursor := firstCursor; cursor <= f.destination.GetCursor(); cursor++ {
			for key, expectedVersion := range map[string]uint64{"equal": firstCursor, "deleted": 0, "own": firstCursor} {
				result, err := f.destination.Get(testnode.NewContext(t), key, client.WithExactCursor(cursor))
				require.NoError(t, err)
				require.Equal(t, expectedVersion, result.Version, "key %q at cursor %d", key, cursor)
			}
		}
		f.writeSource(clientv3.OpPut("equal", "followed again"))
	}))
	require.Equal(t, []string{"own"}, f.listDifferentKeys())
	require.NoError(t, f.migrate(), "the saved digest matches etcd")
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

func TestResumedMigrationKeepsAKeyThatHadALeaseInEtcd(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompacted=", isCompacted), func(t *testing.T) {
			f := startFixture(t)
			lease, err := f.source.Grant(testnode.NewContext(t), 600)
			require.NoError(t, err)
			f.writeSource(clientv3.OpPut("service", "old", clientv3.WithLease(lease.ID)))
			require.NoError(t, f.migrate())
			f.writeDestination(client.NewPut("service", []byte("new")))
			revoked, err := f.source.Revoke(testnode.NewContext(t), lease.ID)
			require.NoError(t, err)
			if isCompacted {
				f.compactSource(revoked.Header.Revision)
				require.ErrorContains(t, f.migrate(), "has compacted")
			} else {
				require.NoError(t, f.migrate())
			}
			require.Equal(t, "new", f.readDestination("service"))
		})
	}
}

// Without the copied revision, only the digest distinguishes a key that was deleted in Tidemark from a new key in etcd.
func TestResumeAfterCompactionDoesNotRecreateADeletedKey(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "allow"))
	require.NoError(t, f.migrate())
	f.writeDestination(client.NewDelete("policy"))
	f.compactSource(f.writeSource(clientv3.OpPut("policy", "allow again")))
	err := f.migrate()
	require.Empty(t, f.readDestination("policy"))
	require.ErrorContains(t, err, "keys were changed in Tidemark, and etcd has compacted")
}

// The oversized value ends the revision after its first chunks were saved.
func TestInterruptedLargeRevisionIsFinishedByTheNextRun(t *testing.T) {
	f := startFixture(t)
	f.fillSource("a/", 2*maxChangeCount+1)
	require.ErrorContains(t, f.migrate(func() {
		f.writeSource(clientv3.OpDelete("a/", clientv3.WithPrefix()), clientv3.OpPut("b", strings.Repeat("v", kv.MaxValueSize+1)))
	}), `key "b" cannot be copied`)
	f.writeSource(clientv3.OpPut("a/000000", "again"), clientv3.OpPut("b", "small"))
	m := f.newMigration()
	require.NoError(t, f.runMigration(m))
	require.Empty(t, f.listDifferentKeys())
	chunkLogs, err := m.listRecords(testnode.NewContext(t), m.getChunkLogPrefix())
	require.NoError(t, err)
	require.Empty(t, chunkLogs)
}

func TestReplayDoesNotRecreateConflictingKeysThatBothSidesDeleted(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	require.NoError(t, f.migrate())
	f.writeDestination(client.NewPut("policy/a", []byte("deny")), client.NewPut("policy/b", []byte("deny")))
	f.writeSource(clientv3.OpPut("policy/a", "allow"), clientv3.OpPut("policy/b", "allow"))
	require.ErrorContains(t, f.migrate(), `key "policy/a" was changed in Tidemark`)
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpDelete("policy/", clientv3.WithPrefix()))
	f.writeDestination(client.NewDeletePrefix("policy/"))
	firstCursor := f.destination.GetCursor()

	m := f.newMigration()
	require.NoError(t, f.runMigration(m))
	require.Empty(t, f.listDifferentKeys())
	require.NoError(t, f.checkPrefixEmptySince(t, "policy/", firstCursor))
	progress, err := m.listRecords(testnode.NewContext(t), m.StatePrefix)
	require.NoError(t, err)
	require.Len(t, progress, 1, "only the state remains")
}

// checkPrefixEmptySince returns an error if the destination had a key under prefix at firstCursor or later.
func (f *fixture) checkPrefixEmptySince(t *testing.T, prefix string, firstCursor uint64) error {
	for cursor := firstCursor; cursor <= f.destination.GetCursor(); cursor++ {
		for page, err := range f.destination.List(testnode.NewContext(t), prefix, client.WithExactCursor(cursor)) {
			require.NoError(t, err)
			if len(page.Records) > 0 {
				return fmt.Errorf("key %q exists at cursor %d", page.Records[0].Key, cursor)
			}
		}
	}
	return nil
}

func TestReplayDoesNotRecreateADeletedKeyWhoseConflictNoRunDetected(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	require.NoError(t, f.migrate())
	f.writeDestination(client.NewPut("policy/a", []byte("deny")))
	f.writeSource(clientv3.OpPut("policy/a", "allow"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpDelete("policy/a"))
	f.writeDestination(client.NewDeletePrefix("policy/"))
	firstCursor := f.destination.GetCursor()

	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
	require.NoError(t, f.checkPrefixEmptySince(t, "policy/", firstCursor))
}

func TestInterruptedReplayDistinguishesItsOwnDeletes(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	f.writeSource(clientv3.OpPut("copied", "1"))
	require.NoError(t, f.migrate())
	f.writeDestination(client.NewPut("policy/a", []byte("deny")))
	f.writeDestination(client.NewDelete("policy/a"))
	deleteRevision := f.writeSource(clientv3.OpDelete("copied"))
	f.writeSource(clientv3.OpPut("policy/a", "allow"), clientv3.OpPut("copied", "2"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpDelete("policy/a"), clientv3.OpDelete("copied"))
	f.interruptReplay(deleteRevision)
	firstCursor := f.destination.GetCursor()

	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
	require.NoError(t, f.checkPrefixEmptySince(t, "policy/", firstCursor))
	require.ErrorContains(t, f.checkPrefixEmptySince(t, "copied", firstCursor), "exists at cursor")
}

func TestReplayStopsAtAnOversizedValue(t *testing.T) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	f.writeSource(clientv3.OpPut("bundle", "1"), clientv3.OpPut("checksum", "1"))
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("bundle", strings.Repeat("2", kv.MaxValueSize+1)), clientv3.OpPut("checksum", "2"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpPut("bundle", "3"), clientv3.OpPut("checksum", "3"))
	err := f.migrate()
	require.ErrorContains(t, err, `key "bundle" cannot be copied`)
	require.ErrorContains(t, err, "--overwrite")
	require.Equal(t, "1", f.readDestination("checksum"))
	f.requireOverwriteMakesSidesEqual()
}

func TestReplayOmitsAnOversizedValueOnlyFromTheSplitRevision(t *testing.T) {
	f := startFixture(t)
	putOversized := clientv3.OpPut("bundle", strings.Repeat("v", kv.MaxValueSize+1))
	f.fillSource("a/", 2*maxChangeCount+1)
	f.writeSource(clientv3.OpPut("bundle", "1"), clientv3.OpPut("checksum", "1"))
	require.ErrorIs(t, f.migrate(func() {
		f.writeSource(clientv3.OpDelete("a/", clientv3.WithPrefix()), putOversized, clientv3.OpPut("checksum", "2"))
	}), errExceedsLimits)
	require.Empty(t, f.readDestination("a/000000"), "the revision's first chunk is saved")
	f.writeSource(putOversized, clientv3.OpPut("checksum", "3"))
	f.fillSource("filler/", maxChangeCount) // The replay cannot merge the previous revision with the last one.
	f.writeSource(clientv3.OpPut("bundle", "4"), clientv3.OpPut("checksum", "4"))

	require.ErrorIs(t, f.migrate(), errExceedsLimits)
	require.NoError(t, f.checkPrefixEmptySince(t, "a/", f.destination.GetCursor()))
	require.Equal(t, "1", f.readDestination("bundle"))
	require.Equal(t, "2", f.readDestination("checksum"))
}

// A node of release 0.2.0 refuses OPERATION_TYPE_PUT_PERMANENT.
func TestKeyWithoutALeaseIsCopiedWithAnOrdinaryPut(t *testing.T) {
	for _, destination := range []client.Record{{}, {Version: 7}} {
		pair := Pair{Key: "policy", Source: client.Record{Value: []byte("deny"), Version: 2}, Destination: destination}
		require.Equal(t, client.NewPut("policy", []byte("deny")), pair.getChange())
	}
}

// truncatedWatch delivers no event or progress notification beyond lastRevision.
type truncatedWatch struct {
	grpc.ClientStream
	lastRevision int64
}

func (w truncatedWatch) RecvMsg(message any) error {
	err := w.ClientStream.RecvMsg(message)
	if response, isWatch := message.(*pb.WatchResponse); isWatch && err == nil {
		response.Events = slices.DeleteFunc(response.Events, func(event *mvccpb.Event) bool { return event.Kv.ModRevision > w.lastRevision })
		response.Header.Revision = min(response.Header.Revision, w.lastRevision)
	}
	return err
}

// interruptReplay runs a migration, and cancels it once it has saved lastRevision.
func (f *fixture) interruptReplay(lastRevision int64) {
	truncateWatch := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		stream, err := openStream(ctx, description, connection, method, options...)
		return truncatedWatch{stream, lastRevision}, err
	}
	source, err := clientv3.New(clientv3.Config{Endpoints: f.source.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(truncateWatch)}})
	require.NoError(f.t, err)
	defer source.Close()
	ctx, cancel := context.WithCancel(testnode.NewContext(f.t))
	defer cancel()
	m := f.newMigration()
	m.Source = source
	m.ReportProgress = func(progress Progress) {
		if progress.Revision >= lastRevision {
			cancel()
		}
	}
	require.ErrorIs(f.t, m.Run(ctx), context.Canceled)
	require.Equal(f.t, lastRevision, m.state.Revision)
}

func TestInterruptedReplayStillSkipsKeysThatWereChangedInTidemark(t *testing.T) {
	t.Parallel()
	for _, dropsLagCursor := range []bool{false, true} {
		t.Run(fmt.Sprint("dropsLagCursor=", dropsLagCursor), func(t *testing.T) { checkInterruptedReplaySkipsKey(t, dropsLagCursor) })
	}
}

// With dropsLagCursor, the state is as an earlier build writes it, so only the conflict log identifies the key.
func checkInterruptedReplaySkipsKey(t *testing.T, dropsLagCursor bool) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	require.NoError(t, f.migrate())
	equalRevision := f.writeSource(clientv3.OpPut("policy", "deny"))
	f.writeSource(clientv3.OpPut("policy", "allow"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	f.writeDestination(client.NewPut("policy", []byte("deny")))
	firstCursor := f.destination.GetCursor()

	f.interruptReplay(equalRevision)
	if dropsLagCursor {
		stateKey := f.newMigration().getStateKey()
		otherFields, _, isFound := strings.Cut(f.readDestination(stateKey), `,"lag_cursor"`)
		require.True(t, isFound)
		f.writeDestination(client.NewPut(stateKey, []byte(otherFields+"}")))
	}
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
	var violation error
	for cursor := firstCursor; cursor <= f.destination.GetCursor(); cursor++ {
		result, err := f.destination.Get(testnode.NewContext(t), "policy", client.WithExactCursor(cursor))
		require.NoError(t, err)
		if string(result.Value) != "deny" {
			violation = fmt.Errorf(`key "policy" is %q at cursor %d, expected "deny"`, result.Value, cursor)
		}
	}
	require.NoError(t, violation)
}

func TestRunWithNothingToReplayKeepsNoResumeCursor(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("copied", "1"))
	require.NoError(t, f.migrate())
	require.NoError(t, f.migrate())
	savedState := f.readDestination(f.newMigration().getStateKey())
	require.Contains(t, savedState, "revision")
	require.NotContains(t, savedState, "resume_cursor", "a later replay would need the history from before the last run")
}
