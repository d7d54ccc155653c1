package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// convertOldFormat raises a journal of format version 1 or 2 to the oldest version in which nodes run.
// It precedes every entry of the epoch, so a node that has passed a barrier has applied it.
func (s *Sequencer) convertOldFormat() {
	cluster := s.builder.GetCluster()
	s.builder.Upgrade(batch.MinRunningFormatVersion)
	if cluster.FormatVersion == batch.FormatVersion1 {
		s.builder.ChangeState(requests.NewUnretainedExpiryRow(cluster.Uptime))
	}
}

// orderUpgrade raises the cluster's format version, as admin upgrade requests.
func (s *Sequencer) orderUpgrade(formatVersion uint32) {
	s.builder.Upgrade(formatVersion)
}
