package consensus

import "time"

// freshness tracks when this voter's store was last known to hold every saved
// batch (I9). That batches arrive proves nothing: they may be a backlog, or have
// waited in a socket during a pause. A proof is a saved index with a time at
// which no later batch was saved.
//
// The times are on the scale of Tick's argument, which includes pauses.
type freshness struct {
	// provenTime is 0 until the first proof.
	provenTime time.Duration
	// pending holds the proofs of one epoch whose batches the store still lacks,
	// oldest first. With only one, the measured lag would reach twice the real one.
	pending []freshnessProof
	epoch   uint64
}

type freshnessProof struct {
	index    uint64
	headTime time.Duration
}

// offerFreshnessProof keeps about two proofs for each ReportInterval. A writer
// offers each batch as it seals it: if that is saved, no later epoch had a writer yet.
func (n *Node) offerFreshnessProof(proof freshnessProof) {
	f := &n.freshness
	if f.epoch != n.state.Epoch {
		f.pending, f.epoch = nil, n.state.Epoch
	}
	if count := len(f.pending); proof.headTime > f.provenTime && (count == 0 || proof.headTime >= f.pending[count-1].headTime+ReportInterval/2) {
		f.pending = append(f.pending, proof)
	}
}

func (n *Node) updateFreshness() {
	// The echo dates the writer's report on this voter's clock. The writer may itself lag, or be deposed.
	if writer := n.findWriter(); writer != nil && writer != n.self {
		if report := &writer.report; report.Echo.Incarnation == n.options.Incarnation && report.Watermark.Epoch == n.state.Epoch {
			n.offerFreshnessProof(freshnessProof{index: report.Watermark.Index, headTime: report.Echo.Timestamp - report.Lag})
		}
	}
	f := &n.freshness
	applied, _ := n.log.getPosition(n.apply.index)
	for ; len(f.pending) > 0; f.pending = f.pending[1:] {
		if proof := f.pending[0]; applied.Index >= proof.index && applied.Epoch == f.epoch {
			f.provenTime = max(f.provenTime, proof.headTime)
		} else if n.lastTick-proof.headTime < maxLag {
			break
		}
	}
}

func (n *Node) isFresh() bool {
	return n.freshness.provenTime != 0 && n.lastTick-n.freshness.provenTime < maxLag
}
