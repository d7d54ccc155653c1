package etcd

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxPendingRenewalCount lets one stream renew 16,000 leases a second at a commit latency of 250 ms.
	maxPendingRenewalCount = 4096
	leaderCheckInterval    = 200 * time.Millisecond
	endingCheckInterval    = 20 * time.Millisecond
	// denialDelay is how long a stream takes further renewals after a denied one. A client sends those of all its leases together.
	denialDelay = 500 * time.Millisecond
	// minRenewalTimeout exceeds the commit latency at which a node stays live.
	minRenewalTimeout = 2 * time.Second
)

var errRenewalOverdue = status.Error(codes.Unavailable, "this node gets no answer from the writer; renew the lease on another")

type pendingRenewal struct {
	id     int64
	result chan forward.Result
	// release ends the charge for the request, which covers this record until its answer.
	release   func()
	startTime time.Time
}

// getRenewalTimeout leaves time for three attempts of a client that renews after a third of the TTL. Its second may reach this node again.
func (a *adapter) getRenewalTimeout(id int64) time.Duration {
	return max(a.service.GetLeaseTTL(id)/5, minRenewalTimeout)
}

// checkRenewalDeadline fails if the node has got no result at all during the wait, so that it probably does not reach the writer.
// Slow disks delay a renewal on every node. A late result shows that, and extends the timeout of the client's next attempt.
func (a *adapter) checkRenewalDeadline(renewal *pendingRenewal, timeout time.Duration) error {
	timeout = max(timeout, 2*time.Duration(a.renewalLatency.Load()))
	if len(renewal.result) == 0 && time.Since(renewal.startTime) > timeout && a.service.GetResultAge() > timeout {
		return errRenewalOverdue
	}
	return nil
}

// submitRenewal records the latency even if the stream of ctx has ended by then.
func (a *adapter) submitRenewal(ctx context.Context, renewal pendingRenewal) {
	a.service.SubmitWrite(ctx, newLeaseRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW, renewal.id), func(result forward.Result) {
		if result.Err == nil {
			a.renewalLatency.Store(int64(time.Since(renewal.startTime)))
		}
		renewal.result <- result
	})
}

// LeaseKeepAlive answers in order, each renewal once it is saved: a writer that has been replaced could not keep its promise.
// Only the answer for a lease whose keys are being deleted waits, and lets the others pass.
func (a *adapter) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) (err error) {
	ctx, requests := stream.Context(), server.StartReceiving(stream)
	checkTicks := time.Tick(leaderCheckInterval)
	var leaderChecks <-chan time.Time
	if isLeaderRequired(ctx) {
		leaderChecks = checkTicks
	}
	var pending, ending []pendingRenewal
	var endingCheck, denialTimer <-chan time.Time
	var denial error
	renewalTimeout := time.Duration(math.MaxInt64) // The shortest lease decides, since its renewal can wait behind any other.
	for err == nil && (requests != nil || len(pending)+len(ending) > 0) {
		if a.lacksRequiredWriter(ctx) {
			return rpctypes.ErrGRPCNoLeader
		}
		admitted, oldest, checks := requests, pendingRenewal{}, leaderChecks
		if len(pending) > 0 {
			if err := a.checkRenewalDeadline(&pending[0], renewalTimeout); err != nil {
				return err
			}
			oldest, checks = pending[0], checkTicks
		}
		if len(pending)+len(ending) == maxPendingRenewalCount {
			admitted = nil
		}
		select {
		case request := <-admitted:
			switch {
			case errors.Is(request.Err, io.EOF):
				requests = nil
			case request.Err != nil:
				err = request.Err
			default:
				id := request.Message.ID
				request.Message = nil // request.Release copies request, and the array of pending keeps it after the charge has ended.
				renewal := pendingRenewal{id: id, result: make(chan forward.Result, 1), release: request.Release, startTime: time.Now()}
				pending = append(pending, renewal)
				a.submitRenewal(ctx, renewal)
				renewalTimeout = min(renewalTimeout, a.getRenewalTimeout(id))
			}
		case result := <-oldest.result:
			pending = pending[1:]
			if errors.Is(result.Err, forward.ErrLeaseNotFound) && a.service.IsLeaseEnding(oldest.id) {
				oldest.result <- result
				ending, endingCheck = append(ending, oldest), cmp.Or(endingCheck, time.After(endingCheckInterval))
				continue
			}
			err = a.sendRenewal(stream, oldest.id, result)
			oldest.release()
			if errors.Is(err, rpctypes.ErrGRPCPermissionDenied) {
				denial, err = err, nil
				denialTimer = cmp.Or(denialTimer, time.After(denialDelay))
			}
		case <-denialTimer:
			requests = nil
		case <-endingCheck:
			pending, ending, endingCheck = append(ending, pending...), nil, nil
		case <-checks:
		case <-a.service.GetStopChannel():
			err = convertReadError(a.service.CheckServing())
		case <-ctx.Done():
			err = convertReadError(ctx.Err())
		}
	}
	return cmp.Or(err, denial)
}

// sendRenewal reports a lease that has ended as one with a TTL of 0.
func (a *adapter) sendRenewal(stream pb.Lease_LeaseKeepAliveServer, id int64, result forward.Result) error {
	response := &pb.LeaseKeepAliveResponse{Header: a.convertHeader(a.getHeaderAt(result.Cursor)), ID: id}
	if result.Err == nil {
		response.TTL = result.Numbers[0] / second
	} else if !errors.Is(result.Err, forward.ErrLeaseNotFound) {
		return convertRepeatableError(result.Err)
	}
	return stream.Send(response)
}
