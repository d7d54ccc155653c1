package voter

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// minRegionBase covers the distance of the farthest region, both ways. maxRegionQueue is tolerated beyond it.
	minRegionBase, maxRegionQueue = 200 * time.Millisecond, 150 * time.Millisecond
	// reportSampleCount progress reports, which come every 100 ms, make one measurement.
	reportSampleCount = 3
	// regionLagMemory is how long writes stay paced after a region was behind.
	regionLagMemory = 10 * time.Second
	// A region keeps falling behind if its lag grows by minLagSlope of trendDuration, or of half that lag if it is longer:
	// a region that catches up after an outage loses ground at times. From maxLagSlope on,
	// it takes under a quarter of the journal. It has then failed, and must not take the other regions with it.
	trendDuration            = 600 * time.Millisecond
	minLagSlope, maxLagSlope = 0.03, 0.75
)

// regionLag measures how far each region is behind the writer, from the progress reports of its voters
// and relays. A region is as far as its best node, so that a slow node beside a healthy one slows nobody (I11).
type regionLag struct {
	nodes   map[regionNode]*pathEstimator
	regions map[string]*regionState
}

type regionState struct {
	nodeCount int
	best      pathMeasurement
	baseline  delayBaseline
	// expiryTime is regionLagMemory after the latest queue.
	expiryTime time.Duration
	// limitsAll is set once several nodes have all kept falling behind. That shows a limit of the region's path, and
	// neither one slow node nor a region that catches up after an outage.
	limitsAll                     bool
	trendStartTime, trendStartLag time.Duration
}

// regionNode is the origin of reports. A sender chooses its region and its session ID, so with TLS all holders of one
// certificate name count as one node, whose progress is that of the best. One key then cannot limit all writes (K570).
type regionNode struct {
	region, role, name string
	// session is 0 with TLS.
	session uint64
}

func newRegionNode(report *Submission) regionNode {
	if report.Sender == nil {
		return regionNode{region: report.ProgressRegion, session: report.Session}
	}
	return regionNode{region: report.ProgressRegion, role: report.Sender.Identity.Role, name: report.Sender.Identity.Name}
}

func newRegionLag() regionLag {
	return regionLag{nodes: map[regionNode]*pathEstimator{}, regions: map[string]*regionState{}}
}

func (r *regionLag) observeReport(report *Submission, history *batchHistory, now time.Duration) {
	node := newRegionNode(report)
	if r.nodes[node] == nil {
		r.nodes[node] = newPathEstimator(now)
	}
	r.nodes[node].addSample(report.AppliedIndex, reportSampleCount, history, now)
}

// selectMeasurement returns that of the region with the longest queue beyond maxRegionQueue, or nil
// if none has had one recently. limitsAll is true if live writes must follow it as well as bulk writes.
func (r *regionLag) selectMeasurement(now time.Duration) (path *pathMeasurement, limitsAll bool) {
	r.collectMeasurements(now)
	var candidates []*regionState
	for _, region := range r.regions {
		region.updateQueue(now)
		if now < region.expiryTime {
			candidates = append(candidates, region)
			limitsAll = limitsAll || region.limitsAll
		}
	}
	candidates = slices.DeleteFunc(candidates, func(region *regionState) bool { return region.limitsAll != limitsAll })
	if len(candidates) == 0 {
		return nil, false
	}
	return &slices.MaxFunc(candidates, func(a, b *regionState) int { return compareQueueDelays(a.best, b.best) }).best, limitsAll
}

// collectMeasurements finds the best node of each region that reports.
func (r *regionLag) collectMeasurements(now time.Duration) {
	for _, region := range r.regions {
		region.nodeCount = 0
	}

	for node, estimator := range r.nodes {
		path, isRecent := estimator.getMeasurement(now)
		if !isRecent {
			if now >= estimator.startTime+sessionTimeout {
				delete(r.nodes, node)
			}
			continue
		}
		region := r.regions[node.region]
		if region == nil {
			region = &regionState{baseline: delayBaseline{baseDelay: minRegionBase}}
			r.regions[node.region] = region
		}
		if region.nodeCount == 0 || compareLags(path, region.best) < 0 {
			region.best = path
		}
		region.nodeCount++
	}
	maps.DeleteFunc(r.regions, func(_ string, region *regionState) bool { return region.nodeCount == 0 })
}

func (s *regionState) updateQueue(now time.Duration) {
	lag := s.best.lag
	s.baseline.baseDelay = max(min(s.baseline.baseDelay, lag), minRegionBase)
	previousBase := s.baseline.baseDelay
	s.best.queueDelay = max(s.baseline.getQueueDelay(lag, maxRegionQueue, s.best.sealTime, now)-maxRegionQueue, 0)
	if s.baseline.baseDelay > previousBase {
		s.expiryTime = 0 // Pacing has not helped.
	}
	s.limitsAll = s.limitsAll && now < s.expiryTime && s.nodeCount > 1
	if s.best.queueDelay == 0 {
		s.trendStartTime = 0
		return
	}
	if s.best.queueDelay > trustedQueueDelay {
		s.expiryTime = now + regionLagMemory
	}
	elapsed := s.best.endTime - s.trendStartTime
	if s.trendStartTime != 0 && elapsed < max(trendDuration, s.trendStartLag/2) {
		return
	}
	if slope := float64(lag-s.trendStartLag) / float64(elapsed); s.trendStartTime != 0 && !s.limitsAll && s.nodeCount > 1 && minLagSlope < slope && slope < maxLagSlope {
		s.limitsAll, s.baseline = true, delayBaseline{baseDelay: minRegionBase}
	}
	s.trendStartTime, s.trendStartLag = s.best.endTime, lag
}

func compareQueueDelays(a, b pathMeasurement) int {
	return cmp.Or(cmp.Compare(a.queueDelay, b.queueDelay), compareLags(a, b))
}

// compareLags has further keys, so that no result depends on the order of a map.
func compareLags(a, b pathMeasurement) int {
	return cmp.Or(cmp.Compare(a.lag, b.lag), cmp.Compare(b.deliveryRate, a.deliveryRate), cmp.Compare(a.endTime, b.endTime))
}
