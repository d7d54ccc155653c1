package roster

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// keepLessorRows submits the updates of Lessor until ctx ends.
func (a *Agent) keepLessorRows(ctx context.Context) {
	for a.lessorChanged.Wait(ctx) {
		err := a.submitLessorUpdate(ctx)
		if err != nil {
			a.options.Logger.Debug("an update of the lessors failed and will be repeated", "error", err)
		}
		clock.Sleep(ctx, retryInterval)
	}
}

func (a *Agent) submitLessorUpdate(ctx context.Context) error {
	update := a.Lessor.NewUpdate(a.options.Store.GetHead())
	if update == nil {
		return nil
	}
	return a.submitRequest(ctx, Request{StateUpdate: update})
}

// ReportLessorPosition is Aggregator.SetLessorPosition. It sends the report that is then due.
func (a *Agent) ReportLessorPosition(position *peerpb.LessorPosition) {
	a.updateAggregator(func(now time.Duration) { a.aggregator.SetLessorPosition(position, now) })
}

// ListRegionAddresses returns the addresses of the replicas in the node's region, or of its voters if it has none. The node itself is left out if
// excludesSelf is set. It takes time linear in the roster.
func (a *Agent) ListRegionAddresses(excludesSelf bool) []string {
	own := a.options.Entry
	var replicas, voters []string
	a.usePositions(func(time.Duration) {
		for _, m := range a.positions.members {
			switch {
			case m.Region != own.Region || m.Address == "" || m.EvictionId != 0 || excludesSelf && m.Address == own.Address:
			case m.IsVoter:
				voters = append(voters, m.Address)
			default:
				replicas = append(replicas, m.Address)
			}
		}
	})
	if len(replicas) == 0 {
		return voters
	}
	return replicas
}
