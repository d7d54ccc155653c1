package node_test

import (
	"context"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// briefWait is a confirmation's timeout that is far below the duration of a lease. boundedWait is just below it.
const briefWait, boundedWait = 300 * time.Millisecond, 4 * time.Second

// rawMirror speaks the Subscribe protocol one step at a time.
type rawMirror struct {
	t      *testing.T
	stream api.Tidemark_SubscribeClient
	values map[string]string
	latest *api.SubscribeResponse
}

// startRawMirror returns once the mirror has most of a lease.
func (c *testCluster) startRawMirror(address, prefix string) *rawMirror {
	stream, err := api.NewTidemarkClient(c.connectWith(c.issueFiles(auth.RoleClient, "billing"), address)).Subscribe(testnode.NewContext(c.t))
	require.NoError(c.t, err)
	m := &rawMirror{t: c.t, stream: stream, values: map[string]string{}}
	m.sendRequest(&api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: [][]byte{[]byte(prefix)}}, HeartbeatTime: new(uint64(1))})
	m.receiveUntil(func(response *api.SubscribeResponse) bool { return response.Renewal.GetLeaseMs() > 0 })
	m.renewLease()
	return m
}

func (m *rawMirror) sendRequest(request *api.SubscribeRequest) {
	_ = m.stream.Send(request) // Recv returns the cause of a failure.
}

func (m *rawMirror) receiveUntil(isDone func(*api.SubscribeResponse) bool) {
	for m.latest = nil; m.latest == nil || !isDone(m.latest); {
		var err error
		m.latest, err = m.stream.Recv()
		require.NoError(m.t, err)
		for _, record := range m.latest.Records {
			m.values[string(record.Key)] = string(record.Value)
		}
	}
}

// renewLease acknowledges nothing.
func (m *rawMirror) renewLease() {
	for ; ; time.Sleep(10 * time.Millisecond) {
		heartbeatTime := uint64(time.Now().UnixNano())
		m.sendRequest(&api.SubscribeRequest{HeartbeatTime: &heartbeatTime})
		m.receiveUntil(func(response *api.SubscribeResponse) bool {
			return response.Renewal.GetHeartbeatTime() == heartbeatTime
		})
		if m.latest.Renewal.LeaseMs > 4000 {
			return
		}
	}
}

func (c *testCluster) connectAPI() api.TidemarkClient {
	return api.NewTidemarkClient(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen))
}

func (c *testCluster) waitFleet(timeout time.Duration, prefixes ...string) *api.FleetConfirmation {
	request := &api.WaitFleetRequest{Options: &api.FleetOptions{TimeoutMs: uint64(timeout.Milliseconds())}}
	for _, prefix := range prefixes {
		request.Prefixes = append(request.Prefixes, []byte(prefix))
	}
	confirmation, err := c.connectAPI().WaitFleet(testnode.NewContext(c.t), request)
	require.NoError(c.t, err)
	return confirmation
}

func TestConfirmationWaitsForTheMirrorsOfItsKeysThroughEveryAPI(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	c.putValue("billing/held/a", "old")
	m := c.startRawMirror(c.replica.Listen, "billing/held/")
	require.Equal(t, map[string]string{"billing/held/a": "old"}, m.values)
	keys := pb.NewKVClient(c.connectWith(c.issueFiles(auth.RoleAdministrator, "ops"), c.voters[0].Listen))
	billing := c.connectClient("billing", c.voters[0].Listen)
	for name, confirmPut := range map[string]func(key string, timeout time.Duration) bool{
		"native": func(key string, timeout time.Duration) bool {
			options := &api.WriteOptions{WaitFleet: &api.FleetOptions{TimeoutMs: uint64(timeout.Milliseconds())}}
			response, err := c.connectAPI().Put(testnode.NewContext(t), &api.PutRequest{Key: []byte(key), Options: options})
			return err == nil && response.Fleet.GetConfirmed()
		},
		"etcd": func(key string, timeout time.Duration) bool {
			_, err := keys.Put(metadata.AppendToOutgoingContext(newTimeoutContext(t, timeout), "wait-fleet", "true"), &pb.PutRequest{Key: []byte(key)})
			return err == nil
		},
		"Go": func(key string, timeout time.Duration) bool {
			put := client.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: key}
			_, err := billing.TransactAndWaitFleet(newTimeoutContext(t, timeout), client.Transaction{Operations: []client.Operation{put}})
			return err == nil
		},
		"prefix": func(key string, timeout time.Duration) bool {
			c.putValue(key, "")
			return c.waitFleet(timeout, key).Confirmed
		},
	} {
		m.renewLease()
		require.False(t, confirmPut("billing/held/a", briefWait), name)
		m.renewLease()
		require.True(t, confirmPut("billing/other", boundedWait), name)
	}

	cursor := c.putValue("billing/held/a", "new")
	m.renewLease()
	require.Equal(t, []string{"mirrors of edge"}, c.waitFleet(time.Second).Unconfirmed)
	for m.latest.Commit.GetCursor() < cursor {
		m.renewLease()
	}
	require.Equal(t, "new", m.values["billing/held/a"])
	m.sendRequest(&api.SubscribeRequest{Applied: m.latest.Commit})
	require.True(t, c.waitFleet(boundedWait).Confirmed)
}

// I18: the mirror may read under this lease while it catches up from another node.
func TestLeaseCountsAfterItsConnectionHasEnded(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	m := c.startRawMirror(c.replica.Listen, "billing/")
	requestTime := time.Now()
	m.renewLease()
	leaseEndTime := requestTime.Add(time.Duration(m.latest.Renewal.LeaseMs) * time.Millisecond)
	require.NoError(t, m.stream.CloseSend())
	c.putValue("billing/a", "new")
	require.True(t, c.waitFleet(testnode.Timeout).Confirmed)
	require.False(t, time.Now().Before(leaseEndTime))
}

func TestStoppingNodeMovesItsMirrorsAndLeavesNoLease(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	m := c.startRawMirror(c.voters[1].Listen, "billing/")
	stopped := make(chan error, 1)
	go func() { stopped <- c.stops[1]() }()
	m.receiveUntil(func(response *api.SubscribeResponse) bool { return response.MoveReason != "" })
	m.sendRequest(&api.SubscribeRequest{Surrender: true})
	for {
		if _, err := m.stream.Recv(); err != nil {
			require.ErrorIs(t, err, io.EOF)
			break
		}
	}
	require.NoError(t, <-stopped)
	c.putValue("billing/a", "new")
	require.True(t, c.waitFleet(boundedWait).Confirmed)
}

// I18: the new process knows no mirror, and confirms at once for itself.
func TestRestartedReplicaConfirmsOnlyAfterTheLeasesOfItsPredecessor(t *testing.T) {
	t.Parallel()
	c := startRestartableCluster(t, 3)
	settings := c.newStaleReplicaSettings()
	replica, stopReplica := c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	m := c.startRawMirror(settings.Listen, "billing/")
	requestTime := time.Now()
	m.renewLease()
	leaseEndTime := requestTime.Add(time.Duration(m.latest.Renewal.LeaseMs) * time.Millisecond)
	require.NoError(t, m.stream.CloseSend())
	require.NoError(t, stopReplica())
	replica, _ = c.startOpenedNode(node.OpenReplica(settings, c.environment))
	waitUntilServing(t, replica)
	c.putValue("billing/a", "new")
	require.True(t, c.waitFleet(testnode.Timeout).Confirmed)
	require.False(t, time.Now().Before(leaseEndTime))
}

func TestSubscribeNeedsAGrantForEveryPrefix(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	stream, err := api.NewTidemarkClient(c.connectWith(c.issueFiles(auth.RoleClient, "stranger"), c.replica.Listen)).Subscribe(testnode.NewContext(t))
	require.NoError(t, err)
	require.NoError(t, stream.Send(&api.SubscribeRequest{Start: &api.SubscribeStart{Prefixes: [][]byte{[]byte("billing/")}}, HeartbeatTime: new(uint64(1))}))
	for err == nil {
		var response *api.SubscribeResponse
		response, err = stream.Recv()
		require.Nil(t, response.GetSnapshot())
	}
	require.Equal(t, codes.PermissionDenied, status.Code(err))
}

func newTimeoutContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	t.Cleanup(cancel)
	return ctx
}
