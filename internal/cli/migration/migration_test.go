package migration

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestMigrationFollowsAndResumes(t *testing.T) {
	f := startFixture(t)
	lease, err := f.source.Grant(t.Context(), 600)
	require.NoError(t, err)
	f.fillSource("a/", 1200)
	f.fillSource("b/", 1300)
	f.writeSource(clientv3.OpPut("lock", "", clientv3.WithLease(lease.ID)))
	require.Len(t, f.listDifferentKeys(), 2500)
	require.NoError(t, f.migrate(func() {
		f.writeSource(clientv3.OpDelete("a/", clientv3.WithPrefix()), clientv3.OpPut("b/000003", "2"), clientv3.OpPut("b/000004", "", clientv3.WithLease(lease.ID)))
		f.writeSource(clientv3.OpPut("short-lived", ""))
		f.writeSource(clientv3.OpDelete("short-lived"))
	}))
	require.Empty(t, f.listDifferentKeys())

	f.writeSource(clientv3.OpDelete("b/000005"), clientv3.OpPut("b/000003", "3"), clientv3.OpDelete("lock"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestAnyDifferenceIsRefusedOnceTheCopiedRevisionIsCompacted(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.NoError(t, f.migrate())
	f.compactSource(f.writeSource(clientv3.OpPut("policy", "deny")))
	require.NoError(t, f.migrate(), "an equal copy needs no history")
	for _, change := range []clientv3.Op{clientv3.OpPut("policy", "allow"), clientv3.OpDelete("policy"), clientv3.OpPut("policy", "new")} {
		f.compactSource(f.writeSource(change))
		require.ErrorContains(t, f.migrate(), `key "policy" differs, and etcd has compacted`)
		require.Equal(t, []string{"policy"}, f.listDifferentKeys())
		f.requireOverwriteMakesSidesEqual()
	}
}

// The oversized value ends a copy after its first chunks were saved.
func TestInterruptedCopyResumesAndNamesTheKeyAtFault(t *testing.T) {
	f := startFixture(t)
	oversized := clientv3.OpPut("b/oversized", strings.Repeat("v", kv.MaxValueSize+1))
	f.fillSource("a/", 2500)
	f.writeSource(oversized)
	require.ErrorContains(t, f.migrate(), `key "b/oversized" cannot be copied: value has 1048577 bytes`)
	require.Equal(t, "allow", f.readDestination("a/000001"))

	f.writeSource(clientv3.OpDelete("b/oversized"), clientv3.OpPut("a/000002", "deny"), clientv3.OpDelete("a/000003"))
	require.ErrorContains(t, f.migrate(func() {
		require.Empty(t, f.listDifferentKeys())
		f.writeSource(clientv3.OpPut("a/000004", "deny"), oversized)
	}), `key "b/oversized" cannot be copied`)

	f.writeSource(clientv3.OpPut("b/oversized", "small"))
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())
}

func TestRestoredSourceIsDetected(t *testing.T) {
	for name, writeAfterRestore := range map[string]func(*fixture){
		"at a lower revision": func(*fixture) {},
		"at a higher revision": func(f *fixture) {
			for range 10 {
				f.writeSource(clientv3.OpPut("new", ""))
			}
		},
		"and compacted": func(f *fixture) {
			for range 10 {
				f.compactSource(f.writeSource(clientv3.OpPut("new", "")))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testnode.FindProgram(t, "etcd")
			address, peerAddress, restoredDirectory := testnode.ReserveAddress(t), testnode.ReserveAddress(t), t.TempDir()
			f := newFixture(t, address)
			// Each etcd ends with its subtest. Both have the same cluster ID.
			t.Run("restored etcd", func(t *testing.T) {
				testnode.StartEtcdAt(t, address, peerAddress, restoredDirectory)
				f.writeSource(clientv3.OpPut("policy", "allow"))
				writeAfterRestore(f)
			})
			result := make(chan error, 1)
			t.Run("original etcd", func(t *testing.T) {
				testnode.StartEtcdAt(t, address, peerAddress, t.TempDir())
				f.source = testnode.ConnectEtcdClient(f.t, address)
				f.writeSource(clientv3.OpPut("policy", "allow"))
				f.writeSource(clientv3.OpPut("policy", "deny"))
				isCopied := make(chan struct{})
				go func() { result <- f.migrate(func() { close(isCopied) }) }()
				<-isCopied
			})
			testnode.StartEtcdAt(t, address, peerAddress, restoredDirectory)
			require.ErrorContains(t, <-result, "was restored from an older copy")
			require.Equal(t, "deny", f.readDestination("policy"))
			f.requireOverwriteMakesSidesEqual()
		})
	}
}

func TestProgressBelongsToOneRunSourceAndPrefix(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy/a", "1"))
	require.ErrorContains(t, f.migrate(func() {
		require.NoError(t, f.migrate())
		f.writeSource(clientv3.OpPut("policy/a", "2"))
	}), "another migrate-etcd has taken over")

	narrower := f.newMigration()
	narrower.Prefix = "policy/"
	require.ErrorContains(t, f.runMigration(narrower), `prefix "policy/" overlaps ""`)
	f.source = testnode.ConnectEtcdClient(t, testnode.StartEtcd(t))
	require.ErrorContains(t, f.migrate(), "was copied from etcd cluster")
	require.Equal(t, "1", f.readDestination("policy/a"))
}

// A commit takes up to 200 ms between regions, so chunks that wait for each other would delete 5,000 keys a second.
func TestLargeDeleteIsSavedInConcurrentChunks(t *testing.T) {
	t.Parallel()
	const deletedKeyCount = 5000
	node := testnode.Start(t, testnode.Options{})
	destination, err := client.New(client.Options{Endpoints: []string{node.Address}})
	require.NoError(t, err)
	defer destination.Close()
	f := &fixture{t, testnode.ConnectEtcdClient(t, testnode.StartEtcd(t)), destination}
	f.fillSource("a/", deletedKeyCount)
	isPaused, result := make(chan struct{}), make(chan error, 1)
	go func() {
		result <- f.migrate(func() {
			node.Writer.SetPaused(true)
			close(isPaused)
		})
	}()
	<-isPaused
	f.writeSource(clientv3.OpDelete("a/", clientv3.WithPrefix()))
	testnode.WaitUntil(t, "every chunk is in flight", func() bool { return node.Forwarder.GetPendingCount() > deletedKeyCount/kv.MaxOperationCount })
	node.Writer.SetPaused(false)
	require.NoError(t, <-result)
	require.Empty(t, f.listDifferentKeys())
}

func TestOverwriteMakesATemporaryKeyPermanent(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("different", "deny"), clientv3.OpPut("equal", "deny"))
	f.writeDestination(client.NewPutWithTTL("different", []byte("allow"), time.Hour), client.NewPutWithTTL("equal", []byte("deny"), time.Hour))
	require.Equal(t, []string{"different", "equal"}, f.listDifferentKeys())
	f.requireOverwriteMakesSidesEqual()
	for _, key := range []string{"different", "equal"} {
		result, err := f.destination.Get(testnode.NewContext(t), key, client.WithLinearizability())
		require.NoError(t, err)
		require.False(t, result.HasLease, key)
	}
}

func TestOtherKeysUnderTheStatePrefixAreNotDeleted(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	f.writeDestination(client.NewPut("team/flag", []byte("on")))
	for _, overwrites := range []bool{false, true} {
		m := f.newMigration()
		m.StatePrefix, m.Overwrites = "team", overwrites
		require.NoError(t, f.runMigration(m))
		require.Equal(t, "on", f.readDestination("team/flag"))
	}
}

func TestOtherJSONAtTheStateKeyIsNotReplaced(t *testing.T) {
	f := startFixture(t)
	for _, value := range []string{`{"owner":"ops"}`, `{"revision":1}`, `null`} {
		f.writeDestination(client.NewPut("team", []byte(value)))
		for _, overwrites := range []bool{false, true} {
			m := f.newMigration()
			m.StatePrefix, m.Overwrites = "team", overwrites
			require.ErrorContains(t, f.runMigration(m), `key "team" does not hold the progress`)
			require.Equal(t, value, f.readDestination("team"))
		}
	}
}

func TestSourceKeyUnderTheStatePrefixStopsTheMigration(t *testing.T) {
	const key, expectedMessage = DefaultStatePrefix + "key", "starts with --state-prefix"
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("policy", "deny"))
	require.ErrorContains(t, f.migrate(func() { f.writeSource(clientv3.OpPut(key, "")) }), expectedMessage)
	require.ErrorContains(t, f.migrate(), expectedMessage)

	f.writeSource(clientv3.OpDelete(key))
	f.fillSource("policy/", kv.MaxOperationCount) // The next run replays the put.
	require.NoError(t, f.migrate())
	require.Empty(t, f.listDifferentKeys())

	f.writeSource(clientv3.OpPut(key, ""))
	require.ErrorContains(t, f.migrate(), expectedMessage)
}

// interceptingKV calls onGet before each read of etcd.
type interceptingKV struct {
	clientv3.KV
	onGet func(key string)
}

func (i interceptingKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	i.onGet(key)
	return i.KV.Get(ctx, key, options...)
}
