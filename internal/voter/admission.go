package voter

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	// maxLiveBacklogSize is the backlog toward the quorum at which the writer holds back every
	// write. It exceeds what bulk writes cause, which wait from maxQuorumBacklogSize on.
	maxLiveBacklogSize = 5 << 20
	// maxBulkSizePerSync keeps bulk writes from queueing for the writer's disk, where they are no backlog yet.
	maxBulkSizePerSync = 2 << 20
)

// bulkGate keeps the writes of heavy clients waiting in front of the journal, by client in
// turn, where other writes can pass them (I12). The Voter's lock guards all fields but turn.
type bulkGate struct {
	turn    admission.Mutex[identity.Client]
	pacer   admission.Pacer
	shipped shipTimes
	// adaptTime is when the pacer's interval ends.
	adaptTime time.Duration
	// unsyncedSize counts the bytes since the writer last shipped a batch. synced is broadcast when it restarts.
	unsyncedSize int
	synced       syncutil.Signal
}

// updateBulkGate runs at the end of each cycle.
func (v *Voter) updateBulkGate() {
	gate, now, shippedIndex := &v.bulkGate, v.options.Clock.GetElapsed(), v.links.lastQueued.Index
	if gate.unsyncedSize > 0 && (shippedIndex != gate.shipped.lastIndex || !v.core.IsWriter()) {
		gate.unsyncedSize = 0
		gate.synced.Broadcast()
	}
	if gate.shipped.recordThrough(shippedIndex, now); now < gate.adaptTime {
		return
	}
	var queueDelays []time.Duration
	for stream := range v.forwardStreams {
		if delay, hasSample := stream.delay.takeQueueDelay(); hasSample {
			queueDelays = append(queueDelays, delay)
		}
	}
	gate.pacer.AdaptRate(queueDelays, now)
	gate.adaptTime = now + admission.PacerInterval
}

func (v *Voter) orderLiveRequest(ctx context.Context, stream *forwardStream, request sequencer.Request) error {
	return v.orderRequest(ctx, request, func() *syncutil.Signal {
		stream.delay.addSample(&v.bulkGate.shipped, request.AppliedIndex, v.options.Clock.GetElapsed())
		return v.admitLiveRequest()
	})
}

func (v *Voter) admitLiveRequest() *syncutil.Signal {
	if v.links.getQuorumBacklogSize(len(v.options.Config.Voters)) >= maxLiveBacklogSize {
		return &v.forwardRetry
	}
	return nil
}

func (v *Voter) orderBulkRequest(ctx context.Context, _ *forwardStream, request sequencer.Request) error {
	gate, size := &v.bulkGate, request.SizeVT()
	gate.turn.Lock(request.GetWriteClient(0).Decode(), size)
	defer gate.turn.Unlock()
	var delay time.Duration
	v.lock.Run(func() { delay = gate.pacer.ReserveBytes(size, v.options.Clock.GetElapsed()) })
	if delay > 0 && !clock.Sleep(ctx, delay) {
		return ctx.Err()
	}
	return v.orderRequest(ctx, request, func() *syncutil.Signal {
		switch {
		case v.isBacklogged() || !v.core.CanPropose():
			return &v.forwardRetry
		case gate.unsyncedSize >= maxBulkSizePerSync:
			return &gate.synced
		default:
			gate.unsyncedSize += size
			return nil
		}
	})
}
