package faultfs

import (
	"io/fs"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Memory is a disk in memory with separate page cache and device images. All
// its random choices come from its seed. To model a process crash, stop using
// the open files: the page cache outlives them.
type Memory struct {
	*FS
	disk *memoryDisk
}

// NewMemory returns an empty disk.
func NewMemory(seed uint64) *Memory {
	disk := &memoryDisk{
		directories:  map[string]bool{".": true, "/": true},
		names:        map[string]*inode{},
		durableNames: map[string]*inode{},
	}
	return &Memory{FS: newFS(disk, seed), disk: disk}
}

// Clone returns a backup: an independent disk on which all that m now shows is durable.
func (m *Memory) Clone(seed uint64) *Memory {
	m.disk.mutex.RLock()
	defer m.disk.mutex.RUnlock()
	clone := NewMemory(seed)
	maps.Copy(clone.disk.directories, m.disk.directories)
	for path, node := range m.disk.names {
		clone.disk.names[path] = newInode(slices.Clone(node.cache))
	}
	maps.Copy(clone.disk.durableNames, clone.disk.names)
	return clone
}

// EvictCache drops the clean pages, which exposes what failed syncs left on the device.
func (m *Memory) EvictCache() {
	m.disk.mutex.Lock()
	defer m.disk.mutex.Unlock()
	for _, node := range m.disk.names {
		node.readDeviceSectors(node.cache, 0)
	}
}

// ListFiles returns the paths of all files, sorted.
func (m *Memory) ListFiles() []string {
	m.disk.mutex.RLock()
	defer m.disk.mutex.RUnlock()
	return slices.Sorted(maps.Keys(m.disk.names))
}

// nameChange is an atomic create, rename or removal. An empty path is unused.
type nameChange struct {
	removedPath string
	addedPath   string
	node        *inode
}

func (c nameChange) applyTo(names map[string]*inode) {
	if names[c.removedPath] == c.node {
		delete(names, c.removedPath)
	}
	if c.addedPath != "" {
		names[c.addedPath] = c.node
	}
}

func (c nameChange) getDirectory() string {
	if c.addedPath != "" {
		return filepath.Dir(c.addedPath)
	}
	return filepath.Dir(c.removedPath)
}

type memoryDisk struct {
	// mutex guards the inodes too.
	mutex       sync.RWMutex
	directories map[string]bool
	// names equals durableNames with unsyncedChanges applied in order.
	names           map[string]*inode
	durableNames    map[string]*inode
	unsyncedChanges []nameChange
}

func (d *memoryDisk) changeName(change nameChange) {
	change.applyTo(d.names)
	d.unsyncedChanges = append(d.unsyncedChanges, change)
}

func (d *memoryDisk) OpenFile(path string, mode vfs.Mode) (vfs.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	path = filepath.Clean(path)
	node, creates := d.names[path], mode&vfs.ModeCreate != 0
	switch {
	case node == nil && (!creates || !d.directories[filepath.Dir(path)]):
		return nil, newPathError("open", path, fs.ErrNotExist)
	case node == nil:
		node = newInode(nil)
		d.changeName(nameChange{addedPath: path, node: node})
	case creates:
		node.resizeCache(0)
	}
	return &memoryFile{mutex: &d.mutex, node: node, path: path, mode: mode}, nil
}

func (d *memoryDisk) Rename(oldPath, newPath string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	oldPath, newPath = filepath.Clean(oldPath), filepath.Clean(newPath)
	node := d.names[oldPath]
	if node == nil || !d.directories[filepath.Dir(newPath)] {
		return newPathError(OperationRename, oldPath, fs.ErrNotExist)
	}
	d.changeName(nameChange{removedPath: oldPath, addedPath: newPath, node: node})
	return nil
}

func (d *memoryDisk) Remove(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	path = filepath.Clean(path)
	if d.names[path] == nil {
		return newPathError(OperationRemove, path, fs.ErrNotExist)
	}
	d.changeName(nameChange{removedPath: path, node: d.names[path]})
	return nil
}

func (d *memoryDisk) CreateDirectory(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for path = filepath.Clean(path); !d.directories[path]; path = filepath.Dir(path) {
		d.directories[path] = true
	}
	return nil
}

func (d *memoryDisk) ListDirectory(path string) ([]string, error) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	if path = filepath.Clean(path); !d.directories[path] {
		return nil, newPathError("list directory", path, fs.ErrNotExist)
	}
	var names []string
	for _, entry := range slices.AppendSeq(slices.Collect(maps.Keys(d.names)), maps.Keys(d.directories)) {
		if entry != path && filepath.Dir(entry) == path {
			names = append(names, filepath.Base(entry))
		}
	}
	slices.Sort(names)
	return names, nil
}

func (d *memoryDisk) SyncDirectory(path string) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if path = filepath.Clean(path); !d.directories[path] {
		return newPathError(OperationSyncDirectory, path, fs.ErrNotExist)
	}
	d.unsyncedChanges = slices.DeleteFunc(d.unsyncedChanges, func(change nameChange) bool {
		if change.getDirectory() != path {
			return false
		}
		change.applyTo(d.durableNames)
		return true
	})
	return nil
}

func (d *memoryDisk) cutPower(outcome Outcome, random *rand.Rand) error {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, change := range d.unsyncedChanges {
		if outcome.drawSurvival(random) {
			change.applyTo(d.durableNames)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(d.durableNames)) {
		node := d.durableNames[path]
		node.writeBack(outcome, random)
		d.durableNames[path] = newInode(slices.Clone(node.device))
	}
	d.names, d.unsyncedChanges = maps.Clone(d.durableNames), nil
	return nil
}

// drawSurvival decides whether one sector, size or name reaches the device.
func (o Outcome) drawSurvival(random *rand.Rand) bool {
	return o == OutcomePersist || o == OutcomeTear && random.IntN(2) == 0
}
