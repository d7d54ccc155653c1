package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/cli/migration"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestMigrationAppliesItsTimeoutToEtcd(t *testing.T) {
	absentEtcd, destination := testnode.ReserveAddress(t), serveFakeNode(t, fakeBackupSource{})
	for _, mode := range []string{"--compare=false", "--compare"} {
		startTime := time.Now()
		runWithoutTLS(t, exitFailure, "migrate-etcd", absentEtcd, mode, "--timeout", "200ms", "--endpoint", destination)
		require.Less(t, time.Since(startTime), migration.Timeout, mode)
	}
}
