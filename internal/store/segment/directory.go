// Package segment implements the store's files. Every file is written once,
// with direct I/O, under a temporary name, and is synced before it gets its
// final name. So a file is never torn and never changes: a checksum mismatch
// always means corruption, a failed write can be repeated from memory, and
// directories can share files through hard links.
package segment

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Kind is what a file holds, and the extension of its name.
type Kind string

const (
	// KindLog holds consecutive batches, exactly as they arrived.
	KindLog Kind = "log"
	// KindValues holds values from compaction or from peers, and a footer that names them.
	KindValues Kind = "values"
	// KindCheckpoint holds the chunks of an index checkpoint.
	KindCheckpoint Kind = "checkpoint"
	// KindHistory holds a part of a voter's archive, which has a directory of its own.
	KindHistory Kind = "history"
	// KindMarker has only a footer, which says where an archive starts.
	KindMarker Kind = "marker"

	temporarySuffix = ".tmp"
)

// Name identifies a file. Files of all kinds share one increasing sequence of IDs, from 1.
type Name struct {
	ID   uint32
	Kind Kind
	// Stem, if not empty, replaces the ID. Only the archive has such files.
	Stem string
}

func (n Name) String() string {
	if n.Stem != "" {
		return n.Stem + "." + string(n.Kind)
	}
	return fmt.Sprintf("%010d.%s", n.ID, n.Kind)
}

func parseName(text string) (Name, bool) {
	digits, extension, _ := strings.Cut(text, ".")
	id, err := strconv.ParseUint(digits, 10, 32)
	name := Name{ID: uint32(id), Kind: Kind(extension)}
	if err != nil && digits != "" && (name.Kind == KindHistory || name.Kind == KindMarker) {
		return Name{Kind: name.Kind, Stem: digits}, true
	}
	isKnownKind := name.Kind == KindLog || name.Kind == KindValues || name.Kind == KindCheckpoint || name.Kind == KindHistory
	return name, err == nil && id != 0 && isKnownKind && name.String() == text
}

// Directory is a store's directory. It is safe for concurrent use.
type Directory struct {
	fs           vfs.FS
	path         string
	writtenBytes atomic.Int64
	*deviceQueue

	// prepareMutex guards isDurable and unfinishedPaths.
	prepareMutex    sync.Mutex
	isDurable       bool
	unfinishedPaths []string

	warmer warmer
}

// OpenDirectory creates the directory if needed, removes unfinished files, and returns the names of
// the others in order of ID. If the device fails those changes, the first Create or Sync repeats them.
func OpenDirectory(fs vfs.FS, path string) (*Directory, []Name, error) {
	entries, err := fs.ListDirectory(path)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, nil, err
	}
	directory := &Directory{fs: fs, path: path, deviceQueue: newDeviceQueue()}
	var names []Name
	for _, entry := range entries {
		finalName, isTemporary := strings.CutSuffix(entry, temporarySuffix)
		name, ok := parseName(finalName)
		if ok && !isTemporary {
			names = append(names, name)
		} else if ok {
			directory.unfinishedPaths = append(directory.unfinishedPaths, filepath.Join(path, entry))
		}
	}
	if err := directory.prepareWrites(); err != nil && !vfs.IsDeviceError(err) {
		return nil, nil, err
	}
	return directory, names, nil
}

// prepareWrites makes the directory durable and removes the unfinished files of earlier processes, unless that is done.
func (d *Directory) prepareWrites() error {
	d.prepareMutex.Lock()
	defer d.prepareMutex.Unlock()
	if !d.isDurable {
		if err := d.fs.CreateDirectory(d.path); err != nil {
			return err
		}
		d.isDurable = true
	}
	for ; len(d.unfinishedPaths) > 0; d.unfinishedPaths = d.unfinishedPaths[1:] {
		if err := d.fs.Remove(d.unfinishedPaths[0]); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

// OpenSibling is OpenDirectory for another path on the device of d. The two take turns at bulk requests.
func (d *Directory) OpenSibling(path string) (*Directory, []Name, error) {
	sibling, names, err := OpenDirectory(d.fs, path)
	if err == nil {
		sibling.deviceQueue = d.deviceQueue
	}
	return sibling, names, err
}

// OpenFile opens a finished file for reads through the page cache.
func (d *Directory) OpenFile(name Name) (vfs.File, error) { return d.fs.OpenFile(d.getPath(name), 0) }

func (d *Directory) getPath(name Name) string { return filepath.Join(d.path, name.String()) }

// GetWrittenBytes returns the number of bytes written since OpenDirectory.
func (d *Directory) GetWrittenBytes() int64 { return d.writtenBytes.Load() }

// Remove deletes a file.
func (d *Directory) Remove(name Name) error {
	if err := d.fs.Remove(d.getPath(name)); !errors.Is(err, os.ErrNotExist) { // A lost file must not fail the checkpoint that replaces it.
		return err
	}
	return nil
}

// Rename replaces any file that has newName.
func (d *Directory) Rename(oldName, newName Name) error {
	return d.fs.Rename(d.getPath(oldName), d.getPath(newName))
}

// Sync makes the names of all finished files durable. Unlike the sync of a file,
// it may be repeated after an error: a journaling file system that has lost a
// metadata change shuts down, instead of reporting success later.
func (d *Directory) Sync() error {
	if err := d.prepareWrites(); err != nil {
		return err
	}
	return d.fs.SyncDirectory(d.path)
}
