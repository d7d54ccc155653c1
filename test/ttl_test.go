package test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const shortTTL = 3 * time.Second

func startSmallCluster(t *testing.T, options devcluster.Options) *scenario {
	options.Topology = topology.GetDefault()
	options.Topology.Voters = []string{"us-east", "us-west", "eu-west"}
	return startCluster(t, options)
}

// readRecord returns the first answer of the named node, once it serves.
func (s *scenario) readRecord(name, key string, isLinearizable bool) (*api.Record, error) {
	connection, err := s.getNetwork().Connect(s.getNode(name).Address)
	require.NoError(s.t, err)
	defer connection.Close()
	var response *api.GetResponse
	require.Eventually(s.t, func() bool {
		response, err = api.NewTidemarkClient(connection).Get(s.newContext(), &api.GetRequest{Key: []byte(key), Options: &api.ReadOptions{Linearizable: isLinearizable}})
		return status.Code(err) != codes.Unavailable
	}, progressTimeout, 10*time.Millisecond)
	return response.GetRecord(), err
}

// putTemporaryKey returns, once every node has the key, an instant by which its TTL has passed.
func (s *scenario) putTemporaryKey(key string, ttl time.Duration) time.Time {
	runProgram(s.t, "", executable, "put", key, "admin", "--ttl", ttl.String(), "--wait-fleet", "--endpoint", s.getNode(s.findWriter()).Address)
	return time.Now().Add(ttl)
}

func (s *scenario) requireOnlyLongKey(name string, isLinearizable bool) {
	s.t.Helper()
	for key, isExpected := range map[string]bool{"short": false, "long": true} {
		record, err := s.readRecord(name, key, isLinearizable)
		require.NoError(s.t, err)
		require.Equal(s.t, isExpected, record.Version != 0, "%s shows %v", name, record)
	}
}

func TestTTLsCountTheTimeOfEveryOutage(t *testing.T) {
	s, replica := startSmallCluster(t, devcluster.Options{}), "eu-west-replica-1"
	s.putTemporaryKey("long", time.Hour)

	t.Log("The quorum is lost")
	deadline := s.putTemporaryKey("short", shortTTL)
	writer := s.findWriter()
	paused := s.injectAction(devcluster.ActionPause, s.listVoters(writer)...)
	time.Sleep(time.Until(deadline))
	s.requireOnlyLongKey(replica, false)
	s.requireOnlyLongKey(writer, false)
	s.injectAction(devcluster.ActionResume, paused...)
	s.requireOnlyLongKey(writer, true)

	t.Log("Every process restarts, and the replica comes first")
	s.waitUntilServing(s.listNodes()...)
	deadline = s.putTemporaryKey("short", shortTTL)
	s.injectAction(devcluster.ActionKill, s.listVoters()...)
	s.injectAction(devcluster.ActionStop, replica)
	time.Sleep(time.Until(deadline))
	s.injectAction(devcluster.ActionStart, replica)
	s.injectAction(devcluster.ActionStart, s.listVoters()...)
	s.waitUntilServing(replica)
	s.requireOnlyLongKey(replica, false)
	s.requireOnlyLongKey(writer, true)

	t.Log("Every voter reboots, which makes its sample unreadable")
	s.waitUntilServing(s.listVoters()...)
	for _, name := range s.injectAction(devcluster.ActionKill, s.listVoters()...) {
		require.NoError(t, os.Remove(filepath.Join(s.getNode(name).DataDirectory, "ttl-clock")))
	}
	s.restartNodes(s.listVoters()...)
	_, err := s.readRecord(writer, "long", true)
	require.ErrorContains(t, err, "admin resume-ttls")
	for _, expected := range []string{"true", "false"} {
		output := runProgram(t, "", executable, "admin", "resume-ttls", "--outage", "30m", "-o", "json", "--endpoint", s.getNode(writer).Address)
		require.JSONEq(t, `{"was_suspended":`+expected+`}`, output)
	}
	record, err := s.readRecord(replica, "long", true)
	require.NoError(t, err)
	require.InDelta(t, 25, (time.Duration(record.GetTtlMs()) * time.Millisecond).Minutes(), 5)
}

func TestRenewedLeaseSurvivesSlowDisksOnEveryVoter(t *testing.T) {
	const ttlSeconds = 10
	s := startSmallCluster(t, devcluster.Options{})
	etcd := testnode.ConnectEtcdClient(t, s.getNode("eu-west-replica-1").Address)
	granted, err := etcd.Grant(s.newContext(), ttlSeconds)
	require.NoError(t, err)
	renewals, err := etcd.KeepAlive(t.Context(), granted.ID) // The full run outlasts the timeout of newContext.
	require.NoError(t, err)
	require.NotNil(t, <-renewals)
	s.injectFault(devcluster.Fault{Action: devcluster.ActionSlowDisk, Targets: s.listVoters(), DiskDelay: 300 * time.Millisecond})
	// The client closes the channel once the lease has ended, or a TTL after the last answer.
	for end := time.Now().Add(selectSize[time.Duration](ttlSeconds, 60) * time.Second); time.Now().Before(end); {
		require.NotNil(t, <-renewals, "the lease was lost")
	}
}
