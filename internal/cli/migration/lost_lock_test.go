package migration

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestRunDetectsAWriteWhileItsLockWasRemoved(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("alice", "deny"))
	runError := f.migrate(func() {
		f.writeDestination(client.Operation{Type: api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX, Key: f.newMigration().Prefix})
		f.writeDestination(client.NewPut("alice", []byte("allow")))
		f.writeSource(clientv3.OpPut("bob", "allow"))
	})
	require.NotErrorIs(t, runError, ErrFinished)
	var err error
	if keys := f.listDifferentKeys(); runError == nil && len(keys) > 0 {
		err = fmt.Errorf("the run reports a lag of 0, but the sides differ in %q", keys)
	}
	knownbug.ExpectFailure(t, "K956", err, `differ in ["alice"`)
}
