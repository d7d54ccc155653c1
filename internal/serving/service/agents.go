package service

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/agenthost"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// agentUpdateInterval lets the registrations of a burst share an update.
const agentUpdateInterval = 20 * time.Millisecond

// newAgentHost returns a host whose registrations never complete if the node belongs to no fleet.
func (s *Service) newAgentHost() *agenthost.Host {
	options := agenthost.Options{
		Entry: &peerpb.RosterEntry{MemberId: 1}, GetOwner: func() string { return "" },
		Clock: s.options.Clock, NotifyAdvance: s.mirrorsChanged.Notify, NotifyUpdate: s.agentRowsChanged.Notify,
	}
	if s.options.Roster != nil {
		options.Entry, options.GetOwner = s.options.Roster.GetEntry(), s.options.Roster.GetOwner
	}
	return agenthost.NewHost(options)
}

// keepAgentRows submits the updates of the agents' host until ctx ends.
func (s *Service) keepAgentRows(ctx context.Context) {
	for s.options.Roster != nil && s.agentRowsChanged.Wait(ctx) {
		update := s.agents.NewUpdate(s.options.Store.GetHead())
		if update != nil {
			s.options.Roster.SubmitAgentRows(ctx, update)
			s.agentRowsChanged.Notify()
			clock.Sleep(ctx, agentUpdateInterval)
		}
	}
}
