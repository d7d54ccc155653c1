package service_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestKeepAliveChecksTheKeysOfALargeLeaseOnceForEachPolicy(t *testing.T) {
	const leaseID, keyCount = 7, 999
	authority := testtls.NewAuthority(t.TempDir(), `grants = [{client = "owner", write = ["a/", "b/"]}]`)
	node := testnode.Start(t, testnode.Options{Authority: authority})
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "owner"})
	sendRequest := func(action peerpb.LeaseAction) error {
		request := forward.Request{Lease: &peerpb.LeaseRequest{Action: action, Id: leaseID, TtlMs: 60_000}}
		return node.Service.Write(ctx, service.WriteRequest{Request: request}).Err
	}
	require.NoError(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_GRANT))
	var puts []*txn.Operation
	for index := range keyCount {
		puts = append(puts, &txn.Operation{Key: fmt.Append(nil, "a/", index), Lease: leaseID})
	}
	node.Write(t, append(puts, &txn.Operation{Key: []byte("b/last"), Lease: leaseID})...)

	renewal := &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_RENEW, Id: leaseID}
	require.NoError(t, node.Service.Write(ctx, service.WriteRequest{Request: forward.Request{Lease: renewal}}).Err)
	require.Equal(t, node.Permissions.GetPolicy().Grants.GetHash(), renewal.CheckedGrantsHash)

	// A scan copies each key.
	allocationCount := testing.AllocsPerRun(20, func() { require.NoError(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW)) })
	require.Less(t, allocationCount, float64(keyCount))

	require.NoError(t, os.WriteFile(authority.GetPermissionsFile(), []byte(`grants = [{client = "owner", write = ["a/"]}]`), 0o600))
	require.NoError(t, node.Permissions.ReloadFile())
	require.ErrorIs(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW), auth.ErrPermissionDenied)
}

func TestKeepAliveChecksAKeyThatIsAttachedAfterACachedCheck(t *testing.T) {
	const leaseID, keyCount = 7, 20
	node := testnode.Start(t, testnode.Options{Authority: testtls.NewAuthority(t.TempDir(), `grants = [{client = "owner", write = ["a/"]}]`)})
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "owner"})
	sendRequest := func(action peerpb.LeaseAction) error {
		request := forward.Request{Lease: &peerpb.LeaseRequest{Action: action, Id: leaseID, TtlMs: 60_000}}
		return node.Service.Write(ctx, service.WriteRequest{Request: request}).Err
	}
	require.NoError(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_GRANT))
	for index := range keyCount {
		node.Write(t, &txn.Operation{Key: fmt.Append(nil, "a/", index), Lease: leaseID})
	}
	require.NoError(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW))

	node.Write(t, &txn.Operation{Key: []byte("b/denied"), Lease: leaseID})
	require.ErrorIs(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW), auth.ErrPermissionDenied)

	node.Write(t, &txn.Operation{Key: []byte("b/denied")})
	require.NoError(t, sendRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW))
}

func TestLeaseCallPassesWhenItsClientHasFilledThePendingWrites(t *testing.T) {
	node := testnode.Start(t, testnode.Options{})
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleAdministrator})
	var err error
	for err == nil {
		_, err = node.Admission.PendingWrites.TryAcquire(admission.GetCall(ctx).GetClient(), 1<<10)
	}
	put := forward.Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil))}
	require.ErrorIs(t, node.Service.Write(ctx, service.WriteRequest{Request: put}).Err, service.ErrOverloaded)
	grant := forward.Request{Lease: &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_GRANT, TtlMs: 1000}}
	require.NoError(t, node.Service.Write(ctx, service.WriteRequest{Request: grant}).Err)
}

func TestKeepAlivePassesOnAStaleNodeThatAppliesBatches(t *testing.T) {
	manual := new(clock.Manual)
	node := testnode.Start(t, testnode.Options{Service: service.Options{Clock: manual}, LivenessClock: manual})
	leases, ctx := pb.NewLeaseClient(node.Connect(t, nil)), clientv3.WithRequireLeader(testnode.NewContext(t))
	granted, err := leases.LeaseGrant(ctx, &pb.LeaseGrantRequest{TTL: 10})
	require.NoError(t, err)
	node.Liveness.SetFault("test", "behind the head of the journal")
	stream, err := leases.LeaseKeepAlive(ctx)
	require.NoError(t, err)
	for range 10 {
		manual.Advance(600 * time.Millisecond)
		require.NoError(t, stream.Send(&pb.LeaseKeepAliveRequest{ID: granted.ID}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.Equal(t, granted.TTL, response.TTL)
	}
	manual.Advance(2 * time.Second)
	_, err = stream.Recv()
	require.ErrorIs(t, err, rpctypes.ErrGRPCNoLeader)
}

func TestBackupHoldsTheRemainingTimeOfARenewedLease(t *testing.T) {
	const leaseID = 7
	node := testnode.Start(t, testnode.Options{})
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleAdministrator})
	for _, action := range []peerpb.LeaseAction{peerpb.LeaseAction_LEASE_ACTION_GRANT, peerpb.LeaseAction_LEASE_ACTION_RENEW} {
		request := forward.Request{Lease: &peerpb.LeaseRequest{Action: action, Id: leaseID, TtlMs: 30_000}}
		require.NoError(t, node.Service.Write(ctx, service.WriteRequest{Request: request}).Err)
		node.Writer.AdvanceTime(23 * time.Second)
	}
	exported, err := node.Service.ExportClusterState(ctx, service.ReadOptions{})
	require.NoError(t, err)
	changes, err := clusterstate.ParseChanges(exported.Rows)
	require.NoError(t, err)
	granted, _ := lease.FindGranted(new(clusterstate.State).ApplyChanges(changes...), leaseID)
	require.Equal(t, 7*lease.Second+1, granted.MaxDeadline-lease.RoundDown(exported.Head.Uptime))
}
