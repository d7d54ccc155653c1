package roster

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// confirmedIndexFile exists only on a member that serves stale. It holds the least index
// from which the next process may answer before it has registered, and the complement of that index.
// A disk that was wiped, or whose store has lost data, therefore serves nothing below what it confirmed.
// The file's own birth time follows if the file system has one, because a copy of the file may hold an outdated index.
type confirmedIndexFile struct {
	fs        vfs.FS
	directory string
}

func (f confirmedIndexFile) getPath() string { return filepath.Join(f.directory, "confirmed-index") }

// readIndex returns 0 if the file is absent, damaged or a copy.
func (f confirmedIndexFile) readIndex() uint64 {
	data, err := vfs.ReadFile(f.fs, f.getPath())
	if err != nil {
		return 0
	}
	return f.decodeIndex(data)
}

func (f confirmedIndexFile) decodeIndex(data []byte) uint64 {
	if len(data) != 16 && len(data) != 24 || binary.LittleEndian.Uint64(data) != ^binary.LittleEndian.Uint64(data[8:]) {
		return 0
	}
	if len(data) == 24 && int64(binary.LittleEndian.Uint64(data[16:])) != f.fs.ReadBirthTime(f.getPath()) {
		return 0
	}
	return binary.LittleEndian.Uint64(data)
}

// isInvalid reports whether the file exists without an index that counts, as in a copy of the data directory.
func (f confirmedIndexFile) isInvalid() bool {
	data, err := vfs.ReadFile(f.fs, f.getPath())
	return err == nil && f.decodeIndex(data) == 0
}

func (f confirmedIndexFile) writeIndex(index uint64) error {
	return vfs.ReplaceFileWith(f.fs, f.getPath(), func(temporaryPath string) []byte {
		data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, index), ^index)
		if birthTime := f.fs.ReadBirthTime(temporaryPath); birthTime != 0 {
			data = binary.LittleEndian.AppendUint64(data, uint64(birthTime))
		}
		return data
	})
}

func (f confirmedIndexFile) removeFile() error {
	if _, err := vfs.ReadFile(f.fs, f.getPath()); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	// Emptying it first keeps it void even if a crash undoes the removal.
	if err := vfs.ReplaceFile(f.fs, f.getPath(), nil); err != nil {
		return err
	}
	return f.fs.Remove(f.getPath())
}

// forceRemoveFile is removeFile that also works on a full disk, which cannot replace the file but can unlink it.
func (f confirmedIndexFile) forceRemoveFile() error {
	err := f.removeFile()
	if err != nil && f.fs.Remove(f.getPath()) == nil {
		return f.fs.SyncDirectory(f.directory)
	}
	if err == nil {
		_, err = f.fs.ListDirectory(f.directory) // The file only seems absent while its volume is unmounted.
	}
	return err
}
