package backup

import (
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// earliestRestoreTime precedes every backup. It detects a clock that was never set.
var earliestRestoreTime = time.Date(2025, time.January, 1, 0, 0, 0, 0, time.UTC)

// maxStartCursor leaves room for cursors that JSON numbers represent exactly.
const maxStartCursor = 1 << 52

// ChooseStartCursor returns the cursor at which a cluster restored from b starts: now in
// microseconds or, only if that is behind the backup, requestedCursor, which is otherwise 0.
//
// It must exceed every cursor of every earlier history, so that no version is
// assigned twice, and an old cursor reads as trimmed even through an API that
// carries no cluster ID. A backup cannot know how often it has been restored,
// but no history assigns a million cursors a second, so the time is ahead of them all.
func (b *Backup) ChooseStartCursor(requestedCursor uint64, now time.Time) (uint64, error) {
	clockCursor, backupCursor, clockTime := uint64(now.UnixMicro()), b.Header.GetCursor(), now.UTC().Format(time.RFC3339)
	isClockBehind := now.Before(earliestRestoreTime) || clockCursor <= backupCursor
	switch {
	case !isClockBehind && requestedCursor != 0:
		return 0, fmt.Errorf("--start-cursor replaces only a clock that is behind the backup, and this machine's reads %s: omit the flag", clockTime)
	case !isClockBehind && clockCursor > maxStartCursor:
		return 0, fmt.Errorf("this machine's clock reads %s, which gives a cursor above the limit of %d: set the clock", clockTime, maxStartCursor)
	case !isClockBehind:
		return clockCursor, nil
	case requestedCursor == 0:
		return 0, fmt.Errorf("this machine's clock reads %s, which gives no usable cursor above the backup's %d: set the clock, or pass --start-cursor", clockTime, backupCursor)
	case requestedCursor <= backupCursor || requestedCursor > maxStartCursor:
		return 0, fmt.Errorf("--start-cursor is %d, expected more than the backup's cursor %d and at most %d", requestedCursor, backupCursor, maxStartCursor)
	}
	return requestedCursor, nil
}

// NewRestoredCluster closes the two gaps of a backup until an administrator has dealt with them. It lacks later
// revocations, so only reviewer is admitted. It lacks the roster, so nothing is confirmed while an old replica may serve (I13).
// reviewer is zero without TLS.
func (b *Backup) NewRestoredCluster(reviewer identity.Client, isDrill bool) (batch.Cluster, error) {
	cluster := b.Cluster
	if access.IsRevoked(cluster.State.GetRows(clusterstate.Revocations), reviewer) {
		return batch.Cluster{}, fmt.Errorf("the reviewer's certificate, that of %v, is revoked in the backup", reviewer)
	}
	cluster.FormatVersion = batch.LatestFormatVersion
	cluster.State = removeMembers(cluster.State).ApplyChanges(access.NewReview(reviewer), peerpb.NewPlaceholderRow(peerpb.RestorePlaceholderName))
	cluster.State = lineage.ApplyRestore(b.Header.GetClusterId(), cluster.State, isDrill)
	return cluster, nil
}

// removeMembers is for a state that comes from the journal. A restored cluster has other nodes.
func removeMembers(state *clusterstate.State) *clusterstate.State {
	rows := slices.DeleteFunc(slices.Collect(state.ListChanges()), func(row clusterstate.Change) bool { return row.Table.HoldsMembers() })
	return new(clusterstate.State).ApplyChanges(rows...)
}
