package test

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/node/statuspage"
)

const (
	exitUnconfirmed = 6
	remoteReplica   = "ap-south-replica-1"
)

// fleetOutput has the fields of every JSON output of the fleet's commands.
type fleetOutput struct {
	Outcome                               string
	Cursor                                uint64
	ConfirmedCount                        int `json:"confirmed_count"`
	ExpiredCount                          int `json:"expired_count"`
	Fenced, Unconfirmed, Pending, Removed []string
	// Expired holds names, except in the output of the commands that list nodes.
	Expired []any
	Nodes   []statuspage.Row
}

// runFleetCommand runs a command whose only endpoint is the first voter.
func (s *scenario) runFleetCommand(expectedStatus int, commandLine string) (output fleetOutput) {
	s.t.Helper()
	var stdout, stderr strings.Builder
	arguments := append(strings.Fields(commandLine), "--output", "json", "--endpoint", s.cluster.GetNodes()[0].Address)
	if !strings.Contains(commandLine, "--timeout") {
		arguments = append(arguments, "--timeout", progressTimeout.String())
	}
	require.Equal(s.t, expectedStatus, cli.Run(arguments, nil, &stdout, &stderr), "%s: %s%s", commandLine, &stdout, &stderr)
	if stdout.Len() > 0 {
		require.NoError(s.t, json.Unmarshal([]byte(stdout.String()), &output))
	}
	return output
}

func (s *scenario) connectNode(name string) *grpc.ClientConn {
	connection, err := s.getNetwork().Connect(s.getNode(name).Address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	return connection
}

// callHTTP sends a POST, or a GET if body is empty.
func (s *scenario) callHTTP(name, path, body string) (statusCode int) {
	url := "http://" + s.getNode(name).HTTPAddress + path
	send := func() (*http.Response, error) { return http.Post(url, "application/json", strings.NewReader(body)) }
	if body == "" {
		send = func() (*http.Response, error) { return http.Get(url) }
	}
	response, err := send()
	require.NoError(s.t, err)
	defer response.Body.Close()
	return response.StatusCode
}

func (s *scenario) waitForSilentMembers(count int) (rows []statuspage.Row) {
	for deadline := time.Now().Add(progressTimeout); len(rows) < count || rows[count-1].SilentSeconds == 0; time.Sleep(200 * time.Millisecond) {
		require.True(s.t, time.Now().Before(deadline), "fewer than %d members are silent: %+v", count, rows)
		rows = s.runFleetCommand(0, "fleet").Nodes
	}
	return rows
}

func TestIsolatedReplicaIsNamedByEveryInterface(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	s.runFleetCommand(0, "admin set member-timeout 0s")
	allowed := s.runFleetCommand(0, "put a allow --wait-fleet")
	require.Equal(t, 12, allowed.ConfirmedCount)
	s.runFleetCommand(3, "put a other --wait-fleet --fleet-regions ap-sout")
	s.runFleetCommand(3, "fleet remove "+remoteReplica)
	s.injectAction(devcluster.ActionIsolate, "ap-south")

	denied := s.runFleetCommand(0, "put a deny --wait-fleet --fleet-regions us-east,sa-east")
	require.Equal(t, allowed.Cursor+1, denied.Cursor, "the write with a misspelt region was saved")
	require.Equal(t, 4, denied.ConfirmedCount)
	expected := fleetOutput{Cursor: denied.Cursor, ConfirmedCount: 11, Fenced: []string{}, Unconfirmed: []string{remoteReplica}, Expired: []any{}}
	require.Equal(t, expected, s.runFleetCommand(exitUnconfirmed, fmt.Sprint("fleet wait --timeout 3s ", denied.Cursor)))
	require.Equal(t, "saved", s.runFleetCommand(exitUnconfirmed, "delete b --wait-fleet --timeout 3s").Outcome)

	const publisher = "us-east-replica-1"
	require.Equal(t, http.StatusAccepted, s.callHTTP(publisher, "/v1/put", `{"key": "b", "options": {"wait_fleet": {"timeout_ms": 100}}}`))
	require.Equal(t, http.StatusGatewayTimeout, s.callHTTP(publisher, "/v1/wait-fleet", `{"options": {"timeout_ms": 100}}`))
	require.Equal(t, http.StatusOK, s.callHTTP(publisher, "/v1/wait-fleet", `{"options": {"regions": ["eu-west"]}}`))

	etcd, put := pb.NewKVClient(s.connectNode(publisher)), &pb.PutRequest{Key: []byte("b")}
	var header metadata.MD
	_, err := etcd.Put(metadata.AppendToOutgoingContext(s.newContext(), "wait-fleet-regions", "eu-west"), put, grpc.Header(&header))
	require.NoError(t, err)
	require.Equal(t, []string{"3"}, header["fleet-confirmed-count"])
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	_, err = etcd.Put(metadata.AppendToOutgoingContext(ctx, "wait-fleet", "true"), put)
	require.ErrorContains(t, err, remoteReplica+" may still answer")
	require.ErrorContains(t, err, "code = Unavailable", "clientv3 would resend the saved write after DeadlineExceeded")
	_, err = pb.NewKVClient(s.connectNode(remoteReplica)).Range(s.newContext(), &pb.RangeRequest{Key: []byte("a"), Serializable: true}, grpc.Header(&header))
	require.NoError(t, err)
	require.Equal(t, []string{"true"}, header["stale"])

	first := s.waitForSilentMembers(1)[0]
	require.Equal(t, remoteReplica, first.Name)
	require.LessOrEqual(t, first.ConfirmedCursor, allowed.Cursor)
	s.runFleetCommand(1, "verify")

	s.healFaults()
	require.Equal(t, 12, s.runFleetCommand(0, "fleet wait").ConfirmedCount)
}

func TestStalenessBoundFencesOnlyMembersThatHaveAdoptedIt(t *testing.T) {
	s := startScenario(t)
	s.injectAction(devcluster.ActionIsolate, "ap-south")
	require.Contains(t, s.runFleetCommand(0, "admin set max-staleness 2s").Pending, remoteReplica)
	require.Contains(t, s.runFleetCommand(exitUnconfirmed, "fleet wait --timeout 4s").Unconfirmed, remoteReplica)
	s.healFaults()
	require.Empty(t, s.runFleetCommand(0, "admin set max-staleness 3s").Pending)

	connection := s.connectNode(remoteReplica)
	watch, err := api.NewTidemarkClient(connection).Watch(s.newContext(), &api.WatchRequest{Prefix: []byte("a")})
	require.NoError(t, err)
	s.injectAction(devcluster.ActionIsolate, "ap-south")
	s.injectFault(devcluster.Fault{Action: devcluster.ActionSkewClock, Targets: []string{"ap-south"}, Skew: -5 * time.Second})
	paused := s.injectAction(devcluster.ActionPause, "sa-east")
	s.addReplica("ap-south")
	require.Subset(t, s.runFleetCommand(0, "fleet wait").Fenced, append(paused, remoteReplica))
	s.injectAction(devcluster.ActionResume, "sa-east")

	for err == nil {
		_, err = watch.Recv()
	}
	require.ErrorContains(t, err, "fenced")
	_, err = pb.NewKVClient(connection).Range(s.newContext(), &pb.RangeRequest{Key: []byte("a"), Serializable: true})
	require.Equal(t, codes.Unavailable, status.Code(err))
	for _, path := range []string{"/readyz", "/v1/get?key=a", "/v1/list"} {
		require.Equal(t, http.StatusServiceUnavailable, s.callHTTP(remoteReplica, path, ""), path)
	}
	backup := []string{"backup", t.TempDir() + "/backup", "--allow-stale", "--endpoint", s.getNode(remoteReplica).Address}
	require.Zero(t, cli.Run(backup, nil, t.Output(), t.Output()))

	s.restartNodes(s.injectAction(devcluster.ActionKill, "writer")...)
	s.healFaults()
	require.Positive(t, s.checkPromises().GetResult(checker.PromiseConfirmations).CheckCount)
}

func TestReplicaThatStartsCutOffAnswersNoRead(t *testing.T) {
	s := startCluster(t, devcluster.Options{})
	confirmed := s.runFleetCommand(0, "put a deny --wait-fleet")
	s.injectAction(devcluster.ActionStop, remoteReplica)
	s.injectAction(devcluster.ActionIsolate, "ap-south")
	s.injectAction(devcluster.ActionStart, remoteReplica)
	joiners, err := s.cluster.AddReplicas("ap-south", 1)
	require.NoError(t, err)
	names := append(devcluster.GetNames(joiners), remoteReplica)
	s.waitForStatus(names, func(status *api.NodeStatus) bool { return status.Cursor >= confirmed.Cursor })
	for _, name := range names {
		_, err := api.NewTidemarkClient(s.connectNode(name)).Get(s.newContext(), &api.GetRequest{Key: []byte("a")})
		require.ErrorContains(t, err, "has not passed a read barrier", name)
	}
	s.healFaults()
	s.waitUntilServing(names...)
}

// With -soak, replicas join at 400 an hour for that long. The default is a few joins without a pause.
func TestChurnLeavesTheRosterExact(t *testing.T) {
	const joinInterval, minJoinCount, fleetSize = 9 * time.Second, 8, 4
	s := startCluster(t, devcluster.Options{})
	s.runFleetCommand(0, "admin set member-timeout 0s")
	random, regions := rand.New(rand.NewPCG(*faultSeed, 0)), s.cluster.GetTopology().Regions
	var running, killed []string
	joinCount := max(minJoinCount, int(*soakDuration/joinInterval))
	for index, startTime := 0, time.Now(); index < joinCount; index++ {
		time.Sleep(time.Until(startTime.Add(*soakDuration * time.Duration(index) / time.Duration(joinCount))))
		joiners, err := s.cluster.AddReplicas(regions[random.IntN(len(regions))], 1)
		require.NoError(t, err)
		running = append(running, joiners[0].Name)
		s.waitUntilServing(joiners[0].Name)
		s.runFleetCommand(0, fmt.Sprint("put joins ", index))
		if len(running) <= fleetSize {
			continue
		}
		victimIndex := random.IntN(len(running))
		victim := running[victimIndex]
		running = slices.Delete(running, victimIndex, victimIndex+1)
		if index%3 == 0 { // A successor replaces the entry of the process that crashed.
			s.restartNodes(s.injectAction(devcluster.ActionWipe, victim)...)
		}
		if index%2 == 0 {
			s.injectAction(devcluster.ActionStop, victim)
		} else {
			killed = append(killed, s.injectAction(devcluster.ActionKill, victim)...)
		}
		require.NoError(t, s.cluster.RemoveReplicas(victim))
	}

	var names []string
	for _, row := range s.waitForSilentMembers(len(killed)) {
		names = append(names, row.Name)
	}
	require.ElementsMatch(t, killed, names[:len(killed)])
	require.ElementsMatch(t, s.listNodes(), names[len(killed):])
	require.ElementsMatch(t, killed, s.runFleetCommand(exitUnconfirmed, "fleet wait --timeout 3s").Unconfirmed)
	s.runFleetCommand(0, "fleet remove "+strings.Join(killed, " "))
	require.Len(t, s.listNodes(), s.runFleetCommand(0, "fleet wait").ConfirmedCount)
	t.Logf("%d replicas joined, %d were stopped and %d were killed", joinCount, joinCount-len(killed)-len(running), len(killed))
}
