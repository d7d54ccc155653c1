package subscription

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// updateInterval is the time between two reports of the missing values. Until the
	// next one, an edit of a value that has been copied meanwhile arrives whole.
	updateInterval = 250 * time.Millisecond
	// supersededBatchCount is the number of batches after a snapshot or a copy in which a delta
	// may still name a superseded version that it has skipped. It is 1 s of the peak load.
	supersededBatchCount = 1000
)

// valueEncoding says which values a subscriber can decode. Each needs fewer bytes than the one before.
type valueEncoding int

const (
	encodingWhole valueEncoding = iota
	// encodingMixed has only the deltas whose bases the subscriber has.
	encodingMixed
	encodingDeltas
)

// selectEncoding returns the encoding that the store can decode from its head on.
func (f *Feed) selectEncoding() valueEncoding {
	head := f.Store.GetHead()
	if hasNoHistory := head.Index > 0 && head.Index == head.TrimIndex; hasNoHistory || !head.IsComplete() {
		f.deltasIndex.Store(head.Index + supersededBatchCount)
	}
	switch {
	case !f.deltaBackoff.AllowsDeltas(head.Index + 1):
		return encodingWhole
	case head.Index < f.deltasIndex.Load():
		return encodingMixed
	}
	return encodingDeltas
}

// describeMissingValues returns nil unless encoding needs them.
func (f *Feed) describeMissingValues(encoding valueEncoding) *peerpb.MissingValues {
	if encoding != encodingMixed {
		return nil
	}
	// The retained batches hold every version after the trim point.
	missing := &peerpb.MissingValues{Cursor: f.Store.GetHead().TrimCursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
	if f.GetMissingRanges != nil {
		missing.Ranges = f.GetMissingRanges()
	}
	return missing
}

// buildSubscribeRequest returns the request for the batches after the store's head.
// Until ctx ends, it reports the progress of the store's copy to the stream that sends the request on connection.
func (f *Feed) buildSubscribeRequest(ctx context.Context, connection *grpc.ClientConn, encoding valueEncoding) *peerpb.SubscribeRequest {
	request := &peerpb.SubscribeRequest{
		AfterIndex: f.Store.GetHead().Index, StripeCount: 1, AcceptsDeltas: encoding == encodingDeltas, MissingValues: f.describeMissingValues(encoding),
	}
	if len(request.MissingValues.GetRanges()) > 0 {
		request.SubscriptionId = rand.Uint64()
		f.group.Go(func() { f.reportMissingValues(ctx, connection, request.SubscriptionId) })
	}
	return request
}

// reportMissingValues returns when it has reported a complete store, or has failed. A failure costs only bytes: an earlier
// report stays true, and a source without UpdateSubscription sends whole values.
func (f *Feed) reportMissingValues(ctx context.Context, connection *grpc.ClientConn, subscriptionID uint64) {
	for clock.Sleep(ctx, updateInterval) {
		update := &peerpb.UpdateSubscriptionRequest{SubscriptionId: subscriptionID, MissingValues: f.describeMissingValues(encodingMixed)}
		if _, err := peerpb.NewReplicationClient(connection).UpdateSubscription(ctx, update); err != nil || len(update.MissingValues.Ranges) == 0 {
			return
		}
	}
}

func (f *Feed) buildPullRequest(isPulling bool, afterIndex uint64) *peerpb.PullRequest {
	encoding := f.selectEncoding()
	return &peerpb.PullRequest{IsPulling: isPulling, AfterIndex: afterIndex, AcceptsDeltas: encoding == encodingDeltas, MissingValues: f.describeMissingValues(encoding)}
}
