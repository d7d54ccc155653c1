package client

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

const probeTimeout = 2 * time.Second

// errUnhealthyStream ends one stream that is silent or stale.
// An HTTP/2 load balancer can route it to another node than the probe of its connection.
var errUnhealthyStream = status.Error(codes.Unavailable, "the stream is silent or stale")

// probeFunc makes a call that changes nothing. A live node can be fenced or have no path to the
// writer, and only the same call on another node tells that from an outage of the cluster.
type probeFunc func(context.Context, *session) error

// passBarrier is the probeFunc for the path of a write.
func passBarrier(ctx context.Context, s *session) error {
	_, err := s.writeConnection.stub.MultiGet(ctx, &api.MultiGetRequest{Options: &api.ReadOptions{Linearizable: true}})
	return err
}

// recordIfUnavailable schedules probe, which repeats the call that returned err.
// The caller's deadline can pass before the node reports that it is unavailable.
func (s *session) recordIfUnavailable(err error, probe probeFunc) {
	if code := status.Code(err); code == codes.Unavailable || code == codes.DeadlineExceeded {
		s.unavailableCall.Store(new(probe))
	}
}

// takeProbe returns nil unless a call has failed or stalled.
func (s *session) takeProbe() probeFunc {
	if s.client.writes.isStalled() {
		return passBarrier
	}
	if probe := s.unavailableCall.Swap(nil); probe != nil {
		return *probe
	}
	return nil
}

// runProbe succeeds if probe is nil.
func (s *session) runProbe(ctx context.Context, probe probeFunc) error {
	if probe == nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	return probe(ctx, s)
}

// confirmRecovery repeats a failed probe that another session has since passed, and reports whether s passes it too.
// The cause may have ended on every node, as when a minimum cursor is saved. A stale node and stalled writes get no further delay.
func (s *session) confirmRecovery(probe probeFunc) bool {
	return probe != nil && !s.isStale() && !s.client.writes.isStalled() && s.runProbe(s.ctx, probe) == nil
}

// streamStaleness detects a stream whose node is stale, or fails every batch of gets, while the probes of its session reach live ones.
type streamStaleness struct{ startTime time.Time }

// observeHeader reports whether that has lasted for staleTimeout. header is nil for
// a failed batch, which is all that a stale node sends once it is behind the Client's cursor.
func (d *streamStaleness) observeHeader(s *session, header *api.Header) (mustReopen bool) {
	if header != nil && !header.Stale || s.isStale() {
		d.startTime = time.Time{}
		return false
	}
	if d.startTime.IsZero() {
		d.startTime = time.Now()
	}
	return time.Since(d.startTime) >= staleTimeout
}
