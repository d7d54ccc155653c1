package testnode

import (
	"slices"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// HoldsStateUpdate reports whether a change of the cluster state has arrived since the writer was paused.
func (w *Writer) HoldsStateUpdate() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.ContainsFunc(w.held, func(request *peerpb.ForwardRequest) bool {
		return slices.ContainsFunc(request.Writes, func(write *peerpb.ForwardedWrite) bool { return write.GetStateUpdate() != nil })
	})
}
