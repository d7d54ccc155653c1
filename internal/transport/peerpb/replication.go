package peerpb

import (
	"slices"
	"sort"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// NewJournalPosition returns the message for position.
func NewJournalPosition(position batch.Position) *JournalPosition {
	return &JournalPosition{
		Epoch: position.Epoch, Index: position.Index, Cursor: position.Cursor, Digest: position.Digest, Hash: position.Hash[:],
	}
}

// ListVoters returns the voters of membership, which may be nil.
func ListVoters(membership *batch.Membership) []*Peer {
	if membership == nil {
		return nil
	}
	voters := make([]*Peer, len(membership.Voters))
	for index, voter := range membership.Voters {
		voters[index] = &Peer{Name: voter.Name, Region: voter.Region, Address: voter.Address}
	}
	return voters
}

// ContainsAddress reports whether one of peers has address, which is what identifies a node.
func ContainsAddress(peers []*Peer, address string) bool {
	return slices.ContainsFunc(peers, func(peer *Peer) bool { return peer.Address == address })
}

// FilterByRegion returns the peers that are in region.
func FilterByRegion(peers []*Peer, region string) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer *Peer) bool { return peer.Region != region })
}

// ExcludeAddress returns the peers that do not have address.
func ExcludeAddress(peers []*Peer, address string) []*Peer {
	return slices.DeleteFunc(slices.Clone(peers), func(peer *Peer) bool { return peer.Address == address })
}

// HasData reports whether the node holds a batch or a restored backup.
func (m *NodeStatus) HasData() bool {
	return m.GetHead().GetIndex() > 0 || m.GetHead().GetCursor() > batch.Genesis.Cursor
}

// IsLive reports whether the node called itself live.
func (m *NodeStatus) IsLive() bool { return m.StaleReason == "" }

// IsComplete reports whether the node holds the value of every key.
func (m *NodeStatus) IsComplete() bool { return m.HasData() && m.MissingValueCount == 0 }

// GetNeighbors returns every node that the status names.
func (m *NodeStatus) GetNeighbors() []*Peer {
	return slices.Concat(m.GetRelays(), m.GetPath(), m.GetChildren(), m.GetVoters())
}

// OverlapsRanges reports whether one of the ordered ranges has a version from first to last.
func OverlapsRanges(ranges []*VersionRange, first, last uint64) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].Last >= first })
	return index < len(ranges) && ranges[index].First <= last
}
