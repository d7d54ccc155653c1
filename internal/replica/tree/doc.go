// Package tree decides where a replica gets the journal from.
//
// In each region RelayCount replicas, the relays, subscribe to voters and to each
// other. Every other replica subscribes to a parent in its region, and has a backup
// parent outside that parent's subtree. When any one node fails, only its children
// lose their stream, and the backup parent of each of them is unaffected (I11).
//
// The tree is soft state: an edge exists for as long as an Attach stream does.
//
// The package is deterministic and does no I/O. A Selector acts through a Host,
// which is the replica's process or a simulator. See journal/relay-tree.md.
package tree

import "time"

const (
	// RelayCount is the number of working relays that a region aims for.
	RelayCount = 2
	// MaxChildren bounds a replica's egress. Four levels hold 128 replicas in a region.
	MaxChildren = 4
	// MaxRelayChildren leaves one of a relay's streams to the other relay. A relay accepts MaxChildren, and the excess moves away.
	MaxRelayChildren = MaxChildren - (RelayCount - 1)

	// TickInterval is how often a Host calls Selector.Tick.
	TickInterval = 100 * time.Millisecond
	// ReportInterval is the longest that an Attach request waits for its answer.
	ReportInterval = 200 * time.Millisecond
	// ChildTimeout ends the Attach stream of a child that is paused or cut off.
	ChildTimeout = 1500 * time.Millisecond
)
