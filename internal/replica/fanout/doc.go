// Package fanout ships saved batches down the relay tree, and holds the rules
// by which that tree forms.
//
// In each region, RelayCount replicas subscribe to a voter. Every other replica
// subscribes to a replica of its own region, which has at most MaxChildren.
// The tree is soft state: an edge exists for as long as an Attach stream does.
//
// Registry, Search and VoterRanking are deterministic and do no I/O.
package fanout

const (
	// RelayCount is the number of copies of the journal that enter a region.
	RelayCount = 2
	// MaxChildren bounds a replica's egress. Four levels hold 170 replicas in a region.
	MaxChildren = 4
)
