package agent

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"strings"

	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	identityFileName = "agent-id"
	lastUseFileName  = "agent-last-use"
	bootIDPath       = "/proc/sys/kernel/random/boot_id"
)

// directoryUse describes the latest start with a data directory.
type directoryUse struct {
	DirectoryID    uint64
	HostName, Path string
	// Stamp differs in every copy of the directory, and after each boot. It is "" if it is unknown.
	Stamp string
}

// loadDirectoryID returns a number that is the same after a restart, and differs between agents that run at once.
// lock is nil without a data directory.
func loadDirectoryID(settings *Settings, logger *slog.Logger) (_ uint64, lock *os.File, _ error) {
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
	directoryID, err := resolveDirectoryID(settings.DataDirectory, hostName, lock, logger)
	if err != nil {
		return 0, nil, errors.Join(fmt.Errorf("data directory %s: %w", settings.DataDirectory, err), lock.Close())
	}
	return directoryID, lock, nil
}

// resolveDirectoryID keeps the ID under another host name or path only if the directory is proven not to be a copy, as in a recreated container.
// A copy must be another agent, or it could confirm for the consumers of the original.
func resolveDirectoryID(directory, hostName string, lock *os.File, logger *slog.Logger) (uint64, error) {
	identity, err := loadIdentity(directory, lock)
	if err != nil {
		return 0, err
	}
	use, lastUsePath := directoryUse{hashStrings(hostName, directory, identity), hostName, directory, readStamp(lock)}, filepath.Join(directory, lastUseFileName)
	var lastUse directoryUse
	content, err := os.ReadFile(lastUsePath)
	if err == nil {
		err = json.Unmarshal(content, &lastUse)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
	case err != nil:
		return 0, fmt.Errorf("read %s: %w", lastUseFileName, err)
	case use.Stamp != "" && use.Stamp == lastUse.Stamp || hostName == lastUse.HostName && directory == lastUse.Path:
		use.DirectoryID = lastUse.DirectoryID
	default:
		logger.Warn("the data directory may be a copy, so this is a new agent; if the former one is gone with its consumers, run `tidemark fleet remove`",
			"former_host_name", lastUse.HostName, "former_path", lastUse.Path)
	}
	if use == lastUse {
		return use.DirectoryID, nil
	}
	if content, err = json.Marshal(use); err != nil {
		return 0, err
	}
	return use.DirectoryID, vfs.ReplaceFile(vfs.OS{}, lastUsePath, content)
}

// readStamp identifies the file lock. A copy of it has another inode or birth time, and a clone of the disk another boot.
func readStamp(lock *os.File) string {
	var status unix.Statx_t
	bootID, err := os.ReadFile(bootIDPath)
	if err != nil || unix.Statx(int(lock.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME|unix.STATX_CTIME, &status) != nil {
		return ""
	}
	if status.Mask&unix.STATX_BTIME == 0 { // The file is never written, so only chown and the like advance its change time.
		status.Btime = status.Ctime
	}
	return fmt.Sprint(strings.TrimSpace(string(bootID)), " ", status.Dev_major, status.Dev_minor, status.Ino, status.Btime.Sec, status.Btime.Nsec)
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
