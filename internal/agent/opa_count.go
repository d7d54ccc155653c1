package agent

import (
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

// loadOPACount sets LocalCount and SaveLocalCount of options, unless directory is "".
func loadOPACount(options *opa.Options, directory string, logger *slog.Logger) error {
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
