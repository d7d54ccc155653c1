package testnode

import (
	"slices"
	"testing"

	"github.com/dosmark/tidemark/internal/serving/admission"
)

// WaitUntilQueued returns when a request waits in the pool with poolName.
func (n *Instance) WaitUntilQueued(t testing.TB, poolName string) {
	WaitUntil(t, "a request waits for "+poolName, func() bool {
		return slices.ContainsFunc(n.Admission.GetReports(), func(pool admission.Report) bool { return pool.Name == poolName && pool.WaiterCount > 0 })
	})
}

// WaitUntilReleased returns when no client holds anything but a connection.
func (n *Instance) WaitUntilReleased(t testing.TB) {
	WaitUntil(t, "every resource is released", func() bool {
		usedCount := n.Admission.Transit.GetSize() - n.Admission.GRPCConnections.GetUsedCount()
		for _, pool := range n.Admission.GetReports() {
			usedCount += pool.UsedCount
		}
		return usedCount == 0
	})
}
