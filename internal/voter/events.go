package voter

import (
	"context"
	"time"
)

// scheduleCycle makes a cycle begin by the core's deadline. It requires lock. The current cycle began at cycleTime.
func (v *Voter) scheduleCycle(cycleTime time.Duration) {
	deadline := v.core.GetDeadline()
	if deadline <= cycleTime {
		v.hasDeferredEvents.Notify()
	} else if v.hasTimerFired.Swap(false) || v.timerDeadline <= cycleTime || deadline < v.timerDeadline {
		v.timerDeadline = deadline
		v.timer.Reset(deadline - v.options.Clock.GetElapsed())
	}
}

func (v *Voter) handleTimer() {
	v.hasTimerFired.Store(true)
	v.handleEvents()
}

// handleEvents runs a cycle for the timer and for the datagram reports. The event loop calls it, so it never waits.
// It leaves the cycle to runDeferredEvents while another one runs, and on the writer, whose cycles can order large requests.
func (v *Voter) handleEvents() {
	if v.isWriter.Load() || !v.eventMutex.TryLock() {
		v.hasDeferredEvents.Notify()
		return
	}
	defer v.eventMutex.Unlock()
	v.eventReports = v.reportInbox.takeReports(v.eventReports)
	if len(v.eventReports) == 0 && !v.hasTimerFired.Load() {
		return // The call for another stream has taken the reports.
	}
	if !v.lock.TryRun(func() { v.runLockedCycle(v.receiveEventReports) }) {
		v.hasDeferredEvents.Notify()
	}
}

func (v *Voter) runDeferredEvents(ctx context.Context) {
	for v.hasDeferredEvents.Wait(ctx) {
		v.eventMutex.Lock()
		v.eventReports = v.reportInbox.takeReports(v.eventReports)
		v.runCycle(v.receiveEventReports)
		v.eventMutex.Unlock()
	}
}

// receiveEventReports requires eventMutex and lock.
func (v *Voter) receiveEventReports(core *Core) {
	for _, report := range v.eventReports {
		// A late datagram must not undo Disconnect, which saves the wait for a timeout.
		if v.inboundCounts[report.source.senderName] > 0 {
			v.passMessage(core, report.message)
		}
	}
	v.eventReports = v.eventReports[:0]
}
