package test

import (
	"net/http"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/node/statuspage"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The voter of eu-west pauses while the region is cut off, so its replica gets its last proofs just after pauses.
func TestPauseOfAVoterDoesNotDelayFencing(t *testing.T) {
	const voterName, pauseDuration, pauseCount = "eu-west-voter-1", 100 * time.Millisecond, 30
	s := startScenario(t)
	require.Empty(t, s.runFleetCommand(0, "admin set max-staleness 3s").Pending)
	voter, ctx := peerpb.NewInspectionClient(s.connectNode(voterName)), s.newContext()
	s.injectAction(devcluster.ActionIsolate, "eu-west")
	// A status dates its proof at the earliest at the probe's start minus its age, and at the latest at the probe's end minus its age.
	probeSafeTime := func() (earliest, latest time.Time, err error) {
		startTime := time.Now()
		status, err := voter.Probe(ctx, &peerpb.ProbeRequest{})
		age := time.Duration(status.GetProofAgeNanos())
		return startTime.Add(-age), time.Now().Add(-age), err
	}
	var claimedTimes [pauseCount][16]time.Time
	for pauseIndex := range claimedTimes {
		s.injectAction(devcluster.ActionPause, voterName)
		time.Sleep(pauseDuration)
		var probes errgroup.Group
		for index := range claimedTimes[pauseIndex] {
			probes.Go(func() (err error) {
				claimedTimes[pauseIndex][index], _, err = probeSafeTime()
				return err
			})
		}
		time.Sleep(pauseDuration / 10) // The probes wait in the voter's socket.
		s.injectAction(devcluster.ActionResume, voterName)
		require.NoError(t, probes.Wait())
	}
	time.Sleep(pauseDuration)
	_, safeTime, err := probeSafeTime()
	require.NoError(t, err)
	for _, times := range claimedTimes {
		require.LessOrEqual(t, slices.MaxFunc(times[:], time.Time.Compare).Sub(safeTime), time.Duration(0), "the voter claimed a later proof than it has")
	}
	// The two nodes of eu-west are fenced. By now their entries may have been dropped, and then no result names them.
	confirmation := s.runFleetCommand(0, "fleet wait")
	require.Equal(t, len(s.listNodes())-3, confirmation.ConfirmedCount)
	require.Zero(t, confirmation.ExpiredCount)
	require.Equal(t, http.StatusServiceUnavailable, s.callHTTP("eu-west-replica-1", "/v1/get?key=a", ""))
	require.True(t, s.getStatus("eu-west-replica-1").Complete, "a fenced node still holds its values")
	s.healFaults()
	require.Positive(t, s.checkPromises().GetResult(checker.PromiseConfirmations).CheckCount)
}

// Containers can share a host name and a path. Moving the first replica's directory away stands in for a mount namespace.
func TestReplicaWithTheSameHostNameAndPathReplacesNoEntry(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	first := s.getNode(remoteReplica)
	s.injectAction(devcluster.ActionPause, remoteReplica)
	require.NoError(t, os.Rename(first.DataDirectory, first.DataDirectory+".first"))
	second := newCommand(t.Context(), t, "replica", "--name", "second", "--region", "us-east", "--data-dir", first.DataDirectory,
		"--listen", testnode.ReserveAddress(t), "--http-listen", testnode.ReserveAddress(t), "--join", s.cluster.GetNodes()[0].Address)
	require.NoError(t, second.Start())
	t.Cleanup(func() { _ = second.Wait() }) // The end of the test's context kills it.
	testnode.WaitUntil(t, "the second replica is a member", func() bool {
		return slices.ContainsFunc(s.runFleetCommand(0, "fleet").Nodes, func(row statuspage.Row) bool { return row.Name == "second" && row.IsMember })
	})
	require.Equal(t, []any{remoteReplica}, s.runFleetCommand(0, "put a deny --wait-fleet --accept-expired").Expired)
	s.injectAction(devcluster.ActionKill, remoteReplica)
}

func TestRemovalWaitsOutTheBoundOfANodeThatIsOnlyCutOff(t *testing.T) {
	s := startScenario(t)
	require.Empty(t, s.runFleetCommand(0, "admin set max-staleness 6s").Pending)
	s.injectAction(devcluster.ActionIsolate, "ap-south")
	s.runFleetCommand(0, "fleet remove "+remoteReplica)
	s.runFleetCommand(0, "fleet wait")
	require.Equal(t, http.StatusServiceUnavailable, s.callHTTP(remoteReplica, "/v1/get?key=a", ""))
	testnode.WaitUntil(t, "no confirmation waits for the replica", func() bool { return len(s.runFleetCommand(0, "fleet wait").Fenced) == 0 })
	require.Zero(t, s.runFleetCommand(0, "fleet wait").ExpiredCount)
	s.healFaults()
	require.Positive(t, s.checkPromises().GetResult(checker.PromiseConfirmations).CheckCount)
}
