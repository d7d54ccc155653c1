package fanout

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// ErrNoFreeSlot reports that a node takes no further child.
var ErrNoFreeSlot = errors.New("no free slot in the relay tree")

// Registry lists the nodes that are attached to this one: a replica's children,
// or for a voter the relays of all regions. The zero value is ready to use.
type Registry struct {
	mutex sync.Mutex
	peers []*peerpb.Peer
}

// AddPeer registers peer unless limit other nodes of its region are registered;
// 0 means no limit. It replaces an entry with the same address, which belongs
// to an earlier process or stream.
func (r *Registry) AddPeer(peer *peerpb.Peer, limit int) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	others := peerpb.ExcludeAddress(r.peers, peer.Address)
	if count := len(peerpb.FilterByRegion(others, peer.Region)); limit > 0 && count >= limit {
		return fmt.Errorf("%w: %d nodes of region %s are attached", ErrNoFreeSlot, count, peer.Region)
	}
	r.peers = append(others, peer) //nolint:gocritic // GetPeers has shared the previous slice.
	return nil
}

// RemovePeer removes the entry that AddPeer made for the same pointer, if it still exists.
func (r *Registry) RemovePeer(peer *peerpb.Peer) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.peers = slices.DeleteFunc(slices.Clone(r.peers), func(other *peerpb.Peer) bool { return other == peer })
}

// GetPeers returns the registered nodes. The caller must not modify the result.
func (r *Registry) GetPeers() []*peerpb.Peer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.peers
}

// IsExcessRelay reports whether the relay at address should step down. A region
// can have too many after a partition, in which different voters granted the
// slots. All of them see the same addresses, so exactly RelayCount remain.
func IsExcessRelay(relays []*peerpb.Peer, address string) bool {
	rank := 0
	for _, relay := range relays {
		if relay.Address < address {
			rank++
		}
	}
	return rank >= RelayCount
}
