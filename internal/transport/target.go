package transport

import "google.golang.org/grpc"

// Class is the priority of a connection on a path between regions. It applies to both directions.
type Class uint8

const (
	// ClassControl is for small, urgent messages, such as reports.
	ClassControl Class = iota
	// ClassJournal is for live batches and forwarded writes.
	ClassJournal
	// ClassBulk is for snapshots and catch-up. It yields to the other classes.
	ClassBulk
)

// Target is another node, and the class of the traffic that a connection to it carries.
type Target struct {
	Address string
	// Region is empty if it is unknown, which selects TCP.
	Region string
	Class  Class
}

// ConnectTarget is Connect for a stream between nodes. One connection fills the path to any region.
func (n Network) ConnectTarget(target Target, options ...grpc.DialOption) (*grpc.ClientConn, error) {
	return n.Connect(target.Address, options...)
}
