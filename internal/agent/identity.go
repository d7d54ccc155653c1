package agent

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const identityFileName = "agent-id"

// loadDirectoryID returns a number that is the same after a restart, and differs between agents that run at once.
// lock is nil without a data directory.
func loadDirectoryID(settings *Settings) (_ uint64, lock *os.File, _ error) {
	hostName, err := os.Hostname()
	if err != nil {
		return 0, nil, err
	}
	if settings.DataDirectory == "" { // No other agent of the host can have these.
		return hashStrings(hostName, settings.Listen, settings.HTTPListen, settings.OutputDirectory), nil, nil
	}
	if err := os.MkdirAll(settings.DataDirectory, 0o700); err != nil {
		return 0, nil, err
	}
	if lock, err = os.OpenFile(filepath.Join(settings.DataDirectory, identityFileName+".lock"), os.O_CREATE|os.O_RDWR, 0o600); err != nil {
		return 0, nil, err
	}
	identity, err := loadIdentity(settings.DataDirectory, lock)
	if err != nil {
		return 0, nil, errors.Join(fmt.Errorf("data directory %s: %w", settings.DataDirectory, err), lock.Close())
	}
	return hashStrings(hostName, settings.DataDirectory, identity), lock, nil // A copy of the directory is another agent.
}

func loadIdentity(directory string, lock *os.File) (string, error) {
	if err := vfs.LockFile(lock); err != nil {
		return "", err
	}
	path := filepath.Join(directory, identityFileName)
	identity, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		identity = []byte(rand.Text() + "\n")
		err = vfs.ReplaceFile(vfs.OS{}, path, identity)
	}
	return string(identity), err
}

func hashStrings(values ...string) uint64 { return xxh3.HashString(fmt.Sprintf("%q", values)) }
