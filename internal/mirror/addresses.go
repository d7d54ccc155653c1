package mirror

import (
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// maxDiscoveredAttempts is the number of discovered nodes that one round tries.
	maxDiscoveredAttempts = 3
	// The mean pause after an attempt doubles between these bounds, because in an outage or an overload every mirror of every node searches.
	minAttemptDelay, maxAttemptDelay = 100 * time.Millisecond, 8 * time.Second
	// maxRoundDelay bounds the mean pause after a round of a mirror that has no stream at all.
	maxRoundDelay = time.Second
)

// address is one of the configured endpoints, or a node that one of them has named.
type address struct {
	hostPort     string
	isDiscovered bool
}

// addressBook chooses the address of each new stream. A round tries a few discovered nodes and every endpoint.
type addressBook struct {
	random                *rand.Rand
	endpoints, discovered []string
	// discoveredClusterID is the cluster of the node that has named discovered, or empty if that is unknown.
	discoveredClusterID string
	// reachesDiscovered is true once a discovered node has responded. Behind a load balancer none may be reachable.
	reachesDiscovered bool
	// round holds the remaining addresses of the current round.
	round        []address
	attemptDelay time.Duration
}

// takeAddress returns the next address. The node at avoided comes last in a new round.
func (b *addressBook) takeAddress(avoided string) address {
	if len(b.round) == 0 {
		b.startRound(avoided)
	}
	next := b.round[0]
	b.round = b.round[1:]
	return next
}

func (b *addressBook) startRound(avoided string) {
	var endpoints, discovered []address
	for _, endpoint := range b.endpoints {
		endpoints = append(endpoints, address{hostPort: endpoint})
	}
	for _, index := range b.random.Perm(len(b.discovered)) {
		if len(discovered) < maxDiscoveredAttempts && b.discovered[index] != avoided {
			discovered = append(discovered, address{b.discovered[index], true})
		}
	}
	if index := slices.Index(endpoints, address{hostPort: avoided}); index >= 0 {
		endpoints = append(slices.Delete(endpoints, index, index+1), address{hostPort: avoided})
	}
	b.round = slices.Concat(endpoints, discovered)
	if b.reachesDiscovered {
		b.round = slices.Concat(discovered, endpoints)
	}
	if avoided != "" && !slices.Contains(b.endpoints, avoided) {
		b.round = append(b.round, address{avoided, true})
	}
}

// chooseSpreadTarget returns a random discovered node, and false if that is the one at current.
func (b *addressBook) chooseSpreadTarget(current string) (_ address, isOther bool) {
	if len(b.discovered) == 0 {
		return address{}, false
	}
	target := b.discovered[b.random.IntN(len(b.discovered))]
	b.reachesDiscovered = b.reachesDiscovered || target == current
	return address{target, true}, target != current
}

// drawAttemptDelay returns the pause after the start of an attempt.
func (b *addressBook) drawAttemptDelay() time.Duration {
	b.attemptDelay = min(max(2*b.attemptDelay, minAttemptDelay), maxAttemptDelay)
	return addJitter(b.random, b.attemptDelay)
}

// drawFailureDelay returns the longest pause after a failure that has left no stream.
func (b *addressBook) drawFailureDelay() time.Duration {
	if len(b.round) > 0 {
		return addJitter(b.random, minAttemptDelay)
	}
	return addJitter(b.random, maxRoundDelay)
}

// endSearch makes the next address begin a first round.
func (b *addressBook) endSearch() { b.round, b.attemptDelay = nil, 0 }

func addJitter(random *rand.Rand, mean time.Duration) time.Duration {
	return mean/2 + drawDuration(random, mean)
}

func drawDuration(random *rand.Rand, limit time.Duration) time.Duration {
	return time.Duration(random.Int64N(int64(limit)))
}
