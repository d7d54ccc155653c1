package voter

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
)

// GetFlowStatus returns the state of flow control. A follower has no limits.
func (v *Voter) GetFlowStatus() (status flowlimit.Status) {
	v.lock.Run(func() { status = v.core.flow.getStatus() })
	return status
}

func (f *flowController) getStatus() flowlimit.Status {
	return flowlimit.Status{
		Rates:         [...]float64{flowlimit.OtherWrites: f.pacer.rate, flowlimit.SlowRegion: f.regionPacer.rate, flowlimit.Archive: f.throttle.rate},
		WaitDurations: f.waitDurations,
	}
}

// recordWait attributes the time since its previous call to the limit that ends last, if a request was waiting.
func (f *flowController) recordWait(now time.Duration) {
	startTime := f.waitRecordTime
	f.waitRecordTime = now
	if f.live.GetLength()+f.bulk.GetLength() == 0 {
		return
	}
	reason, readyTime := flowlimit.Archive, time.Duration(0)
	if f.live.GetLength() > 0 {
		readyTime = f.throttle.getReadyTime(liveLane)
	}
	if f.bulk.GetLength() > 0 {
		readyTime = max(readyTime, f.throttle.getReadyTime(bulkLane))
	}
	if f.regionPacer.readyTime > readyTime {
		reason, readyTime = flowlimit.SlowRegion, f.regionPacer.readyTime
	}
	if f.pacer.readyTime > readyTime && f.bulk.GetLength() > 0 {
		reason, readyTime = flowlimit.OtherWrites, f.pacer.readyTime
	}
	if f.orderedSize-f.appliedSize >= f.window.GetSize() {
		reason, readyTime = flowlimit.Window, now
	}
	f.waitDurations[reason] += max(min(readyTime, now)-startTime, 0)
}
