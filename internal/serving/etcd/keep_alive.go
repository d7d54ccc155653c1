package etcd

import (
	"cmp"
	"errors"
	"io"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"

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
)

type pendingRenewal struct {
	id     int64
	result chan forward.Result
	// release ends the charge for the request, which covers this record until its answer.
	release func()
}

// LeaseKeepAlive answers in order, each renewal once it is saved: a writer that has been replaced could not keep its promise.
// Only the answer for a lease whose keys are being deleted waits, and lets the others pass.
func (a *adapter) LeaseKeepAlive(stream pb.Lease_LeaseKeepAliveServer) (err error) {
	ctx, requests := stream.Context(), server.StartReceiving(stream)
	var leaderChecks <-chan time.Time
	if isLeaderRequired(ctx) {
		leaderChecks = time.Tick(leaderCheckInterval)
	}
	var pending, ending []pendingRenewal
	var endingCheck, denialTimer <-chan time.Time
	var denial error
	for err == nil && (requests != nil || len(pending)+len(ending) > 0) {
		if a.lacksRequiredWriter(ctx) {
			return rpctypes.ErrGRPCNoLeader
		}
		admitted, oldest := requests, pendingRenewal{}
		if len(pending) > 0 {
			oldest = pending[0]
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
				renewal := pendingRenewal{id, make(chan forward.Result, 1), request.Release}
				pending = append(pending, renewal)
				a.service.SubmitWrite(ctx, newLeaseRequest(peerpb.LeaseAction_LEASE_ACTION_RENEW, renewal.id), func(result forward.Result) { renewal.result <- result })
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
		case <-leaderChecks:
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
