package voter

import "slices"

// maxQuorumBacklogSize is the backlog at which the writer takes no more writes. They then wait at
// their senders, where they can still be prioritized or refused, and not in the journal.
const maxQuorumBacklogSize = 256 << 10

// getQuorumBacklogSize returns the bytes of batches that wait to be sent to the slowest
// follower that a quorum of voterCount needs. Followers that the core has skipped do not count.
func (s *linkSet) getQuorumBacklogSize(voterCount int) int64 {
	sizes := make([]int64, 1, 8) // The writer has no backlog.
	for _, l := range s.links {
		if l.lastQueued == s.lastQueued {
			sizes = append(sizes, l.queuedSize.Load())
		}
	}
	slices.Sort(sizes)
	return sizes[min(voterCount/2, len(sizes)-1)]
}

// isBacklogged reports whether the writer is ahead of the quorum's paths. It requires the Voter's lock.
func (v *Voter) isBacklogged() bool {
	return v.core.IsWriter() && v.links.getQuorumBacklogSize(len(v.options.Config.Voters)) >= maxQuorumBacklogSize
}
