package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// applyTracker knows how much of the log is in the store. The caller applies
// batches outside the cycle, so that acknowledgements and ordering never wait for that.
type applyTracker struct {
	// index is the store's head, except during a catch-up. log.base.Index <= index <= log.watermark.Index.
	index         uint64
	isOutstanding bool
	startTime     time.Duration
	// hasFailed ends all writes to the store until the next incarnation.
	hasFailed bool
	// isCatchUpDue is true from the decision to catch up until the store is free for it.
	isCatchUpDue bool
}

// startStoreWork gives the store to at most one of a catch-up and an apply task.
func (n *Node) startStoreWork() (applyTask []batch.Batch, startsCatchUp bool) {
	a := &n.apply
	if a.isOutstanding || a.hasFailed {
		return nil, false
	}
	if n.isCatchingUp {
		startsCatchUp, a.isCatchUpDue = a.isCatchUpDue, false
		return nil, startsCatchUp
	}
	applyTask = n.log.getBatches(a.index, n.log.findTaskEnd(a.index, n.log.watermark.Index))
	a.isOutstanding, a.startTime = len(applyTask) > 0, n.now
	return applyTask, false
}

// CompleteApplyTask reports that the store has taken appliedCount batches of
// the outstanding task. That is all of them unless err is set.
func (n *Node) CompleteApplyTask(appliedCount int, err error) {
	n.apply.index += uint64(appliedCount)
	if n.apply.isOutstanding = false; err != nil {
		n.apply.hasFailed = true
		n.Fail(err)
	}
}

// getReleasableIndex returns the last batch that this voter no longer needs for itself.
func (n *Node) getReleasableIndex() uint64 {
	if n.failure != nil {
		return n.apply.index
	}
	return min(n.apply.index, n.disk.confirmed)
}
