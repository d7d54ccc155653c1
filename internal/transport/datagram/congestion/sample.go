package congestion

import "time"

// Feedback describes the packets that one acknowledgement has newly accounted for.
type Feedback struct {
	// SendTime is that of the latest of them.
	SendTime time.Duration
	// QueueDelay is the excess of RoundTrip over the session's minimum. Sessions may take different routes.
	RoundTrip, QueueDelay time.Duration
	// LostCount is negative if packets that were counted as lost have arrived.
	PacketCount, LostCount int
	// Sizes holds their bytes by Budget, lost ones included.
	Sizes [budgetCount]int
}

// sample accumulates a path's traffic since startTime.
type sample struct {
	hasBulk                      bool // A bulk session has tried to send.
	startTime                    time.Duration
	minQueueDelay                time.Duration
	packetCount, lostCount       int
	sentSizes, acknowledgedSizes [budgetCount]float64
}

func (s *sample) addFeedback(feedback Feedback) {
	if s.packetCount == 0 || feedback.QueueDelay < s.minQueueDelay {
		s.minQueueDelay = feedback.QueueDelay
	}
	s.packetCount += feedback.PacketCount
	s.lostCount += feedback.LostCount
	for budget, size := range feedback.Sizes {
		s.acknowledgedSizes[budget] += float64(size)
	}
}

func (s *sample) getLossRate() float64 {
	return float64(max(s.lostCount, 0)) / float64(max(s.packetCount, 1))
}

func (s *sample) getDeliveredSize(budget Budget) float64 {
	return s.acknowledgedSizes[budget] * (1 - s.getLossRate())
}

// rates holds what was sent and what was delivered, by Budget.
type rates struct{ sent, delivered [budgetCount]float64 }

// measureRates averages over two consecutive samples, because one holds only a few acks.
func measureRates(previous, current *sample, now time.Duration) (r rates) {
	duration := (now - previous.startTime).Seconds()
	for budget := range budgetCount {
		r.sent[budget] = (previous.sentSizes[budget] + current.sentSizes[budget]) / duration
		r.delivered[budget] = (previous.getDeliveredSize(budget) + current.getDeliveredSize(budget)) / duration
	}
	return r
}
