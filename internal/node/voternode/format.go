package voternode

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter"
)

// FormatVoter prepares the data directory of a voter of a new cluster.
func FormatVoter(settings *config.Voter) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	lock, err := node.LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return err
	}
	return errors.Join(voter.Format(vfs.OS{}, settings), lock.Close())
}

// RestoreVoter is FormatVoter for a new cluster that starts with the result of loadContent, which may fill the archive. The first election picks the median
// cursor among the voters, and the others adopt it. Formatting comes last, so an interrupted restore cannot start a cluster.
func RestoreVoter(settings *config.Voter, loadContent func() (store.Content, error)) error {
	if err := settings.Validate(); err != nil {
		return err
	}
	lock, err := node.LockDataDirectory(settings.DataDirectory)
	if err != nil {
		return err
	}
	defer lock.Close()
	storeDirectory := filepath.Join(settings.DataDirectory, node.StoreDirectoryName)
	archiveDirectory := filepath.Join(settings.DataDirectory, node.ArchiveDirectoryName)
	for _, path := range []string{storeDirectory, archiveDirectory, filepath.Join(settings.DataDirectory, config.LogDirectoryName)} {
		if _, err := os.Lstat(path); !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("data directory %s is not empty: move its content away first", settings.DataDirectory)
		}
	}
	content, err := loadContent()
	if err != nil {
		return errors.Join(err, os.RemoveAll(archiveDirectory))
	}
	// No clock tells how long ago the backup was taken (I15).
	cluster := &content.Cluster
	downtime := lease.GetDowntime(cluster.State)
	downtime.Epoch, downtime.HasGap = 0, true
	cluster.State = cluster.State.ApplyChanges(downtime.EncodeRow())
	content.CompressesValues = !settings.DisableCompression
	options := store.Options{FS: vfs.OS{}, Directory: storeDirectory, Clock: clock.System{}, TrackRequests: true}
	if err := store.Restore(options, content); err != nil {
		return errors.Join(err, os.RemoveAll(storeDirectory), os.RemoveAll(archiveDirectory))
	}
	return voter.Format(vfs.OS{}, settings)
}
