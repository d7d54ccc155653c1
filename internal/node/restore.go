package node

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/voter"
)

// RestoreVoter is FormatVoter for a new cluster that starts with the records of
// source. The first election picks the greatest startCursor among the voters, and the
// others adopt it. Formatting comes last, so an interrupted restore cannot start a cluster.
func RestoreVoter(settings *config.Voter, source *backup.Backup, startCursor uint64) error {
	if err := settings.Validate(); err != nil {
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
	if err := store.Restore(options, startCursor, source.Cluster, source.ReadRecords); err != nil {
		return errors.Join(err, os.RemoveAll(storeDirectory))
	}
	return voter.Format(vfs.OS{}, settings)
}
