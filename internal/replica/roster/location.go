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
	// DirectoryStamp is vfs.ReadStamp of DataDirectory, or empty if it is unknown.
	DirectoryStamp string
	// NewDirectoryID is random text.
	NewDirectoryID string
}

// OpenLocation returns the location of the process. Containers can share a host name and a path, so a new data
// directory gets a random ID. One that has a store but no ID is from release 0.2.0, and keeps the location of its entry.
// A copy of a directory gets a new ID too, because the process of the original may still run.
func OpenLocation(options LocationOptions) (Location, error) {
	path, stampPath := filepath.Join(options.DataDirectory, "directory-id"), filepath.Join(options.DataDirectory, "directory-stamp")
	directoryID, idErr := vfs.ReadFile(options.FS, path)
	if idErr != nil && !errors.Is(idErr, fs.ErrNotExist) {
		return "", idErr
	}
	hasStamp, isStampCurrent := false, true
	if options.DirectoryStamp != "" {
		stamp, err := vfs.ReadFile(options.FS, stampPath)
		hasStamp, isStampCurrent = !errors.Is(err, fs.ErrNotExist), string(stamp) == options.DirectoryStamp
	}
	// A node starts on a full disk too. Its next process then has another location, and this one's entry expires.
	var writeErr error
	if idErr != nil && !options.HasStore || hasStamp && !isStampCurrent {
		directoryID = []byte(options.NewDirectoryID)
		writeErr = vfs.ReplaceFile(options.FS, path, directoryID)
	}
	if writeErr == nil && !isStampCurrent {
		_ = vfs.ReplaceFile(options.FS, stampPath, []byte(options.DirectoryStamp))
	}
	hash := xxh3.HashString128(options.HostName + "\x00" + options.AdvertisedHost + "\x00" + cmp.Or(options.LogicalPath, options.DataDirectory) + string(directoryID)).Bytes()
	return Location(hash[:]), nil
}
