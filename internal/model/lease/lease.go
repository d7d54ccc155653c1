// Package lease defines what ends the life of a key.
//
// A granted lease is a row of the cluster state, which its owner can renew and revoke. It must
// never end early, so its deadline is a value of ReadLeaseClock, which never runs faster than real time.
//
// A TTL deadline, which a put with a TTL gets, has no row: the key's lease ID encodes it. It must
// never end late, so its deadline is a value of the TTL clock, which never runs slower than real time.
package lease

import (
	"encoding/binary"
	"iter"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// Milliseconds is a TTL or the value of a clock. Their sum could overflow a time.Duration.
type Milliseconds int64

const (
	// Second is the unit of etcd's TTLs.
	Second Milliseconds = 1000
	// MaxTTL is etcd's limit.
	MaxTTL = 9_000_000_000 * Second
	// Capacity bounds the weights of the granted leases, whose rows must fit in batch.MaxClusterStateSize. An owner may hold as much as is free.
	Capacity = 250_000
	// nameSizePerWeight exceeds the usual name of an owner.
	nameSizePerWeight = 512
)

// GetWeight returns the part of Capacity that l takes. Its row holds the name of its owner.
func (l Lease) GetWeight() int { return 1 + len(l.Owner.Name)/nameSizePerWeight }

// RoundDown returns the whole milliseconds in uptime.
func RoundDown(uptime time.Duration) Milliseconds { return Milliseconds(uptime.Milliseconds()) }

// RoundUp returns the least Milliseconds that cover duration.
func RoundUp(duration time.Duration) Milliseconds {
	whole := RoundDown(duration)
	if duration%time.Millisecond > 0 {
		return whole + 1
	}
	return whole
}

// ComputeDeadline returns an uptime that is at least ttl after uptime.
func ComputeDeadline(uptime time.Duration, ttl Milliseconds) Milliseconds {
	return RoundDown(uptime) + 1 + ttl
}

// Lease is a granted lease.
type Lease struct {
	ID  int64
	TTL Milliseconds
	// MaxDeadline is at least the deadline that any grant or renewal has promised.
	// It is 0 once the lease has ended, while its last keys are being deleted.
	MaxDeadline Milliseconds
	// Owner has only a role and a name. It is zero without TLS.
	Owner identity.Client
}

// IsActive reports whether the lease can be renewed and given to keys. The zero Lease is not active.
func (l Lease) IsActive() bool { return l.MaxDeadline != 0 }

// EncodeRow returns the change that stores l.
func (l Lease) EncodeRow() clusterstate.Change {
	value := binary.AppendUvarint(binary.AppendUvarint(nil, uint64(l.TTL)), uint64(l.MaxDeadline))
	change := NewRemoval(l.ID)
	change.Value = string(wire.AppendSized(wire.AppendSized(value, l.Owner.Role), l.Owner.Name))
	return change
}

// NewRemoval returns the change that removes the row of id.
func NewRemoval(id int64) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Leases, Key: encodeID(id)}
}

// IsEnd reports whether change ends a lease or removes its row.
func IsEnd(change clusterstate.Change) bool {
	return change.Table == clusterstate.Leases && !decodeRow(0, change.Value).IsActive()
}

func encodeID(id int64) string { return string(binary.BigEndian.AppendUint64(nil, uint64(id))) }

func decodeRow(id int64, value string) Lease {
	decoder := wire.NewDecoder([]byte(value), 0)
	return Lease{
		ID: id, TTL: Milliseconds(decoder.ReadUvarint()), MaxDeadline: Milliseconds(decoder.ReadUvarint()),
		Owner: identity.Client{Role: string(decoder.ReadSized()), Name: string(decoder.ReadSized())},
	}
}

// FindGranted returns the lease that has a row with id.
func FindGranted(state *clusterstate.State, id int64) (granted Lease, exists bool) {
	value := state.GetRows(clusterstate.Leases).GetValue(encodeID(id))
	if value == "" {
		return Lease{}, false
	}
	return decodeRow(id, value), true
}

// ListGranted iterates over the leases that have a row.
func ListGranted(state *clusterstate.State) iter.Seq[Lease] {
	return func(yield func(Lease) bool) {
		for key, value := range state.GetRows(clusterstate.Leases).ListFrom("") {
			var id [8]byte
			copy(id[:], key)
			if !yield(decodeRow(int64(binary.BigEndian.Uint64(id[:])), value)) {
				return
			}
		}
	}
}
