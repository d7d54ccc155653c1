// Package snapshot moves state to a node that cannot replay the journal (I8).
//
// Only the index needs a consistent cut. It is small, carries the hash of each
// value, and is checked against the state digest; once it is installed and the
// tail flows, the node can serve. A value never changes for its key and
// version, so values come afterwards, from any peers and in any order. That
// one path serves the background copy, a read that cannot wait for it, a node
// that fell behind the trim point, and the repair of a corrupt value.
//
// Schedule and the functions in values.go are deterministic and do no network I/O.
package snapshot
