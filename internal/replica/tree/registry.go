package tree

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxBackupChildren bounds the announcements that a node sends. The usual number is MaxChildren.
	maxBackupChildren = MaxChildren * MaxChildren
	// maxRelayCount counts unusable relays too. It protects the voters from a region whose replicas cannot reach each other.
	maxRelayCount = 8
	// maxReachableRelayCount replaces it for a replica that accepts connections, so that unreachable relays cannot lock it out.
	maxReachableRelayCount = maxRelayCount + RelayCount
)

// ErrNoCapacity reports that a node takes no further child.
var ErrNoCapacity = errors.New("no capacity for another child")

// Registry lists the nodes that are attached to this one. It is safe for concurrent use.
type Registry struct {
	// IsVoter makes the children the relays of all regions.
	IsVoter bool

	mutex sync.Mutex
	// The slices are shared with callers, and so are never modified.
	children, backupChildren []*peerpb.Peer
	// stagnantChildren holds those whose latest request had HasStagnantBacklog.
	stagnantChildren map[*peerpb.Peer]bool
}

// AddChild registers request.Peer, or returns ErrNoCapacity. It replaces
// an entry with the same address, which belongs to an earlier process or stream.
func (r *Registry) AddChild(request *peerpb.AttachRequest) error {
	return r.addChildWithin(request, maxRelayCount)
}

// AddProbedChild is AddChild, and admits a relay beyond maxRelayCount if isReachable, which may block, returns true.
func (r *Registry) AddProbedChild(request *peerpb.AttachRequest, isReachable func() bool) error {
	err := r.AddChild(request)
	if err == nil || request.IsBackup {
		return err
	}
	children, _ := r.GetChildren()
	if !r.hasCapacity(peerpb.FilterByRegion(children, request.Peer.Region), request, maxReachableRelayCount) || !isReachable() {
		return err
	}
	return r.addChildWithin(request, maxReachableRelayCount)
}

func (r *Registry) addChildWithin(request *peerpb.AttachRequest, relayCapacity int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	peer, list := request.Peer, r.getList(request)
	others := peerpb.ExcludeAddress(*list, peer.Address)
	if regional := peerpb.FilterByRegion(others, peer.Region); !r.hasCapacity(regional, request, relayCapacity) {
		return fmt.Errorf("%w: %d nodes of region %s are attached, such as %s", ErrNoCapacity, len(regional), peer.Region, regional[0].Address)
	}
	others = append(others, peer)
	*list = others
	return nil
}

func (r *Registry) hasCapacity(regional []*peerpb.Peer, request *peerpb.AttachRequest, relayCapacity int) bool {
	switch {
	case request.IsBackup:
		return len(regional) < maxBackupChildren
	case !r.IsVoter:
		return len(regional) < MaxChildren
	case request.RelayLimit == 0: // Another voter has admitted the relay.
		return true
	}
	usable := slices.DeleteFunc(slices.Clone(regional), func(relay *peerpb.Peer) bool { return slices.Contains(request.UnusableRelays, relay.Address) })
	return len(usable) < int(request.RelayLimit) && len(regional) < relayCapacity
}

// RemoveChild removes the entry that AddChild made for the same request, if it still exists.
func (r *Registry) RemoveChild(request *peerpb.AttachRequest) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	list := r.getList(request)
	*list = slices.DeleteFunc(slices.Clone(*list), func(other *peerpb.Peer) bool { return other == request.Peer })
	delete(r.stagnantChildren, request.Peer)
}

// ObserveBacklog records HasStagnantBacklog of a later request, on the stream that began with first.
func (r *Registry) ObserveBacklog(first *peerpb.AttachRequest, isStagnant bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !isStagnant || !slices.Contains(r.children, first.Peer) {
		delete(r.stagnantChildren, first.Peer)
		return
	}
	if r.stagnantChildren == nil {
		r.stagnantChildren = map[*peerpb.Peer]bool{}
	}
	r.stagnantChildren[first.Peer] = true
}

func (r *Registry) getList(request *peerpb.AttachRequest) *[]*peerpb.Peer {
	if request.IsBackup {
		return &r.backupChildren
	}
	return &r.children
}

// GetChildren returns the nodes whose primary parent this is, and the number of the others.
func (r *Registry) GetChildren() (children []*peerpb.Peer, backupChildCount int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.children, len(r.backupChildren)
}

// HasChildren returns LocalState.HasInboundLink.
func (r *Registry) HasChildren() bool {
	children, backupChildCount := r.GetChildren()
	return len(children)+backupChildCount > 0
}

// FillLocalState sets the fields of state that derive from the registry.
func (r *Registry) FillLocalState(state *LocalState) {
	state.HasInboundLink = r.HasChildren()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state.ChildCount, state.StagnantChildCount = len(r.children), len(r.stagnantChildren)
}

// FillStatus sets the fields of a status that derive from the registry.
func (r *Registry) FillStatus(status *peerpb.NodeStatus) {
	children, backupChildCount := r.GetChildren()
	status.Children, status.BackupChildCount = children, new(uint32(backupChildCount))
}
