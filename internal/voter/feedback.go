package voter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// historyLength covers a write's timeout.
	historyLength = 16384
	// loadDuration is the time over which the rate of live writes is averaged.
	loadDuration = 300 * time.Millisecond
	// A node's bulk writes get at least bulkShareFactor times the highest rate of any node's live writes, so that a backlog ends.
	bulkShareFactor = 1.5
	// minSampleCount samples rarely all arrive behind a single large batch, so their minimum shows a standing queue.
	minSampleCount = 8
	// sessionTimeout forgets the base delay of a forwarder that sends nothing.
	sessionTimeout = time.Minute
	noDelay        = time.Duration(math.MaxInt64)
)

type batchRecord struct {
	// applyTime is when the writer applied the batch, or 0 until then.
	sealTime, applyTime time.Duration
	// orderedSize is that of the flowController at sealTime.
	orderedSize int
}

// batchHistory holds the latest batches of the writer's epoch, and the one that they follow.
type batchHistory struct {
	// lastIndex is 0 while there is no record. lastIndex - firstIndex < historyLength.
	firstIndex, lastIndex uint64
	records               [historyLength]batchRecord
}

// appendRecord restarts the history unless index follows the last one.
func (h *batchHistory) appendRecord(index uint64, record batchRecord) {
	if index != h.lastIndex+1 {
		h.firstIndex = index
	}
	h.firstIndex, h.lastIndex = index-min(index-h.firstIndex, historyLength-1), index
	h.records[index%historyLength] = record
}

// recordApplied dates the batches through index that have no applyTime yet.
func (h *batchHistory) recordApplied(index uint64, now time.Duration) {
	for index = min(index, h.lastIndex); index > h.firstIndex && h.records[index%historyLength].applyTime == 0; index-- {
		h.records[index%historyLength].applyTime = now
	}
}

// getRecord returns the nearest record if there is none for index.
func (h *batchHistory) getRecord(index uint64) batchRecord {
	return h.records[min(max(index, h.firstIndex), h.lastIndex)%historyLength]
}

// pathMeasurement describes the loop from the sealing of a batch, through the quorum and the tree
// to one forwarder, and back with its next request.
type pathMeasurement struct {
	// queueDelay is the least time that the batches of one interval spent in queues, and lag their least time since the writer applied them.
	queueDelay, lag time.Duration
	// deliveryRate is in bytes per second. While a queue stands, it is the capacity of the loop's bottleneck.
	deliveryRate float64
	// The last of these batches was sealed at sealTime, and reported at endTime.
	sealTime, endTime time.Duration
	// isFresh is false if the feedback is sparse. The rate then grows more slowly, or it would overshoot further.
	isFresh bool
}

// pathEstimator measures the loop of one forwarder. Each request names the last batch that
// its node has applied, so the loop's delay lies between the ages of that batch and of the next.
type pathEstimator struct {
	// baseline starts from the least upper bound so far.
	baseline     delayBaseline
	appliedIndex uint64
	latest       pathMeasurement

	// The open interval began at startTime, when the node had applied startSize. minDelay and minLag are its least lower bounds.
	sampleCount      int
	startTime        time.Duration
	startSize        int
	minDelay, minLag time.Duration
}

func newPathEstimator(now time.Duration) *pathEstimator {
	return &pathEstimator{baseline: delayBaseline{baseDelay: noDelay}, startTime: now}
}

// addSample ends the open interval once it has requiredCount samples.
func (e *pathEstimator) addSample(appliedIndex uint64, requiredCount int, history *batchHistory, now time.Duration) {
	// Only progress is a sample, and a long interval is discarded. Otherwise a stall
	// would pass for the capacity, and a few barriers a second for other clients' writes.
	if appliedIndex <= e.appliedIndex || appliedIndex < history.firstIndex || history.lastIndex == 0 {
		return
	}
	e.appliedIndex = appliedIndex
	applied := history.getRecord(appliedIndex)
	if e.sampleCount == 0 || now >= e.startTime+idleTimeout {
		e.sampleCount, e.startTime, e.startSize, e.minDelay, e.minLag = 0, now, applied.orderedSize, noDelay, noDelay
	}
	e.sampleCount++
	e.baseline.baseDelay = min(e.baseline.baseDelay, now-applied.sealTime)
	next := history.getRecord(appliedIndex + 1)
	e.minDelay, e.minLag = min(e.minDelay, now-next.sealTime), min(e.minLag, now-cmp.Or(next.applyTime, now))
	if e.sampleCount < requiredCount || now < e.startTime+pacerInterval {
		return
	}
	e.latest = pathMeasurement{
		lag: e.minLag, queueDelay: e.baseline.getQueueDelay(e.minDelay, targetQueueDelay, applied.sealTime, now),
		deliveryRate: float64(applied.orderedSize-e.startSize) / (now - e.startTime).Seconds(), sealTime: applied.sealTime, endTime: now,
	}
	e.baseline.baseDelay += baseDelayDrift
	e.sampleCount = 0
}

// getMeasurement reports whether the latest measurement is within idleTimeout.
func (e *pathEstimator) getMeasurement(now time.Duration) (path pathMeasurement, isRecent bool) {
	path = e.latest
	path.isFresh = path.endTime > now-2*pacerInterval
	return path, path.endTime > max(now-idleTimeout, 0)
}

// sessionFeedback is what the requests of one forwarder show.
type sessionFeedback struct {
	*pathEstimator
	// liveSize counts the live writes of about the last loadDuration.
	liveSize admission.Window
	// bulkClient sent the session's latest bulk write. Until bulkEndTime, its other writes are no samples.
	bulkClient  identity.Client
	bulkEndTime time.Duration
	requestTime time.Duration
	feed        feedDelay
	// hasOwnLag is true if the latest live request showed a lag that earns a Receipt. importEndTime is idleTimeout after the latest request of an import.
	hasOwnLag     bool
	importEndTime time.Duration
}

// feedbackSet has an element for each session that forwards writes.
type feedbackSet map[uint64]*sessionFeedback

func (s feedbackSet) observeSubmission(submission *Submission, client identity.Client, history *batchHistory, now time.Duration) {
	session := s[submission.Session]
	if session == nil {
		session = &sessionFeedback{pathEstimator: newPathEstimator(now), liveSize: admission.Window{Duration: loadDuration}, feed: newFeedDelay()}
		s[submission.Session] = session
	}
	session.requestTime = now
	session.feed.observeSubmission(submission, history, now)
	if submission.isImport() {
		session.importEndTime = now + idleTimeout
	}
	if submission.IsBulk {
		session.bulkClient, session.bulkEndTime = client, now+idleTimeout
		return
	}
	session.liveSize.RecordCompleted(submission.Size)
	if client != session.bulkClient || now >= session.bulkEndTime { // No client is paced for its own sake.
		session.addSample(submission.AppliedIndex, minSampleCount, history, now)
	}
}

// discardSamples ends the measurements of a session whose stream has waited at the writer, and so holds outdated requests.
func (s feedbackSet) discardSamples(id uint64) {
	if session := s[id]; session != nil {
		session.sampleCount, session.latest = 0, pathMeasurement{}
	}
}

// measureLoad must be called in each pacerInterval. Live writes pass bulk writes only while they are lighter,
// or a region whose writes have become bulk would starve beside one whose writes have not.
func (s feedbackSet) measureLoad(now time.Duration) writeLoad {
	var totalSize, maxSize, bulkCount int
	for _, session := range s {
		size := session.liveSize.GetSize()
		totalSize, maxSize = totalSize+size, max(maxSize, size)
		session.liveSize.AdvanceTime(now)
		if now < session.bulkEndTime {
			bulkCount++
		}
	}
	return writeLoad{float64(totalSize) / loadDuration.Seconds(), bulkShareFactor * float64(maxSize*max(bulkCount, 1)) / loadDuration.Seconds()}
}

// selectMeasurement returns the one at the upper quartile of the queue delays, so that
// a few slow nodes slow nobody else (I10). It returns nil if there is none within idleTimeout.
// Without an import, nodes with a lag of their own do not count at all.
func (s feedbackSet) selectMeasurement(now time.Duration) *pathMeasurement {
	hasImport := false
	for _, session := range s {
		hasImport = hasImport || now < session.importEndTime
	}
	var recent []pathMeasurement
	for id, session := range s {
		if now >= session.requestTime+sessionTimeout {
			delete(s, id)
		} else if path, isRecent := session.getMeasurement(now); isRecent && (hasImport || !session.hasOwnLag) {
			recent = append(recent, path)
		}
	}
	if len(recent) == 0 {
		return nil
	}
	slices.SortFunc(recent, compareQueueDelays)
	return &recent[min(len(recent)*3/4, max(len(recent)-2, 0))]
}
