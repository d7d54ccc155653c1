package migration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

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
			header, err := earlier.readHeader(testnode.NewContext(t))
			require.NoError(t, err)
			_, err = earlier.acquireState(testnode.NewContext(t), header, false)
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

func TestNextRunDetectsAKeyThatWasChangedBackWhileTheMigrationLagged(t *testing.T) {
	f := startPolicyFixture(t, 0)
	lagging := f.newMigration()
	require.NoError(t, f.runMigration(lagging))
	revision := f.writeSource(clientv3.OpPut("other", "1"))
	f.writeSource(clientv3.OpPut("policy", "allow"))
	f.rewritePolicy()
	change := client.NewPut("other", []byte("1"))
	lagging.digest.recordChange(change)
	require.NoError(t, lagging.saveAtomically(testnode.NewContext(t), []client.Operation{change}, revision))

	err := f.migrate()
	if value := f.readDestination("policy"); value != "deny" {
		err = fmt.Errorf(`key "policy" is %q, expected "deny"`, value)
	} else {
		require.ErrorContains(t, err, `key "policy" was changed in Tidemark`)
		err = nil
	}
	knownbug.ExpectFailure(t, "K242", err, `expected "deny"`)
}
