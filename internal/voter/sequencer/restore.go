package sequencer

import "github.com/dosmark/tidemark/internal/model/lineage"

// recordStartCursor completes the row of a restore with history. It precedes every entry of the cluster.
func (s *Sequencer) recordStartCursor() {
	if gap := lineage.GetGap(s.builder.GetCluster().State); gap.SourceCursor != 0 && gap.StartCursor == 0 {
		gap.StartCursor = s.builder.GetCursor()
		s.builder.ChangeState(gap.EncodeRow())
	}
}
