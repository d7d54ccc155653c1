package test

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
)

func TestUpgradeWaitsForANodeThatHadServeStale(t *testing.T) {
	s, installThisRelease := startReleaseCluster(t, previousReleaseCommit)
	s.cluster.SetReplicaFlags("--serve-stale")
	s.restartNodes(s.injectAction(devcluster.ActionStop, remoteReplica)...)
	s.cluster.SetReplicaFlags()
	s.injectAction(devcluster.ActionStop, s.listNodes()...)
	installThisRelease()
	s.restartNodes(s.listNodes(remoteReplica)...)

	_, stderr := runCommand(t, exitRefused, s.listAdministratorArguments("admin upgrade")...)
	require.Contains(t, stderr, fmt.Sprintf("node %q last ran with --serve-stale", remoteReplica))
	s.restartNodes(remoteReplica)
	require.NoFileExists(t, filepath.Join(s.getNode(remoteReplica).DataDirectory, "confirmed-index"))
	s.upgradeFormat()
}
