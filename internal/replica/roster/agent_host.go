package roster

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// GetEntry returns the fields of the process's entry that never change. The caller must not modify them.
func (a *Agent) GetEntry() *peerpb.RosterEntry { return a.options.Entry.RosterEntry }

// GetOwner returns the peerpb.FormatOwner of the node's current certificate.
func (a *Agent) GetOwner() string { return a.options.GetOwner() }

// SubmitAgentRows returns once an update of clusterstate.Agents has a result. After a failure, the caller plans it again.
func (a *Agent) SubmitAgentRows(ctx context.Context, update *peerpb.StateUpdate) {
	err := a.submitRequest(ctx, Request{StateUpdate: update})
	if err != nil {
		a.options.Logger.Debug("an update of the agents failed and will be planned again", "error", err)
	}
}

// ReportHostPosition is Aggregator.SetHostPosition. It sends the report that is then due.
func (a *Agent) ReportHostPosition(position *peerpb.HostPosition) {
	a.updateAggregator(func(now time.Duration) { a.aggregator.SetHostPosition(position, now) })
}

// ListAgents describes the agents at the node's head. Only a voter gets the reports of all hosts.
func (a *Agent) ListAgents() (agents *peerpb.FleetAgents) {
	a.usePositions(func(time.Duration) { agents = a.positions.ListAgents() })
	return agents
}
