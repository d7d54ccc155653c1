package migration

import (
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const policyConflictMessage = `key "policy" was changed in Tidemark`

// startPolicyFixture has copied key "policy" with the value "deny".
func startPolicyFixture(t *testing.T, ruleCount int) *fixture {
	f := startFixture(t)
	f.fillSource("deny/", ruleCount)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.migrate())
	return f
}

// rewritePolicy changes key "policy" in Tidemark and back to "deny". It returns the key's new version.
func (f *fixture) rewritePolicy() (version uint64) {
	f.writeDestination(client.NewPut("policy", []byte("x")))
	f.writeDestination(client.NewPut("policy", []byte("deny")))
	return f.readPolicyVersion()
}

func (f *fixture) readPolicyVersion() uint64 {
	result, err := f.destination.Get(testnode.NewContext(f.t), "policy", client.WithLinearizability())
	require.NoError(f.t, err)
	return result.Version
}

func TestReplaySkipsAKeyThatWasChangedBackInTidemark(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("isInterrupted=", isInterrupted), func(t *testing.T) {
			f := startPolicyFixture(t, largeRuleCount)
			firstRevision := f.writeSource(clientv3.OpPut("other", "1"))
			f.writeSource(clientv3.OpPut("policy", "allow"), clientv3.OpPut("other", "2"))
			f.swapRules(largeRuleCount)
			f.writeSource(clientv3.OpPut("policy", "deny"))
			version := f.rewritePolicy()
			if isInterrupted {
				f.interruptReplay(firstRevision)
				next := f.newMigration()
				require.NoError(t, next.loadConflictLog(testnode.NewContext(t)))
				require.Contains(t, next.conflicts, hashKey("policy"), "the next run must not depend on Tidemark's history")
			}
			require.NoError(t, f.migrate())
			require.Equal(t, version, f.readPolicyVersion())
			f.writeSource(clientv3.OpPut("policy", "followed again"))
			require.NoError(t, f.migrate())
			require.Empty(t, f.listDifferentKeys())
		})
	}
}

func TestResumedMigrationStopsAtAKeyThatWasChangedBackInTidemark(t *testing.T) {
	for _, isCompacted := range []bool{false, true} {
		t.Run(fmt.Sprint("isCompacted=", isCompacted), func(t *testing.T) {
			f := startPolicyFixture(t, 0)
			revision := f.writeSource(clientv3.OpPut("policy", "allow"))
			if isCompacted {
				f.compactSource(revision)
			}
			version := f.rewritePolicy()
			earlier := f.newMigration() // It ends after its first write of the state.
			_, _, err := earlier.startAttempt(testnode.NewContext(t), false)
			require.NoError(t, err)

			require.ErrorContains(t, f.migrate(), `key "policy" was changed in Tidemark`)
			require.Equal(t, version, f.readPolicyVersion())
			f.writeSource(clientv3.OpPut("policy", "deny"))
			require.NoError(t, f.migrate())
		})
	}
}

func TestRunningMigrationStopsAtAKeyThatWasChangedBackInTidemark(t *testing.T) {
	f := startPolicyFixture(t, 0)
	rewriteBeforeProgress := func() {
		f.rewritePolicy()
		f.writeSource(clientv3.OpPut("other", "1"))
	}
	err := f.migrate(rewriteBeforeProgress, func() { f.writeSource(clientv3.OpPut("policy", "allow")) })
	require.ErrorContains(t, err, `key "policy" was changed in Tidemark`)
	require.Equal(t, "deny", f.readDestination("policy"))
}

func TestKeyThatARunFoundEqualIsACopyAgain(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.rewritePolicy()
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("policy", "allow"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

// copyPut makes m, whose run has ended, save etcd's put of value in key at revision.
func (f *fixture) copyPut(m *Migration, key, value string, revision int64) {
	change := client.NewPut(key, []byte(value))
	m.digest.recordChange(change)
	require.NoError(f.t, m.saveAtomically(testnode.NewContext(f.t), []client.Operation{change}, revision))
}

// copyPutAsChunk is copyPut for a chunk of an unfinished revision, which leaves the state's version unchanged.
func (f *fixture) copyPutAsChunk(m *Migration, key, value string) {
	chunk := []client.Operation{client.NewPut(key, []byte(value))}
	_, err := m.saveChanges(testnode.NewContext(f.t), chunk, client.NewPut(m.getChunkLogPrefix()+chunkLogMarker+rand.Text(), encodeChunkLog(chunk)))
	require.NoError(f.t, err)
}

// rewritePolicyDuringLag calls rewritePolicy after etcd has put "allow" in that key.
// A migration then saves two earlier revisions, and ends.
func (f *fixture) rewritePolicyDuringLag() (version uint64) {
	lagging := f.newMigration()
	require.NoError(f.t, f.runMigration(lagging))
	firstRevision := f.writeSource(clientv3.OpPut("other", "1"))
	secondRevision := f.writeSource(clientv3.OpPut("other", "2"))
	f.writeSource(clientv3.OpPut("policy", "allow"))
	version = f.rewritePolicy()
	f.copyPut(lagging, "other", "1", firstRevision)
	f.copyPut(lagging, "other", "2", secondRevision)
	return version
}

func TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged(t *testing.T) {
	f := startPolicyFixture(t, 0)
	version := f.rewritePolicyDuringLag()
	require.ErrorContains(t, f.migrate(), `key "policy" was changed in Tidemark`)
	require.Equal(t, version, f.readPolicyVersion())

	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.migrate())
	f.writeSource(clientv3.OpPut("policy", "followed again"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestReplaySkipsAKeyThatWasChangedBackWhileTheMigrationLagged(t *testing.T) {
	f := startPolicyFixture(t, largeRuleCount)
	version := f.rewritePolicyDuringLag()
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.migrate())
	require.Equal(t, version, f.readPolicyVersion())
	require.Empty(t, f.listDifferentKeys())
}

// interruptLaggingMigration leaves a copy of key "policy" that was saved during a lag, and that etcd has replaced by "3".
// A put of another copied key invalidates the version digest, so the next run needs the history.
func (f *fixture) interruptLaggingMigration() {
	f.writeSource(clientv3.OpPut("rewritten", "1"))
	lagging := f.newMigration()
	require.NoError(f.t, f.runMigration(lagging))
	f.writeDestination(client.NewPut("rewritten", []byte("1")))
	f.copyPut(lagging, "policy", "1", f.writeSource(clientv3.OpPut("policy", "1")))
	f.copyPut(lagging, "other", "2", f.writeSource(clientv3.OpPut("other", "2")))
	f.writeSource(clientv3.OpPut("policy", "3"))
}

// startFixtureWithoutArchives also returns a function that trims the history of every store.
func startFixtureWithoutArchives(t *testing.T) (_ *fixture, trimHistory func()) {
	t.Parallel()
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	for _, settings := range cluster.Voters {
		settings.History.Disabled = true
		require.NoError(t, node.FormatVoter(settings))
	}
	require.NoError(t, cluster.Start())
	f := connectFixture(t, testnode.StartEtcd(t), cluster)
	return f, func() {
		ctx := testnode.NewContext(t)
		cursor := f.destination.GetCursor()
		_, err := testnode.ConnectEtcdClient(t, cluster.Endpoints[0]).Compact(ctx, int64(cursor))
		require.NoError(t, err)
		for _, endpoint := range cluster.Endpoints {
			_, err := testnode.ConnectEtcdClient(t, endpoint).Get(ctx, "policy", clientv3.WithRev(int64(cursor-1)))
			require.ErrorIs(t, err, rpctypes.ErrCompacted)
		}
	}
}

func TestLaggingMigrationResumes(t *testing.T) {
	f := startFixture(t)
	f.interruptLaggingMigration()
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestLaggingMigrationResumesWithoutArchives(t *testing.T) {
	f, _ := startFixtureWithoutArchives(t)
	f.interruptLaggingMigration()
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestLaggingMigrationStopsIfTheHistoryIsTrimmed(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	f.interruptLaggingMigration()
	trimHistory()
	require.ErrorContains(t, f.migrate(), `etcd changed key "policy", and Tidemark's history must show`)
	require.Equal(t, "1", f.readDestination("policy"))
	f.writeDestination(client.NewPut("policy", []byte("3")))
	require.NoError(t, f.migrate())
}

func TestMigrationThatEndedWithoutLagNeedsNoHistory(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.migrate())
	trimHistory()
	f.writeSource(clientv3.OpPut("policy", "allow"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestNextRunDetectsAKeyThatWasChangedBackBeforeEtcdChangedIt(t *testing.T) {
	f := startPolicyFixture(t, 0)
	require.NoError(t, f.migrate(func() {
		f.rewritePolicy()
		f.writeSource(clientv3.OpPut("other", "1"))
	}))
	f.writeSource(clientv3.OpPut("policy", "allow"))

	require.ErrorContains(t, f.migrate(), policyConflictMessage)
	require.Equal(t, "deny", f.readDestination("policy"))
}

// newMigrationWithCallback returns a migration that calls callback once, after it has read etcd's revision and before it lists
// Tidemark's keys. If isStateAcquired, the call follows its first write of the state, and otherwise precedes it.
func (f *fixture) newMigrationWithCallback(isStateAcquired bool, callback func()) *Migration {
	m := f.newMigration()
	var isCalled atomic.Bool
	interceptCall := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		err := invoke(ctx, method, request, response, connection, options...)
		if err == nil && !isCalled.Load() && isStateAcquired == (m.stateVersion != 0) && !isCalled.Swap(true) {
			callback()
		}
		return err
	}
	source, err := clientv3.New(clientv3.Config{Endpoints: f.source.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptCall)}})
	require.NoError(f.t, err)
	f.t.Cleanup(func() { source.Close() })
	m.Source = source
	return m
}

func TestMigrationStopsAtAKeyThatWasPutDuringItsComparison(t *testing.T) {
	for _, testCase := range []struct{ isStateAcquired, overwrites bool }{{false, false}, {true, false}, {true, true}} {
		t.Run(fmt.Sprintf("%+v", testCase), func(t *testing.T) {
			f := startPolicyFixture(t, 0)
			f.writeSource(clientv3.OpPut("other", "1")) // Its copy writes the progress after the put.
			var version uint64
			m := f.newMigrationWithCallback(testCase.isStateAcquired, func() {
				f.writeSource(clientv3.OpPut("policy", "allow"))
				version = f.rewritePolicy()
			})
			m.Overwrites = testCase.overwrites
			require.ErrorContains(t, f.runMigration(m), `key "policy" was changed in Tidemark`)
			require.ErrorContains(t, f.migrate(), `key "policy" was changed in Tidemark`)
			require.Equal(t, version, f.readPolicyVersion())
		})
	}
}

func TestKeyThatWasPutBeforeTheComparisonIsFollowed(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.rewritePolicy()
	require.NoError(t, f.migrate(func() { f.writeSource(clientv3.OpPut("policy", "allow")) }))
	require.Empty(t, f.listDifferentKeys())
}

func TestKeyThatAnEarlierRunCopiedDuringATakeoverIsFollowed(t *testing.T) {
	f := startFixture(t)
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	revision := f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.runMigration(f.newMigrationWithCallback(false, func() {
		f.copyPut(earlier, "policy", "deny", revision)
		f.writeSource(clientv3.OpPut("policy", "allow"))
	})))
	require.Empty(t, f.listDifferentKeys())
}

// requirePolicyConflict requires that m and the next run both stop at key "policy", and leave expectedValue in it.
func (f *fixture) requirePolicyConflict(m *Migration, expectedValue string) {
	require.ErrorContains(f.t, f.runMigration(m), policyConflictMessage)
	require.ErrorContains(f.t, f.migrate(), policyConflictMessage)
	require.Equal(f.t, expectedValue, f.readDestination("policy"))
}

func TestMigrationKeepsAPutThatPrecedesAnEarlierRunsProgressDuringATakeover(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	earlier := f.newMigration()
	require.NoError(t, f.runMigration(earlier))
	revision := f.writeSource(clientv3.OpPut("other", "1"))
	f.requirePolicyConflict(f.newMigrationWithCallback(false, func() {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.rewritePolicy()
		f.copyPut(earlier, "other", "1", revision)
	}), "deny")
}

func TestMigrationDoesNotRecreateAKeyThatWasDeletedDuringItsComparison(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.writeSource(clientv3.OpDelete("policy"))
	f.requirePolicyConflict(f.newMigrationWithCallback(true, func() {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.writeDestination(client.NewDelete("policy"))
	}), "")
}

func TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainDuringALaterComparison(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.writeDestination(client.NewDelete("policy"))
	f.writeSource(clientv3.OpDelete("policy"))
	m := f.newMigration()
	require.NoError(t, f.runMigration(m, func() { f.writeSource(clientv3.OpPut("policy", "deny")) }))
	f.requireConflictAfterDeleteDuringComparison(m)
}

func TestMigrationDoesNotRecreateAKeyThatWasDeletedAgainAfterAChunkCopiedIt(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.writeDestination(client.NewDelete("policy"))
	f.writeSource(clientv3.OpDelete("policy"))
	m := f.newMigration()
	require.ErrorIs(t, m.runAttempt(testnode.NewContext(t), false), errInterrupted)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	m.copied = newVersionTable()
	f.copyPutAsChunk(m, "policy", "deny")
	f.requireConflictAfterDeleteDuringComparison(m)
}

// requireConflictAfterDeleteDuringComparison deletes the copied key "policy" in etcd. During the next comparison of m,
// etcd recreates that key and a client then deletes it in Tidemark.
func (f *fixture) requireConflictAfterDeleteDuringComparison(m *Migration) {
	require.Equal(f.t, "deny", f.readDestination("policy"))
	f.writeSource(clientv3.OpDelete("policy"))
	m.Source = f.newMigrationWithCallback(false, func() {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.writeDestination(client.NewDelete("policy"))
	}).Source
	f.requirePolicyConflict(m, "")
}

func TestMigrationThatEndedBeforeItsNextReportNeedsNoHistory(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	m := f.newMigration()
	require.NoError(t, f.runMigration(m))
	for _, key := range []string{"policy", "other"} {
		f.copyPut(m, key, "deny", f.writeSource(clientv3.OpPut(key, "deny")))
	}
	trimHistory()
	f.writeSource(clientv3.OpPut("policy", "allow"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestMigrationWithNothingToReplayKeepsAPutThatPrecedesItsFirstStateWrite(t *testing.T) {
	f := startPolicyFixture(t, 0)
	f.requirePolicyConflict(f.newMigrationWithCallback(false, func() {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.rewritePolicy()
	}), "deny")
}

func TestRepeatedComparisonStillSkipsARewrittenKey(t *testing.T) {
	checkRestartSkipsRewrittenKey(t, func(f *fixture, _ *Migration) { f.writeDestination(client.NewDelete("other")) })
}

func TestReplayStillSkipsARewrittenKeyAfterItsFirstWatchFails(t *testing.T) {
	checkRestartSkipsRewrittenKey(t, func(f *fixture, m *Migration) {
		var hasFailed atomic.Bool
		failFirstWatch := func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string, openStream grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			if !hasFailed.Swap(true) {
				return nil, io.EOF
			}
			return openStream(ctx, description, connection, method, options...)
		}
		source, err := clientv3.New(clientv3.Config{Endpoints: f.source.Endpoints(), DialOptions: []grpc.DialOption{grpc.WithChainStreamInterceptor(failFirstWatch)}})
		require.NoError(t, err)
		t.Cleanup(func() { source.Close() })
		m.Source = source
	})
}

// checkRestartSkipsRewrittenKey calls injectRestart before the comparison of a run that has saved progress after a put of key "policy".
func checkRestartSkipsRewrittenKey(t *testing.T, injectRestart func(*fixture, *Migration)) {
	f := startFixture(t)
	f.fillSource("deny/", largeRuleCount)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	m := f.newMigration()
	require.NoError(t, f.runMigration(m))
	version := f.rewritePolicy()
	f.copyPut(m, "other", "1", f.writeSource(clientv3.OpPut("other", "1")))
	f.writeSource(clientv3.OpPut("policy", "allow"), clientv3.OpDelete("other"))
	f.swapRules(largeRuleCount)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	injectRestart(f, m)
	restartCount := 0
	m.ReportRestart = func(error) { restartCount++ }
	require.NoError(t, f.runMigration(m))
	require.Positive(t, restartCount)
	require.Equal(t, version, f.readPolicyVersion())
	require.Empty(t, f.listDifferentKeys())
}

func TestInterruptedLargeRevisionNeedsNoHistory(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	f.fillSource("a/", 2*maxChangeCount+1)
	f.writeSource(clientv3.OpPut("b", "initial"))
	require.ErrorIs(t, f.migrate(func() { f.writeSource(clientv3.OpPut("a/000000", "written with the progress")) }, func() {
		f.writeSource(clientv3.OpDelete("a/", clientv3.WithPrefix()), clientv3.OpPut("b", strings.Repeat("v", kv.MaxValueSize+1)))
	}), errExceedsLimits)
	require.Empty(t, f.readDestination("a/000000"), "the revision's first chunk is saved")
	trimHistory()
	f.writeSource(clientv3.OpPut("b", "small"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestInterruptedReplayNeedsNoHistory(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	f.fillSource("deny/", largeRuleCount)
	require.NoError(t, f.migrate())
	revision := f.writeSource(clientv3.OpPut("deny/000000", "1"))
	f.swapRules(largeRuleCount)
	f.interruptReplay(revision)
	trimHistory()
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestRunAfterAResolvedConflictNeedsNoHistory(t *testing.T) {
	f, trimHistory := startFixtureWithoutArchives(t)
	f.writeSource(clientv3.OpPut("policy", "deny"), clientv3.OpPut("other", "1"))
	require.ErrorContains(t, f.migrate(func() {
		f.rewritePolicy()
		trimHistory()
		f.writeSource(clientv3.OpPut("policy", "allow"))
	}), policyConflictMessage)
	f.writeSource(clientv3.OpPut("policy", "deny"), clientv3.OpPut("other", "2"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestReplaySkipsARewrittenKeyAfterAConflictOfAnotherKey(t *testing.T) {
	t.Parallel()
	for _, isSameRun := range []bool{false, true} {
		t.Run(fmt.Sprint("isSameRun=", isSameRun), func(t *testing.T) {
			f := startFixture(t)
			f.writeSource(clientv3.OpPut("policy", "deny"))
			m := f.newMigration()
			require.NoError(t, f.runMigration(m))
			revision := f.writeSource(clientv3.OpPut("other", "1"))
			f.writeSource(clientv3.OpPut("policy", "allow"))
			version := f.rewritePolicy()
			f.copyPut(m, "other", "1", revision)
			f.fillSource("filler/", kv.MaxOperationCount)
			f.writeSource(clientv3.OpPut("policy", "deny"))
			f.writeDestination(client.NewPut("other", []byte("2")))
			if !isSameRun {
				m = f.newMigration()
			}
			require.ErrorContains(t, f.runMigration(m), `key "other" was changed in Tidemark`)
			f.writeSource(clientv3.OpPut("other", "2"))
			require.NoError(t, f.migrate())
			require.Equal(t, version, f.readPolicyVersion())
		})
	}
}
