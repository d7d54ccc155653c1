package tree

import (
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Host performs a Selector's I/O. No method blocks or runs a callback itself. The
// host runs callbacks later, and never concurrently with another call into the Selector.
type Host interface {
	GetLocalState() LocalState
	// PublishView replaces the previous view. If isUrgent, the children must get a report at once.
	PublishView(view View, isUrgent bool)
	// ProbePeer calls onResult once, after a bounded time.
	ProbePeer(peer *peerpb.Peer, onResult func(*peerpb.NodeStatus, error))
	// AttachToPeer keeps an Attach stream open until it fails or is canceled. A refusal is ErrNoCapacity.
	AttachToPeer(peer *peerpb.Peer, request *peerpb.AttachRequest, onReport func(Report), onFailure func(error)) (cancel func())
	// SubscribeToPeer feeds the store from peer, starting at the store's head.
	SubscribeToPeer(peer *peerpb.Peer, mode Mode, onFailure func(error)) Subscription
	// InstallSnapshot calls onResult once, also if the transfer stalls. All subscriptions have been canceled.
	InstallSnapshot(source *peerpb.NodeStatus, onResult func(error))
}

// Mode is the way in which an upstream delivers batches.
type Mode uint8

const (
	modeNone Mode = iota
	// ModePush streams every batch.
	ModePush
	// ModeAnnounce sends the upstream's head, and batches only while no other upstream delivers them.
	ModeAnnounce
)

// Subscription is one stream of batches.
type Subscription interface {
	// GetReceivedIndex returns the newest batch that has arrived on this stream, first or not, or 0.
	GetReceivedIndex() uint64
	Cancel()
}

// LocalState is what a Selector needs to know about its own node.
type LocalState struct {
	// Now is monotonic time.
	Now time.Duration
	// AppliedIndex is 0 for an empty store.
	AppliedIndex uint64
	// AppliedBytes counts the batches that subscriptions have applied, by their size on the wire.
	AppliedBytes       uint64
	IsComplete, IsLive bool
	// IsBusy is true while batches that have arrived wait for the store.
	IsBusy bool
	// HasInboundLink is true if another node is attached to this one, and so can reach its address.
	HasInboundLink bool
	// ChildCount counts the nodes whose primary parent this is. StagnantChildCount of them report View.HasStagnantBacklog.
	ChildCount, StagnantChildCount int
	// DiskError is nil while the store can write.
	DiskError error
}

// Report is a status from an Attach stream.
type Report struct {
	*peerpb.NodeStatus
	// CreatedAt is a local time at or before the creation of the status.
	CreatedAt time.Duration
}
