package cli

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/continuous"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node"
)

// scratchDirectoryName is the subdirectory of the data directory in which a restore replays the journal.
const scratchDirectoryName = "replay"

// restoreSource is the backup that the command restore reads, and the flags that select a state in it.
type restoreSource struct {
	url                string
	timeText           string
	target             continuous.Target
	usesNewestSnapshot bool
	// objects is nil for a backup file.
	objects objectstore.Store
	// historySummary is set by openBackup. It is empty for a backup file.
	historySummary string
	// stateTime is the writer's clock at the restored state. It is zero for a backup file.
	stateTime time.Time
	// release, unless it is nil, frees what openBackup has acquired.
	release func() error
}

func addRestoreSourceFlags(command *cobra.Command) *restoreSource {
	s, flags := &restoreSource{}, command.Flags()
	flags.Uint64Var(&s.target.Cursor, "to-cursor", 0, "restore the state at this `cursor` (default: the newest)")
	flags.StringVar(&s.timeText, "to-time", "", "restore the state at this `time` of the writer's clock, in RFC 3339")
	flags.BoolVar(&s.usesNewestSnapshot, "skip-older-history", false, "start at the last snapshot before the restored state, which is faster")
	return s
}

func (s *restoreSource) parseArguments(command *cobra.Command, url string) (err error) {
	s.url = url
	hasCursor, hasTime := command.Flags().Changed("to-cursor"), command.Flags().Changed("to-time")
	switch {
	case url == "-":
		return newUsageError("URL is read twice, so it must be a file and not standard input")
	case hasCursor && hasTime:
		return newUsageError("pass only one of --to-cursor and --to-time")
	case hasCursor && s.target.Cursor == 0:
		return newUsageError("--to-cursor is 0, expected at least 1")
	case hasTime:
		// A duration before now would select another state on each voter.
		s.target.Time, err = time.Parse(time.RFC3339, s.timeText)
		if err != nil || s.target.Time.IsZero() {
			return newUsageError("--to-time is %q, expected a time in RFC 3339, such as 2027-01-08T12:03:00Z", s.timeText)
		}
	}
	if !isObjectStoreURL(url) {
		if hasCursor || hasTime {
			return newUsageError("--to-cursor and --to-time need a directory or s3://BUCKET/PREFIX, and %s is neither", url)
		}
		return nil
	}
	objects, err := objectstore.Open(url)
	if err != nil {
		return newUsageError("%w", err)
	}
	s.objects = retryWithWarnings(objects, command)
	return nil
}

// openBackup may write to the data directory of settings, which the caller must have locked.
func (s *restoreSource) openBackup(ctx context.Context, settings *config.Voter) (*backup.Backup, error) {
	if s.objects == nil {
		file, err := os.Open(s.url)
		if err != nil {
			return nil, err
		}
		s.release = file.Close
		opened, err := backup.Open(file)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.url, err)
		}
		return opened, nil
	}
	scratchDirectory := filepath.Join(settings.DataDirectory, scratchDirectoryName)
	s.release = func() error { return os.RemoveAll(scratchDirectory) }
	if err := s.release(); err != nil { // A killed restore leaves it.
		return nil, err
	}
	result, err := continuous.Replay(ctx, continuous.ReplayOptions{
		Objects: s.objects, Target: s.target, ScratchDirectory: scratchDirectory, UsesNewestSnapshot: s.usesNewestSnapshot,
		History: node.NewArchiveOptions(settings.DataDirectory, settings.History),
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.url, err)
	}
	s.stateTime = result.Time
	s.historySummary = fmt.Sprintf("the state is that of %s, with the changes after cursor %d as its history\n", result.Time.UTC().Format(time.RFC3339Nano), result.HistoryCursor)
	if result.MissingIndex != 0 {
		s.historySummary += fmt.Sprintf("the earlier history is omitted, because the backup lacks batch %d: no follower stored it, or its object is lost\n", result.MissingIndex)
	}
	for _, err := range result.SnapshotErrors {
		s.historySummary += fmt.Sprintf("a damaged snapshot was passed over: %v\n", err)
	}
	return result.Backup, nil
}

func (s *restoreSource) closeBackup() error {
	if s.release == nil {
		return nil
	}
	return s.release()
}
