package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// checkRestoreIsDetected calls copyOriginal and then writeRestored, each with an empty etcd of the same cluster ID.
// It returns an error unless a migration from the second etcd stops.
func checkRestoreIsDetected(t *testing.T, copyOriginal, writeRestored func(*fixture)) error {
	t.Parallel()
	testnode.FindProgram(t, "etcd")
	address, peerAddress := testnode.ReserveAddress(t), testnode.ReserveAddress(t)
	f := newFixture(t, address)
	require.True(t, t.Run("original etcd", func(t *testing.T) { // That etcd ends with the subtest.
		testnode.StartEtcdAt(t, address, peerAddress, t.TempDir())
		f.t, f.source = t, testnode.ConnectEtcdClient(t, address)
		copyOriginal(f)
	}))
	testnode.StartEtcdAt(t, address, peerAddress, t.TempDir())
	f.t, f.source = t, testnode.ConnectEtcdClient(t, address)
	writeRestored(f)
	if err := f.migrate(); err != nil {
		require.ErrorContains(t, err, "restored from an older copy")
		return nil
	}
	return fmt.Errorf("the migration continued, and key policy is %q", f.readDestination("policy"))
}

func TestPutsOfARestoredAndCompactedSourceAreNotCopied(t *testing.T) {
	err := checkRestoreIsDetected(t, func(f *fixture) {
		f.writeSource(clientv3.OpPut("policy", "deny"))
		require.NoError(f.t, f.migrate())
	}, func(f *fixture) {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.compactSource(f.writeSource(clientv3.OpPut("policy", "allow")))
	})
	require.NoError(t, err)
}

// copyFirstChunk leaves a first copy of etcd's revision 3 unfinished.
func copyFirstChunk(f *fixture) {
	// The large value completes the first chunk, and the oversized one stops the copy.
	f.writeSource(clientv3.OpPut("policy", "deny"), clientv3.OpPut("rules", strings.Repeat("v", kv.MaxValueSize)))
	f.writeSource(clientv3.OpPut("zone", strings.Repeat("v", kv.MaxValueSize+1)))
	require.ErrorIs(f.t, f.migrate(), errExceedsLimits)
	require.Equal(f.t, "deny", f.readDestination("policy"))
}

func TestSourceRestoredDuringTheFirstCopyIsDetected(t *testing.T) {
	require.NoError(t, checkRestoreIsDetected(t, copyFirstChunk, func(*fixture) {}))
}

func TestOlderValueOfASourceRestoredDuringTheFirstCopyIsDetected(t *testing.T) {
	require.NoError(t, checkRestoreIsDetected(t, copyFirstChunk, func(f *fixture) {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		f.writeSource(clientv3.OpPut("zone", "1"))
		f.writeSource(clientv3.OpPut("zone", "2"))
	}))
}

func TestOlderValueOfASourceRestoredAndCompactedDuringTheFirstCopyIsDetected(t *testing.T) {
	require.NoError(t, checkRestoreIsDetected(t, copyFirstChunk, func(f *fixture) {
		f.writeSource(clientv3.OpPut("policy", "allow"))
		advanceSourceRevision(f)
		f.compactSource(f.writeSource(clientv3.OpPut("zone", "2")))
	}))
}

func TestKeyLostByASourceRestoredDuringTheFirstCopyIsNotDeleted(t *testing.T) {
	require.NoError(t, checkRestoreIsDetected(t, copyFirstChunk, advanceSourceRevision))
}

// advanceSourceRevision brings an empty etcd beyond the revision of copyFirstChunk.
func advanceSourceRevision(f *fixture) {
	for range 3 {
		f.writeSource(clientv3.OpPut("zone", "1"))
	}
}

func TestDeleteLostByASourceRestoredDuringTheFirstCopyIsNotUndone(t *testing.T) {
	require.NoError(t, checkRestoreIsDetected(t, copyPolicyDelete, func(f *fixture) {
		f.writeSource(clientv3.OpPut("policy", "deny"))
		advanceSourceRevision(f)
	}))
}

func TestInterruptedOverwriteNeedsTheFlagAgain(t *testing.T) {
	f := startFixture(t)
	copyFirstChunk(f)
	m := f.newMigration()
	m.Overwrites = true
	require.ErrorIs(t, f.runMigration(m), errExceedsLimits)
	f.writeSource(clientv3.OpDelete("zone"))
	require.ErrorContains(t, f.migrate(), "repeat that flag")
	f.requireOverwriteMakesSidesEqual()
}

// copyPolicyDelete is copyFirstChunk followed by a second unfinished attempt, which deletes a key.
func copyPolicyDelete(f *fixture) {
	copyFirstChunk(f)
	f.writeSource(clientv3.OpDelete("policy"), clientv3.OpPut("rules", strings.Repeat("w", kv.MaxValueSize)))
	require.ErrorIs(f.t, f.migrate(), errExceedsLimits)
	require.Empty(f.t, f.readDestination("policy"))
}

func TestOrdinaryChangesDuringAnUnfinishedCopyAreNoRestore(t *testing.T) {
	for name, interruptCopy := range map[string]func(*fixture){
		"further attempts": func(f *fixture) {
			f.writeSource(clientv3.OpPut("rules", strings.Repeat("w", kv.MaxValueSize)))
			for index := range 3 {
				f.writeSource(clientv3.OpPut("policy", fmt.Sprint(index)))
				require.ErrorIs(f.t, f.migrate(), errExceedsLimits)
			}
		},
		"delete": copyPolicyDelete,
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			copyFirstChunk(f)
			interruptCopy(f)
			f.writeSource(clientv3.OpPut("policy", "final"), clientv3.OpDelete("rules"), clientv3.OpDelete("zone"))
			require.NoError(t, f.migrate())
			require.Empty(t, f.listDifferentKeys())
		})
	}
}
