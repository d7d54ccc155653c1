package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// BuildRefusals returns one refusal for each session with an entry in batches,
// which must be of one epoch and must never have left the writer.
func BuildRefusals(batches []batch.Batch, reason string) []*peerpb.ForwardRefusal {
	var refusals []*peerpb.ForwardRefusal
	bySession := map[uint32]*peerpb.ForwardRefusal{}
	for _, failed := range batches {
		for entry := range failed.GetEntries() {
			if entry.Origin == (batch.Origin{}) {
				continue
			}
			refusal := bySession[peerpb.GetSessionKey(entry.Session)]
			if refusal == nil {
				refusal = &peerpb.ForwardRefusal{Epoch: failed.GetEpoch(), Index: failed.GetIndex(), Session: entry.Session, Reason: reason}
				bySession[peerpb.GetSessionKey(entry.Session)] = refusal
				refusals = append(refusals, refusal)
			}
			refusal.Sequences = append(refusal.Sequences, entry.Sequence)
		}
	}
	return refusals
}
