package node

import (
	"context"

	"github.com/dosmark/tidemark/internal/node/diagnosis"
)

func (n *Node) runDiagnoser(ctx context.Context) {
	n.monitor.Diagnoser.Run(ctx, n.getDiagnosedState, n.monitor.RecordSchedulingDelay)
}

func (n *Node) getDiagnosedState() diagnosis.NodeState {
	head := n.store.GetHead()
	state := diagnosis.NodeState{Epoch: head.Epoch, Upstream: n.replica.GetUpstreamDiagnosis(), LossRates: map[string]float64{}}
	if head.Membership == nil {
		return state
	}
	state.Writer = head.Membership.GetWriter().Name
	if state.IsWriter = n.voter != nil && state.Writer == n.identity.Name; state.IsWriter {
		state.MissingVoters, state.Flow = n.voter.ListMissingVoters(), n.voter.GetFlowStatus()
	}
	for _, path := range n.endpoint.ListPaths() {
		for _, voter := range head.Membership.Voters {
			if voter.Address == path.Peer {
				state.LossRates[voter.Name] = path.LossRate
			}
		}
	}
	return state
}
