package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

const (
	currentName = "current"
	// treesName holds everything else that the agent writes.
	treesName      = ".trees"
	nextLinkPath   = treesName + "/next"
	treePathFormat = treesName + "/%d-%8s-%s"
	// treeCount trees take turns as the current one. Each stays unchanged for retentionPeriod after its turn, for the readers that are in it.
	treeCount       = 4
	retentionPeriod = 250 * time.Millisecond
	maxNameSize     = 255
	syncWorkerCount = 16
	// The mode of the output directory decides who reads the files.
	outputDirectoryMode, directoryMode, fileMode = 0o750, 0o755, 0o644
)

// errInvalidKey marks an error that only a write to the cluster can end.
var errInvalidKey = errors.New("the keys form no tree of files")

// tree is a directory with one file for each record. The trees share their files through hard links.
type tree struct {
	path       string
	records    recordset.Set
	retireTime time.Time
}

// directory makes the symbolic link "current" name a complete tree. It updates
// an earlier tree by the keys that have changed since, and then switches the link.
type directory struct {
	root *os.Root
	lock *os.File
	// trees is in the order of their turns, and the last is current. It is empty before the first switch, and after a failed one.
	trees []tree
	// currentPath, clusterID and cursor describe the target of the link, which an earlier process may have made.
	currentPath, clusterID string
	cursor                 uint64
}

func openDirectory(directoryPath string) (*directory, error) {
	if err := os.MkdirAll(directoryPath, outputDirectoryMode); err != nil {
		return nil, err
	}
	root, err := os.OpenRoot(directoryPath)
	if err != nil {
		return nil, err
	}
	d := &directory{root: root}
	if err := d.loadState(); err != nil {
		return nil, errors.Join(fmt.Errorf("output directory %s: %w", directoryPath, err), d.lock.Close(), root.Close())
	}
	return d, nil
}

func (d *directory) loadState() (err error) {
	if d.lock, err = d.root.Open("."); err != nil {
		return err
	}
	if err := vfs.LockFile(d.lock); err != nil {
		return err
	}
	d.currentPath, err = d.root.Readlink(currentName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if _, scanErr := fmt.Sscanf(d.currentPath, treePathFormat, &d.cursor, new(string), &d.clusterID); err != nil || scanErr != nil {
		return fmt.Errorf("%q exists, and is not a link that an agent has made", currentName)
	}
	return nil
}

func (d *directory) close() error { return errors.Join(vfs.CloseLockedFile(d.lock), d.root.Close()) }

// getSwitchTime returns the earliest time for switchTree.
func (d *directory) getSwitchTime() time.Time {
	if len(d.trees) < treeCount {
		return time.Time{}
	}
	return d.trees[0].retireTime.Add(retentionPeriod)
}

// switchTree returns once the link durably names the records of snapshot.
func (d *directory) switchTree(snapshot *delivery.Snapshot) error {
	if snapshot.Position.ClusterID != d.clusterID {
		d.trees = nil // Equal versions imply equal values only within one cluster.
	}
	var current tree
	if len(d.trees) > 0 {
		current = d.trees[len(d.trees)-1]
	}
	if err := delivery.CheckChanges(&snapshot.Records, &current.records, checkKey); err != nil {
		return fmt.Errorf("%w: %w", errInvalidKey, err)
	}
	err := d.publishTree(snapshot, current)
	if err != nil {
		d.trees = nil
	}
	return err
}

func isAnyKey(string) bool { return true }

func checkKey(records *recordset.Set, record *recordset.Record) error {
	key := record.Key
	for name := range strings.SplitSeq(key, "/") {
		if len(name) > maxNameSize || strings.ContainsRune(name, 0) {
			return fmt.Errorf("key %.200q has a NUL byte, or more than %d bytes between its slashes", key, maxNameSize)
		}
	}
	return delivery.CheckTreeKey(records, key, isAnyKey)
}

func (d *directory) publishTree(snapshot *delivery.Snapshot, current tree) error {
	position := snapshot.Position
	next := tree{path: fmt.Sprintf(treePathFormat, position.Cursor, rand.Text()[:8], position.ClusterID), records: snapshot.Records}
	previous, err := d.takeTree(next.path)
	if err != nil {
		return err
	}
	changedPaths, err := d.updateTree(next, previous, current)
	if err != nil {
		return err
	}
	if err := d.syncPaths(append(changedPaths, treesName)); err != nil {
		return err
	}
	if err := d.root.Symlink(next.path, nextLinkPath); err != nil {
		return err
	}
	if err := d.root.Rename(nextLinkPath, currentName); err != nil {
		return err
	}
	if len(d.trees) > 0 {
		d.trees[len(d.trees)-1].retireTime = time.Now()
	}
	d.trees, d.currentPath, d.clusterID, d.cursor = append(d.trees, next), next.path, position.ClusterID, position.Cursor
	return d.lock.Sync()
}

// takeTree moves the oldest tree to treePath, or creates an empty one there, and returns its records.
// The new name keeps a late reader of the old one from seeing a mixture.
func (d *directory) takeTree(treePath string) (recordset.Set, error) {
	if len(d.trees) == treeCount {
		oldest := d.trees[0]
		d.trees = slices.Delete(d.trees, 0, 1)
		return oldest.records, d.root.Rename(oldest.path, treePath)
	}
	if err := d.root.MkdirAll(treesName, directoryMode); err != nil {
		return recordset.Set{}, err
	}
	return recordset.Set{}, errors.Join(d.removeUnknownTrees(), d.root.Mkdir(treePath, directoryMode))
}

// removeUnknownTrees removes what an earlier process or a failed switch has left.
func (d *directory) removeUnknownTrees() error {
	entries, err := fs.ReadDir(d.root.FS(), treesName)
	for _, entry := range entries {
		entryPath := path.Join(treesName, entry.Name())
		if entryPath != d.currentPath && !slices.ContainsFunc(d.trees, func(t tree) bool { return t.path == entryPath }) {
			err = errors.Join(err, d.root.RemoveAll(entryPath))
		}
	}
	return err
}

// updateTree changes the files of next, which has the records previous, and returns the paths to sync.
// It never writes to an existing file, which a reader may have open.
func (d *directory) updateTree(next tree, previous recordset.Set, current tree) (changedPaths []string, err error) {
	needsSync := map[string]bool{next.path: true}
	var added []*recordset.Record
	for key, record := range next.records.ListChanges(&previous) {
		if record != nil {
			added = append(added, record)
		}
		if previous.GetRecord(key) == nil {
			continue
		}
		removed := key
		for parent := path.Dir(key); parent != "." && delivery.FindLeaf(&next.records, parent, isAnyKey) == ""; parent = path.Dir(parent) {
			removed = parent
		}
		if err := d.root.RemoveAll(path.Join(next.path, removed)); err != nil {
			return nil, err
		}
		needsSync[path.Join(next.path, path.Dir(removed))] = true
	}
	for _, record := range added {
		filePath := path.Join(next.path, record.Key)
		if parent := path.Dir(filePath); !needsSync[parent] {
			if err := d.root.MkdirAll(parent, directoryMode); err != nil {
				return nil, err
			}
			for ; len(parent) > len(next.path); parent = path.Dir(parent) {
				needsSync[parent] = true
			}
		}
		if existing := current.records.GetRecord(record.Key); existing != nil && existing.Version == record.Version {
			err = d.root.Link(path.Join(current.path, record.Key), filePath)
		} else {
			needsSync[filePath], err = true, d.root.WriteFile(filePath, record.Value, fileMode)
		}
		if err != nil {
			return nil, err
		}
	}
	return slices.Collect(maps.Keys(needsSync)), nil
}

func (d *directory) syncPaths(paths []string) error {
	errs := make([]error, syncWorkerCount)
	syncutil.RunTasks(syncWorkerCount, len(paths), func(workerIndex, pathIndex int) {
		file, err := d.root.Open(paths[pathIndex])
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		errs[workerIndex] = cmp.Or(errs[workerIndex], err)
	})
	return cmp.Or(errs...)
}
