package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/cli/migration"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestMigrationAppliesItsTimeoutToBothSides(t *testing.T) {
	absentEtcd, absentNode := testnode.ReserveAddress(t), testnode.ReserveAddress(t)
	for _, mode := range []string{"--compare=false", "--compare"} {
		startTime := time.Now()
		runWithoutTLS(t, exitFailure, "migrate-etcd", absentEtcd, mode, "--timeout", "200ms", "--endpoint", absentNode)
		require.Less(t, time.Since(startTime), migration.Timeout, mode)
	}
}
