package replica

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// replicationServer needs neither a read barrier nor a quorum: everything in a store is saved.
type replicationServer struct {
	peerpb.UnsafeReplicationServer
	*snapshot.Server
	subscriptions *subscription.Server
	node          *Replicator
	hashPermits   *semaphore.Weighted
}

func (s replicationServer) Subscribe(request *peerpb.SubscribeRequest, stream peerpb.Replication_SubscribeServer) error {
	s.node.subscriberCount.Add(1)
	defer s.node.subscriberCount.Add(-1)
	return s.subscriptions.Subscribe(request, stream)
}

func (s replicationServer) UpdateSubscription(ctx context.Context, request *peerpb.UpdateSubscriptionRequest) (*peerpb.UpdateSubscriptionResponse, error) {
	return s.subscriptions.UpdateSubscription(ctx, request)
}

func (s replicationServer) SubscribeBackup(stream peerpb.Replication_SubscribeBackupServer) error {
	s.node.subscriberCount.Add(1)
	defer s.node.subscriberCount.Add(-1)
	return s.subscriptions.SubscribeBackup(stream)
}

func (s replicationServer) Attach(stream peerpb.Replication_AttachServer) error {
	request, err := stream.Recv()
	if err != nil {
		return err
	}
	if request.Peer.GetAddress() == "" {
		return status.Error(codes.InvalidArgument, "the first Attach request has no peer address")
	}
	isReachable := func() bool {
		child, err := s.node.probePeer(stream.Context(), request.Peer, &peerpb.ProbeRequest{})
		return err == nil && child.Peer.GetName() == request.Peer.Name
	}
	if err := s.node.children.AddProbedChild(request, isReachable); err != nil {
		return status.Error(codes.ResourceExhausted, err.Error())
	}
	defer s.node.children.RemoveChild(request)

	// Only the handler's return interrupts Recv, so the exchange runs in a goroutine of its own.
	silence := time.NewTimer(tree.ChildTimeout)
	defer silence.Stop()
	ended := make(chan error, 1)
	go func() { ended <- s.node.sendReports(stream, request, silence) }()
	select {
	case err := <-ended:
		return err
	case <-silence.C:
		return status.Errorf(codes.DeadlineExceeded, "no Attach request for %v", tree.ChildTimeout)
	}
}

// sendReports answers first and the later Attach requests until the stream fails, and resets silence at each.
func (n *Replicator) sendReports(stream peerpb.Replication_AttachServer, first *peerpb.AttachRequest, silence *time.Timer) error {
	for receivedAt := n.options.Clock.GetElapsed(); ; {
		held := n.options.Clock.GetElapsed() - receivedAt
		livenessChanged, statusChanged := n.options.Liveness.GetChangeChannel(), n.statusChanged.GetChannel()
		report := n.buildNodeStatus()
		report.HeldNanos = int64(held)
		if err := stream.Send(report); err != nil {
			return err
		}
		request, err := stream.Recv()
		if err != nil {
			return err
		}
		n.children.ObserveBacklog(first, request.HasStagnantBacklog)
		receivedAt = n.options.Clock.GetElapsed()
		silence.Reset(tree.ChildTimeout)
		select {
		case <-stream.Context().Done():
			return context.Cause(stream.Context())
		case <-livenessChanged:
		case <-statusChanged:
		case <-time.After(tree.ReportInterval):
		}
	}
}
