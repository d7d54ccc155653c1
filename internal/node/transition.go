package node

import "github.com/dosmark/tidemark/internal/replica/roster"

func (n *Node) newRosterAgent(entry roster.Entry) (*roster.Agent, error) {
	return n.buildRosterAgent(entry), nil
}
func (n *Node) forbidStaleStart()     {}
func (n *Node) persistOwnRevocation() {}
