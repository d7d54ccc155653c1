package faultfs

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// NewOS wraps the real file system. The files are the page cache image; the
// device image is kept as an undo log of the unsynced writes, which costs no
// I/O for a log's writes. Removals, truncations and renames that replace a file
// are durable at once, and buffered bytes outlive a failed sync until CutPower.
func NewOS(seed uint64) *FS { return newFS(&osDisk{files: map[string]*fileHistory{}}, seed) }

type osDisk struct {
	vfs.OS
	// powerMutex is held shared by every change, and exclusively from a power loss on.
	powerMutex sync.RWMutex
	// filesMutex guards files and each one's isNameSynced.
	filesMutex sync.Mutex
	// files has every file that this process opened for writing, by path.
	files map[string]*fileHistory
}

func (d *osDisk) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	path = filepath.Clean(path)
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	_, statErr := os.Stat(path)
	inner, err := d.OS.OpenFile(path, mode)
	if err != nil {
		return nil, err
	}
	size, err := inner.GetSize()
	if err != nil {
		return nil, errors.Join(err, inner.Close())
	}
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	history := d.files[path]
	if history == nil || mode&vfs.ModeCreate != 0 {
		isNameSynced := statErr == nil && (history == nil || history.isNameSynced)
		history = &fileHistory{isNameSynced: isNameSynced, size: size, syncedSize: size}
		if mode&(vfs.ModeWrite|vfs.ModeCreate) != 0 {
			d.files[path] = history
		}
	}
	return &osFile{File: inner, disk: d, history: history, isDirect: mode&vfs.ModeDirect != 0}, nil
}

func (d *osDisk) Rename(oldPath, newPath string) error {
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	_, statErr := os.Stat(newPath)
	if err := d.OS.Rename(oldPath, newPath); err != nil {
		return err
	}
	d.filesMutex.Lock()
	defer d.filesMutex.Unlock()
	history := d.files[oldPath]
	delete(d.files, oldPath)
	delete(d.files, newPath)
	if history != nil {
		history.isNameSynced = history.isNameSynced || statErr == nil
		d.files[newPath] = history
	}
	return nil
}

func (d *osDisk) Remove(path string) error {
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.filesMutex.Lock()
	delete(d.files, filepath.Clean(path))
	d.filesMutex.Unlock()
	return d.OS.Remove(path)
}

// SyncDirectory marks the names first: a power loss waits for the sync to end.
func (d *osDisk) SyncDirectory(path string) error {
	d.powerMutex.RLock()
	defer d.powerMutex.RUnlock()
	d.filesMutex.Lock()
	for filePath, history := range d.files {
		history.isNameSynced = history.isNameSynced || filepath.Dir(filePath) == filepath.Clean(path)
	}
	d.filesMutex.Unlock()
	return d.OS.SyncDirectory(path)
}

func (d *osDisk) cutPower(outcome Outcome, random *rand.Rand) (err error) {
	d.powerMutex.Lock()
	for path, history := range d.files {
		if !history.isNameSynced && !outcome.drawSurvival(random) {
			err = errors.Join(err, d.OS.Remove(path))
		} else {
			err = errors.Join(err, d.dropUnsynced(path, history, outcome, random))
		}
	}
	return err
}

func (d *osDisk) dropUnsynced(path string, history *fileHistory, outcome Outcome, random *rand.Rand) error {
	file, err := d.OS.OpenFile(path, vfs.ModeWrite)
	if err != nil {
		return err
	}
	return errors.Join(history.undoWrites(file, outcome, random), file.Close())
}

// undoRecord restores a range of synced bytes: to oldData, and to zeroes past its end.
type undoRecord struct {
	offset, end int64
	oldData     []byte
}

// fileHistory is the difference between a file and its device image.
type fileHistory struct {
	isNameSynced bool

	mutex            sync.Mutex
	size, syncedSize int64
	// lastWrite has no oldData.
	lastWrite undoRecord
	undoLog   []undoRecord
}

// recordWrite prepares to undo a write. A direct write that does not overlap
// the previous one is taken to reuse dead space, and is undone to zeroes:
// reading the old bytes would double the cost of every append to a log.
func (h *fileHistory) recordWrite(file *osFile, offset, end int64) error {
	record := undoRecord{offset: offset, end: min(end, h.syncedSize)}
	reusesSpace := file.isDirect && (offset >= h.lastWrite.end || end <= h.lastWrite.offset)
	if oldSize := record.end - offset; oldSize > 0 && !reusesSpace {
		record.oldData = vfs.AllocateAligned(int(vfs.AlignUp(oldSize)))
		if count, err := file.ReadAt(record.oldData, offset); int64(count) < oldSize {
			return err
		}
		record.oldData = record.oldData[:oldSize]
	}
	if last := len(h.undoLog) - 1; last >= 0 && record.oldData == nil && h.undoLog[last].end == offset {
		h.undoLog[last].end = max(offset, record.end)
	} else if record.end > offset {
		h.undoLog = append(h.undoLog, record)
	}
	h.size, h.lastWrite = max(h.size, end), undoRecord{offset: offset, end: end}
	return nil
}

// undoWrites keeps the part of each unsynced range that outcome spares.
func (h *fileHistory) undoWrites(file vfs.File, outcome Outcome, random *rand.Rand) error {
	drawKeptEnd := func(start, end int64) int64 {
		switch outcome {
		case OutcomePersist:
			return end
		case OutcomeTear:
			return start + random.Int64N(end-start+1)/vfs.BlockSize*vfs.BlockSize
		}
		return start
	}
	for _, record := range slices.Backward(h.undoLog) {
		oldData := vfs.AllocateAligned(int(record.end - record.offset))
		copy(oldData, record.oldData)
		keptEnd := drawKeptEnd(record.offset, record.end)
		if _, err := file.WriteAt(oldData[keptEnd-record.offset:], keptEnd); err != nil {
			return err
		}
	}
	h.size = drawKeptEnd(h.syncedSize, h.size)
	h.syncedSize, h.undoLog = h.size, nil
	return file.Truncate(h.size)
}

type osFile struct {
	vfs.File
	disk     *osDisk
	history  *fileHistory
	isDirect bool
}

func (f *osFile) changeContent(change func(history *fileHistory) error) error {
	f.disk.powerMutex.RLock()
	defer f.disk.powerMutex.RUnlock()
	f.history.mutex.Lock()
	defer f.history.mutex.Unlock()
	return change(f.history)
}

func (f *osFile) WriteAt(data []byte, offset int64) (count int, err error) {
	err = f.changeContent(func(history *fileHistory) (err error) {
		if err = history.recordWrite(f, offset, offset+int64(len(data))); err == nil {
			count, err = f.File.WriteAt(data, offset)
		}
		return err
	})
	return count, err
}

func (f *osFile) Truncate(size int64) error {
	return f.changeContent(func(history *fileHistory) error {
		history.size, history.syncedSize = size, min(history.syncedSize, size)
		return f.File.Truncate(size)
	})
}

// Sync clears the history first, so that later writes need not wait: a power loss waits for the sync to end.
func (f *osFile) Sync() error {
	f.disk.powerMutex.RLock()
	defer f.disk.powerMutex.RUnlock()
	f.history.mutex.Lock()
	f.history.syncedSize, f.history.undoLog = f.history.size, f.history.undoLog[:0]
	f.history.mutex.Unlock()
	return f.File.Sync()
}

func (f *osFile) failSync(outcome Outcome, random *rand.Rand) error {
	if outcome == OutcomePersist {
		return f.Sync()
	}
	if outcome == OutcomeVolatile || !f.isDirect {
		return nil
	}
	return f.changeContent(func(history *fileHistory) error { return history.undoWrites(f.File, outcome, random) })
}
