package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
)

// RestoreVoter is FormatVoter for a new cluster that starts with the records of
// source. The first election picks the median startCursor among the voters, and the
// others adopt it. Formatting comes last, so an interrupted restore cannot start a cluster.
// reviewer is zero without TLS.
func RestoreVoter(settings *config.Voter, source *backup.Backup, startCursor uint64, reviewer identity.Client) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	cluster, err := newRestoredCluster(source.Cluster, reviewer)
	if err != nil {
		return err
	}
	lock, err := LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	storeDirectory := filepath.Join(settings.DataDirectory, StoreDirectoryName)
	for _, path := range []string{storeDirectory, filepath.Join(settings.DataDirectory, voter.LogDirectoryName)} {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("data directory %s is not empty: move its content away first", settings.DataDirectory)
		}
	}
	options := store.Options{FS: vfs.OS{}, Directory: storeDirectory, Clock: clock.System{}, TrackRequests: true}
	content := store.Content{Cursor: startCursor, Cluster: cluster, Records: source.ReadRecords, RetainedRequests: source.RetainedRequests}
	if err := store.Restore(options, content); err != nil {
		return errors.Join(err, os.RemoveAll(storeDirectory))
	}
	return voter.Format(vfs.OS{}, settings)
}

// newRestoredCluster closes the two gaps of a backup until an administrator has dealt with them. It lacks later
// revocations, so only reviewer is admitted. It lacks the roster, so nothing is confirmed while an old replica may serve (I13).
func newRestoredCluster(cluster batch.Cluster, reviewer identity.Client) (batch.Cluster, error) {
	if access.IsRevoked(cluster.State.GetRows(clusterstate.Revocations), reviewer) {
		return batch.Cluster{}, fmt.Errorf("the reviewer's certificate, that of %v, is revoked in the backup", reviewer)
	}
	cluster.FormatVersion = batch.LatestFormatVersion
	cluster.State = cluster.State.ApplyChanges(access.NewReview(reviewer), peerpb.NewPlaceholderRow(peerpb.RestorePlaceholderName))
	// No clock tells how long ago the backup was taken (I15).
	downtime := lease.Downtime{Total: lease.GetDowntime(cluster.State).Total, HasGap: true}
	cluster.State = cluster.State.ApplyChanges(downtime.EncodeRow())
	return cluster, nil
}
