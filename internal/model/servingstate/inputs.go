package servingstate

import (
	"math"
	"time"
)

const (
	// NoSafeTime is a safe time whose age exceeds every bound, without overflow.
	NoSafeTime time.Duration = math.MinInt64 / 2
	// EvictionTimeout is the age of its safe time from which a node that is marked for eviction is stale.
	// It exceeds the bound of I9, so a node that registers again in time stays live.
	EvictionTimeout = 3 * time.Second
)

// Liveness says whether a node is applying saved batches, close to the head of the journal.
type Liveness struct {
	Live bool
	// Reason says why the node is stale. It is empty if Live.
	Reason string
	// StaleCount counts transitions from live to stale, and LastStaleReason is
	// the reason of the latest. A subscriber that sees the count change has
	// missed a stale period, however short, and must still report it.
	StaleCount      uint64
	LastStaleReason string
	// LastLiveTime is the time of the last batch before the latest of those transitions,
	// or of the last proof of being current if that had expired, or of the start of a fault if that is earlier.
	LastLiveTime time.Duration
}

// Registration is what one version of the cluster state says about a node.
type Registration struct {
	// IsListed is true if a row accounts for the node's reads, and WasListed if one has since the process started.
	IsListed, WasListed bool
	// IsMarkedForEviction is true if an eviction of the node has begun or ended.
	IsMarkedForEviction bool
	// StalenessBound applies to all keys, or is 0.
	StalenessBound time.Duration
	// PrefixBounds may repeat a prefix.
	PrefixBounds []PrefixBound
}

// PrefixBound is the staleness bound of the keys with Prefix.
type PrefixBound struct {
	Prefix         []byte
	StalenessBound time.Duration
}

// GetShortestBound returns the least staleness bound of any key, or 0.
func (r *Registration) GetShortestBound() time.Duration {
	shortest := r.StalenessBound
	for _, prefix := range r.PrefixBounds {
		if shortest == 0 || prefix.StalenessBound < shortest {
			shortest = prefix.StalenessBound
		}
	}
	return shortest
}

// Clock tells the elapsed time, including that of a suspended machine.
type Clock interface {
	GetElapsed() time.Duration
}

// LivenessSource returns the same pointer for as long as the liveness is unchanged, and takes no lock then.
type LivenessSource interface {
	GetState() *Liveness
}

// Member is a node's view of the roster.
type Member interface {
	// GetRegistration describes the store's head. It returns the same pointer while that description is unchanged, and takes no lock then.
	GetRegistration() *Registration
	// GetSafeTime never decreases. It may take a lock.
	GetSafeTime() time.Duration
}

// Sources holds the inputs that a Machine reads on each call. A notification would
// not do: a read could see a batch or a pause before the Machine had been told of it.
type Sources struct {
	Clock    Clock
	Liveness LivenessSource
	// Member is nil on a node that belongs to no fleet.
	Member Member
	// CheckCertificate returns an error while the node's own certificate is revoked. It may be nil.
	CheckCertificate func() error
}

// standaloneMember is always listed, and has no bounds.
type standaloneMember struct{}

var standaloneRegistration = &Registration{IsListed: true, WasListed: true}

func (standaloneMember) GetRegistration() *Registration { return standaloneRegistration }
func (standaloneMember) GetSafeTime() time.Duration     { return NoSafeTime }
