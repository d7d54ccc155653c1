package consensus

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// A writer can fail before a report has carried its first proof. So the batch that resumes the TTL clock
// echoes the voters' reports itself, which dates it for each of them, by whichever route it arrives (I15).

// ListEchoes identifies the latest report of each voter, including this one.
func (m *StateMachine) ListEchoes() (echoes []lease.Echo) {
	for _, p := range m.peers.all {
		if p.report.Timestamp != 0 && m.peers.isMember(p) {
			echoes = append(echoes, lease.Echo{Incarnation: p.report.Incarnation, Timestamp: p.report.Timestamp})
		}
	}
	return echoes
}

// FindEchoTime returns a time on the scale of Tick, at or after which a writer resumed the TTL clock of state at uptime.
func (m *StateMachine) FindEchoTime(state *clusterstate.State) (sendTime, uptime time.Duration, found bool) {
	timestamp, uptime, isEchoed := lease.FindEcho(state, m.state.Incarnation)
	sendTime, isOwn := m.reporter.getSendTime(Echo{Incarnation: m.state.Incarnation, Timestamp: timestamp})
	return sendTime, uptime, isEchoed && isOwn
}
