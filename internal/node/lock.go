package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// LockDataDirectory creates the directory if needed, and holds it for this
// process until the result is closed or the process ends.
func LockDataDirectory(path string) (io.Closer, error) {
	// CreateDirectory syncs the parent, which for an existing path may be unreadable.
	directory, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		if err = (vfs.OS{}).CreateDirectory(path); err == nil {
			directory, err = os.Open(path)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = errors.New("it is in use by another process")
		}
		return nil, errors.Join(fmt.Errorf("cannot lock data directory %s: %w", path, err), directory.Close())
	}
	return directory, nil
}
