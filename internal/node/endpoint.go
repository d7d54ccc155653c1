package node

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/datagram"
)

// openEndpoint adds the transport between regions to the node's listener.
func (n *Node) openEndpoint() {
	n.endpoint = datagram.NewEndpoint(n.environment.WrapPacketConn)
	n.closers = append(n.closers, n.endpoint)
	// A port that the kernel has chosen for TCP can be taken for UDP. To the peers that is blocked UDP.
	if err := n.endpoint.Listen(n.listener.Addr()); err != nil {
		n.logger.Warn("cannot listen for UDP, so nodes in other regions will use TCP", "error", err)
	}
	n.listener = transport.NewListener(n.listener, n.endpoint)
}

func (n *Node) listFallbackWarnings() (warnings []string) {
	for _, path := range n.endpoint.ListPaths() {
		if path.IsUDPBlocked {
			warnings = append(warnings, fmt.Sprintf("the path to %s uses TCP, because UDP does not pass", path.Peer))
		} else if path.IsUDPThrottled {
			warnings = append(warnings, fmt.Sprintf("the path to %s uses TCP, because UDP is throttled or lossy", path.Peer))
		}
	}
	return warnings
}
