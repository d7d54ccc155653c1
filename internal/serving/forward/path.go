package forward

import (
	"math"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	// probePeriod is the time between two measurements of the base latency under load. A route that
	// becomes longer therefore passes for a queue for at most two periods.
	probePeriod = 5 * time.Second
	// probeDuration covers the differences between the times at which nodes apply one batch.
	probeDuration = 250 * time.Millisecond
	// maxBaseLatency exceeds that of every healthy path. It bounds the harm of a queue that no probe drains.
	maxBaseLatency = time.Second
	// stallTimeout is three times the writer's longest interval between two batches.
	stallTimeout = 300 * time.Millisecond
	noLatency    = time.Duration(math.MaxInt64)
)

// pathState describes the loop from this node through the writer, the quorum and the tree back to this node.
//
// Its base latency shows only while the loop has no queue. So at the start of each period, every node with a
// standing queue lets it drain. The periods follow the journal's uptime, so that all nodes do that together.
type pathState struct {
	// minLatencies holds the least latency of the previous period and of this one.
	minLatencies [2]time.Duration
	period       time.Duration
	// batchTime and stallEndTime are when this node read the latest batch, and the first one after a stall.
	batchTime, stallEndTime time.Duration
}

func newPathState() pathState { return pathState{minLatencies: [2]time.Duration{noLatency, noLatency}} }

// observeBatch reports whether saved starts a period.
func (p *pathState) observeBatch(saved batch.Batch, now time.Duration) (isNewPeriod bool) {
	if p.isStalled(now) {
		p.stallEndTime = now
	}
	p.batchTime = now
	period := saved.GetUptime() / probePeriod
	if period == p.period {
		return false
	}
	p.period, p.minLatencies = period, [2]time.Duration{p.minLatencies[1], noLatency}
	return true
}

// isStalled reports whether batches have stopped arriving, as in a failover. That says nothing about the path's capacity.
func (p *pathState) isStalled(now time.Duration) bool { return now-p.batchTime > stallTimeout }

// recordLatency returns the base latency, which is at most latency.
func (p *pathState) recordLatency(latency time.Duration) time.Duration {
	p.minLatencies[1] = min(p.minLatencies[1], latency)
	return min(p.minLatencies[0], p.minLatencies[1], maxBaseLatency)
}
