package agent

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"

	"github.com/dosmark/tidemark/internal/agent/opa"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// opaCountFileName holds the number of OPAs while the journal lacks it.
const opaCountFileName = "agent-opa-count"

// loadOPACount sets the fields of options for the local count, if settings has a directory.
func loadOPACount(options *opa.Options, settings *Settings, logger *slog.Logger) error {
	directory := cmp.Or(settings.DataDirectory, settings.OutputDirectory)
	if directory == "" {
		return nil
	}
	path, hasFailed := filepath.Join(directory, opaCountFileName), false
	options.SaveLocalCount = func(count int) error {
		err := vfs.ReplaceFile(vfs.OS{}, path, []byte(strconv.Itoa(count)))
		if err != nil && !hasFailed {
			logger.Error("the number of OPAs is not saved, so a new OPA gets no bundle until the agent reaches the writer", "error", err)
		}
		hasFailed = err != nil
		return err
	}
	if options.AllowStale && settings.DataDirectory == "" { // The agent's identity outlasts its output directory, but not its data directory.
		options.IsLocalCountLost = func() bool {
			_, err := os.Stat(path)
			return err != nil
		}
	}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	count, err := strconv.ParseUint(string(content), 10, 31)
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	options.LocalCount = int(count)
	return nil
}
