package sequencer

import (
	"errors"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// A transaction that reads ranges or values is deferred: a ScanTask reads them
// while other writes are ordered, and nothing is locked meanwhile (I12). The
// transaction then takes the next position in the order, like a write that has just arrived.

// TakeScanTasks returns the tasks that can start now. The caller runs and completes each.
func (s *Sequencer) TakeScanTasks() []*ScanTask { return s.scanQueue.takeTasks(s.state.saved) }

// HasCompletedScanTask reports whether OrderDeferred has work.
func (s *Sequencer) HasCompletedScanTask() bool { return len(s.scanQueue.completed) > 0 }

// OrderDeferred orders the writes of one completed task, if there is one. emit is as for Add.
func (s *Sequencer) OrderDeferred(emit func(batch.Batch)) {
	s.scanQueue.finishTask(func(write *deferredWrite) bool {
		defer s.sealIfFull(emit)
		return !write.window.refreshMark(write.Sequence, s.getOpenIndex()) || s.resumeWrite(write)
	})
}

// RunScansNow runs tasks and orders their writes until no task can start, for a caller without concurrency.
func (s *Sequencer) RunScansNow(emit func(batch.Batch)) {
	for tasks := s.TakeScanTasks(); len(tasks) > 0; tasks = s.TakeScanTasks() {
		for _, task := range tasks {
			task.Run()
			task.Complete()
			s.OrderDeferred(emit)
		}
	}
}

func (s *Sequencer) deferWrite(write incomingWrite, scans scanSet) {
	window := s.duplicates.sessions[write.session]
	if !s.scanQueue.addWrite(&deferredWrite{incomingWrite: write, window: window, scans: scans, arrivalIndex: s.builder.GetPrevious().Index}) {
		window.unmarkOrdered(write.Sequence) // Its forwarder sends it again.
	}
}

func (s *Sequencer) resumeWrite(write *deferredWrite) (isOrdered bool) {
	if s.dropsWrite(write.ForwardedWrite, write.sender, write.client) {
		write.window.unmarkOrdered(write.Sequence)
		return true
	}
	var isCurrent bool
	isCurrent, write.minIndex = write.scans.observePending(s.state)
	if !isCurrent {
		return false
	}
	s.state.lookup = savedLookup{}
	// The store may lag behind what the client has seen, so only a later scan can prove a transaction too large.
	err := s.orderWrite(&write.incomingWrite, &write.scans, write.scans.startIndex >= write.arrivalIndex)
	switch {
	case errors.Is(err, errTooLarge):
		write.scans, write.minIndex = scanSet{}, write.arrivalIndex
	case errors.Is(err, errScanOutdated):
		write.scans, write.minIndex = scanSet{}, s.getOpenIndex()
	}
	return err == nil
}
