package archive

import (
	"cmp"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/store"
)

// GetRestoreGap returns the cursors between a restored history and the start of the cluster, or the zero Span.
// They have no change in this cluster, although the source may have assigned some of them.
func GetRestoreGap(head *store.Head) Span {
	gap := lineage.GetGap(head.State)
	if gap.SourceCursor == 0 {
		return Span{}
	}
	return Span{gap.SourceCursor, cmp.Or(gap.StartCursor, head.Cursor)}
}

// getOriginID returns the cluster that has written the changes of file, if that belongs to the history of head.
func getOriginID(file *summary, head *store.Head) batch.ClusterID {
	if file.LastCursor <= GetRestoreGap(head).AfterCursor {
		return lineage.GetSourceID(head.State)
	}
	return head.ClusterID
}

// hasDiscardedChanges reports whether file comes from a restore of a later state than the one that head continues.
func hasDiscardedChanges(file *summary, head *store.Head) bool {
	sourceID := lineage.GetSourceID(head.State)
	return !sourceID.IsZero() && file.clusterID == sourceID && file.LastCursor > GetRestoreGap(head).AfterCursor
}

// SkipRestoreGap returns an empty page if q is about to pass all of GetRestoreGap.
// A query with a bound within the gap names a change that the restore has lost, so it must fail as trimmed.
func (q *Query) SkipRestoreGap(head *store.Head) (_ Page, isSkipped bool) {
	gap := GetRestoreGap(head)
	start, end := NewPositionAfter(gap.AfterCursor), NewPositionAfter(gap.LastCursor)
	isCovered := comparePositions(q.Start, start) <= 0 && comparePositions(q.End, end) >= 0
	if !isCovered || !gap.containsCursor(q.GetNextCursor()) || head.GetPurgeCursor() > gap.AfterCursor {
		return Page{}, false
	}
	if q.IsDescending {
		return Page{Next: start}, true
	}
	return Page{Next: end}, true
}
