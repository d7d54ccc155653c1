package consensus

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
)

// ErrDiverged reports two voters that have saved different batches at one
// index. It takes more lost disks than the fault model allows, or a wrong force-quorum.
var ErrDiverged = errors.New("journals have diverged")

// checkHistory returns an error if report's sender has saved another history than
// the voter that has log and local. mustHalt is true if that is the one to yield.
func checkHistory(log *memoryLog, local, report *Report) (mustHalt bool, err error) {
	saved := report.Watermark
	hasConflict := log.conflictsWithSaved(saved) || log.conflictsWithSaved(report.Base)
	switch {
	case log.isForeign(report.ClusterID) && log.clusterID.IsZero():
		return false, fmt.Errorf("voter %s still has the data of cluster %v, whose backup this voter holds; restore it too", report.Name, report.ClusterID)
	case log.isForeign(report.ClusterID):
		return false, fmt.Errorf("voter %s has cluster ID %v, expected %v", report.Name, report.ClusterID, local.ClusterID)
	case isRestored(local.Last) && isRestored(report.Last) && local.Last.Digest != report.Last.Digest:
		return false, fmt.Errorf("voters %s and %s were restored from different backups", local.Name, report.Name)
	case isOtherRestore(local, report):
		return false, fmt.Errorf("voters %s and %s hold different restores; erase the one with the unwanted state, and restore it with the other's URL and flags", local.Name, report.Name)
	case missesReplacement(local, report):
		return true, fmt.Errorf("%w: this voter saved %v without a voter replacement that %s saved before %v; wipe its data directory",
			ErrDiverged, local.Watermark, report.Name, saved)
	case hasConflict && mustYieldToWriter(local, report):
		return true, fmt.Errorf("%w: this voter saved %v, which is not in the journal of writer %s; wipe this voter's data directory",
			ErrDiverged, local.Watermark, report.Name)
	case hasConflict || missesReplacement(report, local):
		return false, fmt.Errorf("%w: voter %s saved %v, which is not in this voter's journal", ErrDiverged, report.Name, saved)
	default:
		return false, nil
	}
}

// conflictsWithSaved reports whether saved, a position that another voter has saved, is proved not to be in the log's saved history.
func (l *memoryLog) conflictsWithSaved(saved batch.Position) bool {
	switch {
	case saved.Index == 0 || saved.Index > l.watermark.Index:
		return false
	case saved.Index < l.base.Index:
		return saved.Epoch > l.base.Epoch // Epochs never decrease within one history.
	default:
		return !l.containsPosition(saved)
	}
}

// mustYieldToWriter reports whether local has no writer, and report is from one that has saved a batch of its epoch.
// A writer that counts fewer replacements may belong to a second cluster of replaced voters.
func mustYieldToWriter(local, report *Report) bool {
	return local.SeeksWriter && report.Role == RoleWriter && report.Watermark.Epoch == report.Epoch &&
		report.ReplacementCount >= local.ReplacementCount
}

// isRestored reports whether a log that ends at last holds a backup and nothing else.
func isRestored(last batch.Position) bool { return last.Index == 0 && last != batch.Genesis }

// isOtherRestore reports whether two voters began with different restored states, and one has yet to join a cluster.
// It would otherwise give up its state for the other's, which may be that of an abandoned restore.
func isOtherRestore(a, b *Report) bool {
	return a.RestoreID != 0 && b.RestoreID != 0 && a.RestoreID != b.RestoreID && (a.ClusterID.IsZero() || b.ClusterID.IsZero())
}

// isSameBackup reports whether two logs hold the same backup and nothing else. Each restore chooses its own cursor.
func isSameBackup(a, b batch.Position) bool {
	return isRestored(a) && isRestored(b) && a.Digest == b.Digest
}

// missesReplacement reports whether a has saved past b but counts fewer
// replacements, which shows that replaced voters have formed a second cluster.
func missesReplacement(a, b *Report) bool {
	return a.ReplacementCount < b.ReplacementCount && (a.Watermark.Epoch > b.Watermark.Epoch || a.Watermark.Index >= b.Watermark.Index)
}
