package node

import (
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/dosmark/tidemark/internal/config"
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
	if err := vfs.LockFile(directory); err != nil {
		return nil, errors.Join(fmt.Errorf("cannot lock data directory %s: %w", path, err), directory.Close())
	}
	return directoryLock{directory}, nil
}

type directoryLock struct{ directory *os.File }

func (l directoryLock) Close() error { return vfs.CloseLockedFile(l.directory) }

// resolveDataDirectory makes the path absolute. A relative one keeps leading to a working directory that
// a mount has hidden, and leads elsewhere once the program that embeds a replica changes that directory.
func resolveDataDirectory(settings *config.Common) (err error) {
	settings.DataDirectory, err = vfs.GetAbsolutePath(settings.DataDirectory)
	return err
}

// guardDataDirectory returns environment with an FS that refuses to work in a directory
// which replaces the data directory later. The lock does not cover such a directory.
func (n *Node) guardDataDirectory(environment Environment) Environment {
	guard := vfs.NewDirectoryGuard(environment.applyDefaults().FS, n.settings.DataDirectory)
	environment.FS, n.closers = guard, append(n.closers, guard)
	return environment
}
