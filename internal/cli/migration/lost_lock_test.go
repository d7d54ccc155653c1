package migration

import (
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

var unlockAllKeys = client.Operation{Type: api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX}

func TestRunDetectsAWriteWhileItsLockWasRemoved(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("alice", "deny"))
	require.ErrorContains(t, f.migrate(func() {
		f.writeDestination(unlockAllKeys)
		f.writeDestination(client.NewPut("alice", []byte("allow")))
		f.writeSource(clientv3.OpPut("bob", "allow"))
	}, func() {}), `key "alice" differs`)
	f.requireOverwriteMakesSidesEqual()
}

func TestIdleRunDetectsADeleteThatNamesItsLock(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("alice", "deny"))
	require.ErrorContains(t, f.migrate(func() {
		f.writeDestination(client.Operation{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX}, client.NewDelete("alice"))
	}, func() {}), `key "alice" differs`)
}

func TestRunTakesNoneOfItsOwnWritesForAForeignOne(t *testing.T) {
	f := startFixture(t)
	f.fillSource("key/", 3*maxChangeCount)
	m := f.newMigration()
	m.Prefix, m.ReportRestart = "key/", func(cause error) { t.Error(cause) }
	require.NoError(t, f.runMigration(m, func() {
		f.writeDestination(unlockAllKeys)
		f.writeSource(clientv3.OpDelete("key/", clientv3.WithPrefix()))
	}))
	require.Empty(t, f.listDifferentKeys())
}

func TestDeleteOfAbsentKeysHidesNoForeignWriteAtItsCursor(t *testing.T) {
	d := &foreignWriteDetector{own: map[keyChange]bool{}}
	d.recordOwnWrite(7, []client.Operation{client.NewDelete("alice")})
	d.observeUpdate(client.Update{Events: []client.Event{{Key: "alice", Cursor: 7, Deleted: true}, {Key: "bob", Cursor: 7, Deleted: true}}}, nil)
	_, err := d.checkWrites()
	require.ErrorIs(t, err, errInterrupted)
	require.ErrorContains(t, err, `"bob"`)
}

// K1046. reportProgress prints no lag while checkedCursor is below the migration's last write.
func TestStaleWatchRulesOutNoForeignWrite(t *testing.T) {
	d := &foreignWriteDetector{own: map[keyChange]bool{}}
	for _, isStale := range []bool{false, true, false} {
		d.observeUpdate(client.Update{Header: client.Header{Cursor: 7, Stale: isStale}}, nil)
		checkedCursor, err := d.checkWrites()
		require.NoError(t, err)
		require.Equal(t, isStale, checkedCursor < 7)
	}
}
