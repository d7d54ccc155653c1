package transport

import (
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/transport/datagram/congestion"
)

// Class is the priority of a connection on a path between regions. It applies to both directions.
type Class = congestion.Class

const (
	// ClassControl is for small, urgent messages, such as reports. It is never delayed by the pacer.
	ClassControl = congestion.Control
	// ClassJournal is for live batches and forwarded writes.
	ClassJournal = congestion.Journal
	// ClassBulk is for snapshots and catch-up. It yields to the other classes.
	ClassBulk = congestion.Bulk
)

// Target is another node, and the class of the traffic that a connection to it carries.
type Target struct {
	Address string
	// Region is empty if it is unknown, which selects TCP.
	Region string
	Class  Class
	// SendsMessages selects a datagram session within a region too.
	SendsMessages bool
}

// ConnectTarget is Connect for a stream between nodes. To another region it uses a datagram session.
func (n Network) ConnectTarget(target Target, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	security := n.newCredentials()
	if n.Endpoint != nil && target.Region != "" && (target.Region != n.Region || target.SendsMessages) {
		security = dialingCredentials{security, n, target}
	}
	return n.Connect(target.Address, append(options, grpc.WithTransportCredentials(bypassCredentials{security}))...)
}
