package diagnosis

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/model/stage"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The values of Bottleneck.Kind.
const (
	kindCPU   = "cpu"
	kindDisk  = "disk"
	kindFlow  = "flow"
	kindPath  = "path"
	kindStore = "store"
	kindVoter = "voter"
)

// Kinds lists every Bottleneck.Kind.
var Kinds = []string{kindCPU, kindDisk, kindFlow, kindPath, kindStore, kindVoter}

// Each threshold applies to a mean over the window.
const (
	slowSchedulingDelay = 5 * time.Millisecond
	slowSyncDuration    = 10 * time.Millisecond
	slowApplyDuration   = 50 * time.Millisecond
	// A starved process needs the CPU several times for one sync or apply, which then says nothing about the disk.
	schedulingDelaysPerTask = 4
	// A path is slow above its limit, or above its baseline by half and by pathMargin. The limits allow a round trip of 200 ms.
	deliveryLimit = 250 * time.Millisecond
	forwardLimit  = 400 * time.Millisecond
	// pathMargin is the longest that a voter delays the report of a batch's arrival.
	pathMargin = 50 * time.Millisecond
	// longFlowWait is the time in an interval for which flow control holds back some request.
	longFlowWait = interval / 2
	// A path with highLossRate counts as slow even if parity hides most losses from its mean.
	highLossRate = 0.02
)

var flowDescriptions = [flowlimit.ReasonCount]string{
	flowlimit.Window:      "the voters save no more bytes per second",
	flowlimit.OtherWrites: "it paces bulk writes in favor of the others",
	flowlimit.SlowRegion:  "a region receives the journal too slowly",
	flowlimit.Archive:     "the voters' archives are behind",
}

// measurements is what a node knows about one window.
type measurements struct {
	NodeState
	nodeName string
	// isWriterNew is true if the window includes a change of the writer.
	isWriterNew        bool
	writes, scheduling summary
	stages             map[stage.Stage]summary
	// deliveries has the path to each voter, and forward the one to the writer.
	deliveries map[string]pathDuration
	forward    pathDuration
	flowWaits  [flowlimit.ReasonCount]time.Duration
	// others holds the diagnoses of other nodes. An element may be nil.
	others []*peerpb.Diagnosis
}

// pathDuration has 0 for a value that is unknown.
type pathDuration struct{ mean, baseline time.Duration }

func (p pathDuration) exceedsBaseline() bool {
	return p.baseline > 0 && p.mean > p.baseline+max(p.baseline/2, pathMargin)
}

// listBottlenecks returns this node's. A delay that one of them or of others explains is not reported again as a slow path.
func (m *measurements) listBottlenecks(others []*peerpb.Bottleneck) []*peerpb.Bottleneck {
	found := m.listLocalBottlenecks()
	if m.IsWriter {
		found = append(found, m.listWriterBottlenecks()...)
	}
	known := slices.Concat(found, others)
	hasBottleneck := func(nodeName string, kinds ...string) bool {
		return slices.ContainsFunc(known, func(b *peerpb.Bottleneck) bool { return b.Node == nodeName && slices.Contains(kinds, b.Kind) })
	}
	isStarved := hasBottleneck(m.nodeName, kindCPU)
	if !m.IsWriter {
		isSlow := m.forward.mean > forwardLimit || m.forward.exceedsBaseline()
		if isSlow && !isStarved && !hasBottleneck(m.Writer, kindCPU, kindFlow) || m.isLossy(m.Writer, m.forward) {
			found = append(found, m.describePath(m.Writer, "a write waits %v to reach the writer and for its result", m.forward))
		}
		return found
	}
	for _, name := range slices.Sorted(maps.Keys(m.deliveries)) {
		delivery := m.deliveries[name]
		isSlow := delivery.mean > deliveryLimit || delivery.exceedsBaseline()
		isExplained := isStarved || hasBottleneck(name, kindCPU, kindStore) || slices.Contains(m.MissingVoters, name)
		if isSlow && !isExplained || m.isLossy(name, delivery) {
			found = append(found, m.describePath(name, "a batch and its receipt take %v", delivery))
		}
	}
	return found
}

func (m *measurements) isLossy(voterName string, duration pathDuration) bool {
	return duration.mean > 0 && m.LossRates[voterName] >= highLossRate
}

func (m *measurements) listLocalBottlenecks() (found []*peerpb.Bottleneck) {
	delay := m.scheduling.getMean()
	if delay >= slowSchedulingDelay {
		found = append(found, m.newBottleneck(kindCPU, "", "starved CPU: %s runs %v late on average, and up to %v",
			m.nodeName, roundDuration(delay), roundDuration(m.scheduling.max)))
	}
	if sync := m.stages[stage.Sync]; sync.getMean() >= max(slowSyncDuration, schedulingDelaysPerTask*delay) {
		found = append(found, m.newBottleneck(kindDisk, "", "slow disk: %s takes %v for a sync of its log, and up to %v",
			m.nodeName, roundDuration(sync.getMean()), roundDuration(sync.max)))
	}
	if apply := m.stages[stage.Apply]; apply.getMean() >= max(slowApplyDuration, schedulingDelaysPerTask*delay) {
		found = append(found, m.newBottleneck(kindStore, "", "slow store: %s takes %v to apply saved batches, and up to %v",
			m.nodeName, roundDuration(apply.getMean()), roundDuration(apply.max)))
	}
	return found
}

func (m *measurements) listWriterBottlenecks() (found []*peerpb.Bottleneck) {
	for _, name := range m.MissingVoters {
		found = append(found, m.newBottleneck(kindVoter, name, "missing voter: writer %s gets no acknowledgements from %s, which is down, cut off or short of CPU time", m.nodeName, name))
	}
	for reason := range flowlimit.ReasonCount {
		if wait := m.flowWaits[reason]; wait >= longFlowWait {
			found = append(found, m.newBottleneck(kindFlow, "", "flow control: writer %s holds back writes %d%% of the time, because %s (%s)",
				m.nodeName, min(100*wait/interval, 100), flowDescriptions[reason], reason))
		}
	}
	return found
}

// describePath takes a format with one verb, for the mean of duration.
func (m *measurements) describePath(voterName, format string, duration pathDuration) *peerpb.Bottleneck {
	detail := fmt.Sprintf(format, roundDuration(duration.mean))
	if duration.exceedsBaseline() {
		detail += fmt.Sprintf(" instead of %v", roundDuration(duration.baseline))
	}
	if lossRate := m.LossRates[voterName]; lossRate >= highLossRate {
		detail += fmt.Sprintf(", and %.1f%% of the datagrams are lost", 100*lossRate)
	}
	return m.newBottleneck(kindPath, voterName, "slow path: between %s and %s, %s", m.nodeName, voterName, detail)
}

func (m *measurements) newBottleneck(kind, peer, format string, arguments ...any) *peerpb.Bottleneck {
	return &peerpb.Bottleneck{Kind: kind, Node: m.nodeName, Peer: peer, Description: fmt.Sprintf(format, arguments...)}
}

func roundDuration(duration time.Duration) time.Duration { return duration.Round(time.Millisecond) }
