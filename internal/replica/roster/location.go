package roster

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Location is the key of an entry. At most one process runs at a location, so a
// new entry there proves that the process of the previous one has ended.
type Location string

// AllVoters is the recipient of the reports that the writer requests every heartbeatInterval.
const AllVoters Location = "voters"

// LocationOptions describes a process that holds the lock of its data directory.
type LocationOptions struct {
	HostName, AdvertisedHost string
	FS                       vfs.FS
	// DataDirectory is an absolute path. HasStore is false if no process has created a store in it yet.
	DataDirectory string
	HasStore      bool
	// LogicalPath, if set, replaces DataDirectory in the location. It is never opened.
	LogicalPath string
	// NewDirectoryID is random text.
	NewDirectoryID string
}

// OpenLocation returns the location of the process. Containers can share a host name and a path, so a new data
// directory gets a random ID. One that has a store but no ID is from release 0.2.0, and keeps the location of its entry.
func OpenLocation(options LocationOptions) (Location, error) {
	path := filepath.Join(options.DataDirectory, "directory-id")
	directoryID, err := vfs.ReadFile(options.FS, path)
	switch {
	case errors.Is(err, fs.ErrNotExist) && !options.HasStore:
		directoryID = []byte(options.NewDirectoryID)
		// A node starts on a full disk too. Its next process then has another location, and this one's entry expires.
		_ = vfs.ReplaceFile(options.FS, path, directoryID)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return "", err
	}
	hash := xxh3.HashString128(options.HostName + "\x00" + options.AdvertisedHost + "\x00" + cmp.Or(options.LogicalPath, options.DataDirectory) + string(directoryID)).Bytes()
	return Location(hash[:]), nil
}
