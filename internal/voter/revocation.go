package voter

import (
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
)

// IsKnownUnrevoked reports whether this voter is connected to a quorum, none of whose logs has a revocation of caller.
// It needs no writer. It is false while another log is ahead, so the caller must ask the voter that has that log.
func (v *Voter) IsKnownUnrevoked(caller identity.Client) bool {
	var unapplied []batch.Batch
	var isComplete bool
	v.lock.Run(func() { unapplied, isComplete = v.core.machine.ListUnappliedBatches(caller.Name) })
	if !isComplete {
		return false
	}
	head := v.options.Store.GetHead()
	state := head.State
	for _, b := range unapplied {
		if b.GetIndex() > head.Index {
			state = state.ApplyChanges(b.GetStateChanges()...)
		}
	}
	return new(access.PolicyCache).GetPolicy(state, nil).CheckRevocation(caller) == nil
}
