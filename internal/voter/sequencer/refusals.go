package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// BuildRefusals returns one refusal for each session with an entry in batches,
// which must be of one epoch and must never have left the writer.
func BuildRefusals(batches []batch.Batch, reason string) []*peerpb.ForwardRefusal {
	var refusals []*peerpb.ForwardRefusal
	bySession := map[uint64]*peerpb.ForwardRefusal{}
	for _, failed := range batches {
		for entry := range failed.GetEntries() {
			if entry.Origin == (batch.Origin{}) {
				continue
			}
			refusal := bySession[entry.Session]
			if refusal == nil {
				refusal = &peerpb.ForwardRefusal{Epoch: failed.GetEpoch(), Session: entry.Session, Reason: reason}
				bySession[entry.Session] = refusal
				refusals = append(refusals, refusal)
			}
			refusal.Sequences = append(refusal.Sequences, entry.Sequence)
		}
	}
	return refusals
}
