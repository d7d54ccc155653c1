package files

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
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
	// pruneDelay after the latest switch, the retired trees lose the files that the current one lacks.
	pruneDelay = time.Second
	// scanIntervalFactor times the duration of a scan must pass before the next switch, which bounds the CPU time for a large tree.
	scanIntervalFactor  = 4
	maxNameSize         = 255
	outputDirectoryMode = 0o750
)

// errInvalidKey marks an error that only a write to the cluster can end.
var errInvalidKey = errors.New("the keys form no tree of files")

// retiredTree has been current, or was left by an earlier process or a failed switch. Nothing is assumed about its content.
type retiredTree struct {
	path       string
	retireTime time.Time
}

// directory makes the symbolic link "current" name a complete tree. It corrects the oldest tree, and then switches the link.
type directory struct {
	path string
	// root and lock are nil after close.
	root *os.Root
	lock *os.File
	// hasFailed is true if a change has failed since the directory was opened, so that the other fields may not describe it.
	hasFailed bool
	// retired is in the order of the turns.
	retired []retiredTree
	// currentPath is the target of the link, which an earlier process may have made.
	currentPath string
	// clusterID and cursor are those of the newest files that path has had.
	clusterID string
	cursor    uint64
	// records are those of that position, or nil if they have not been read yet. isPublished is false if the link may name others.
	records     *recordset.Set
	isPublished bool
	stamps      map[string]fileStamp
	// expiryDeadlines merges Snapshot.ExpiryDeadlines since the latest valid snapshot, for the keys of records.
	expiryDeadlines map[string]int64

	minSwitchTime time.Time
	// pruneTime is zero if the retired trees have no files but those of records.
	pruneTime time.Time
}

func openDirectory(directoryPath string) (*directory, error) {
	d := &directory{path: directoryPath, expiryDeadlines: map[string]int64{}}
	return d, d.reopen()
}

// reopen opens the directory that has the path now, and creates it if there is none.
func (d *directory) reopen() error {
	_ = d.close() // Every change has been synced, or has failed.
	if err := d.loadState(); err != nil {
		return errors.Join(fmt.Errorf("output directory %s: %w", d.path, err), d.close())
	}
	return nil
}

func (d *directory) loadState() (err error) {
	if !d.hasFailed || d.pruneTime.IsZero() { // Repeated failures must not postpone it.
		d.pruneTime = time.Now().Add(pruneDelay)
	}
	d.hasFailed, d.isPublished, d.retired, d.stamps = false, false, nil, map[string]fileStamp{}
	if err := os.MkdirAll(d.path, outputDirectoryMode); err != nil {
		return err
	}
	if d.root, err = os.OpenRoot(d.path); err != nil {
		return err
	}
	if d.lock, err = d.root.Open("."); err != nil {
		return err
	}
	if err := vfs.LockFile(d.lock); err != nil {
		return err
	}
	if err := d.loadLink(); err != nil {
		return err
	}
	if err := errors.Join(d.root.MkdirAll(treesName, directoryMode), d.root.RemoveAll(nextLinkPath)); err != nil {
		return err
	}
	entries, err := fs.ReadDir(d.root.FS(), treesName)
	for _, entry := range entries {
		if treePath := path.Join(treesName, entry.Name()); treePath != d.currentPath {
			d.retired = append(d.retired, retiredTree{treePath, time.Now()})
		}
	}
	return err
}

func (d *directory) loadLink() (err error) {
	d.currentPath, err = d.root.Readlink(currentName)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	var clusterID string
	var cursor uint64
	if _, scanErr := fmt.Sscanf(d.currentPath, treePathFormat, &cursor, new(string), &clusterID); err != nil || scanErr != nil {
		return fmt.Errorf("%q exists, and is not a link that an agent has made", currentName)
	}
	if d.clusterID == "" || clusterID == d.clusterID && cursor > d.cursor {
		d.clusterID, d.cursor, d.records = clusterID, cursor, nil
	}
	if _, err := d.root.Stat(currentName); errors.Is(err, fs.ErrNotExist) {
		d.currentPath = ""
		return d.root.Remove(currentName)
	}
	return nil
}

func (d *directory) close() (err error) {
	if d.lock != nil {
		err = vfs.CloseLockedFile(d.lock)
	}
	if d.root != nil {
		err = errors.Join(err, d.root.Close())
	}
	d.root, d.lock = nil, nil
	return err
}

// isIntact reports whether consumers, which use the path, find this directory and the tree currentPath in it.
func (d *directory) isIntact() bool {
	if d.root == nil || d.hasFailed {
		return false
	}
	name, target := currentName, d.currentPath
	if target == "" {
		name, target = treesName, treesName
	}
	named, namedErr := os.Stat(filepath.Join(d.path, name))
	opened, openedErr := d.root.Stat(target)
	return openedErr == nil && namedErr == nil && os.SameFile(opened, named)
}

// getSwitchTime returns the earliest time for switchTree.
func (d *directory) getSwitchTime() time.Time {
	if len(d.retired) >= treeCount-1 {
		if reuseTime := d.retired[0].retireTime.Add(retentionPeriod); reuseTime.After(d.minSwitchTime) {
			return reuseTime
		}
	}
	return d.minSwitchTime
}

// switchTree returns once the link durably names the records of snapshot.
func (d *directory) switchTree(snapshot *delivery.Snapshot) error {
	if err := delivery.CheckChanges(&snapshot.Records, cmp.Or(d.records, new(recordset.Set)), checkKey); err != nil {
		return fmt.Errorf("%w: %w", errInvalidKey, err)
	}
	err := d.publishTree(&snapshot.Records, snapshot.Position.ClusterID, snapshot.Position.Cursor)
	if err == nil {
		clear(d.expiryDeadlines)
	}
	return err
}

// loadRecords reads the tree of an earlier process, unless records is set or there is no tree.
func (d *directory) loadRecords() (err error) {
	if d.records == nil && d.currentPath != "" {
		d.records, err = readRecords(d.root, d.currentPath)
		d.isPublished = err == nil
	}
	return err
}

func (d *directory) addExpiryDeadlines(deadlines map[string]int64) {
	for key, deadline := range deadlines {
		if d.records != nil && d.records.GetRecord(key) != nil {
			d.expiryDeadlines[key] = deadline
		}
	}
}

// removeEndedKeys replaces switchTree for a snapshot that forms no tree. It keeps the files, except those of the temporary keys that snapshot lacks.
// A key that is deleted before the end of its TTL gets a permanent file, also for the next process, since that deletion may be a part of a transaction.
// The file of a key that was put again keeps its value, and takes the new TTL.
func (d *directory) removeEndedKeys(snapshot *delivery.Snapshot, now time.Time) (isSwitched bool, err error) {
	if err := d.loadRecords(); err != nil || d.records == nil {
		return false, err
	}
	remaining, isChanged := recordset.NewBuilder(*d.records), false
	for key, record := range snapshot.Records.ListChanges(d.records) {
		deadline, isExpiring := d.expiryDeadlines[key]
		switch delivered := d.records.GetRecord(key); {
		case record != nil:
			delete(d.expiryDeadlines, key)
			if delivered != nil && (delivered.HasLease != record.HasLease || record.HasLease && delivered.TTLDeadline != record.TTLDeadline) {
				remaining.PutRecord(&recordset.Record{Key: key, Value: delivered.Value, Version: delivered.Version, HasLease: record.HasLease, TTLDeadline: record.TTLDeadline})
				delete(d.stamps, key)
				isChanged = true
			}
		case delivered.HasLease && delivered.TTLDeadline <= now.UnixMilli() || isExpiring && deadline <= now.UnixMilli():
			remaining.DeleteRecord(key)
			isChanged = true
		case delivered.HasLease && !isExpiring && delivered.TTLDeadline > now.Add(delivery.DeadlineTolerance).UnixMilli():
			remaining.PutRecord(&recordset.Record{Key: key, Value: delivered.Value, Version: delivered.Version})
			isChanged = true
		}
	}
	if !isChanged && d.isPublished {
		return false, nil
	}
	return true, d.publishTree(new(remaining.Build()), d.clusterID, d.cursor)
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

func (d *directory) publishTree(records *recordset.Set, clusterID string, cursor uint64) (err error) {
	defer func() { d.hasFailed = err != nil }()
	if clusterID != d.clusterID {
		clear(d.stamps) // Equal versions imply equal values only within one cluster.
	}
	for key, record := range records.ListChanges(cmp.Or(d.records, records)) {
		if record == nil {
			delete(d.stamps, key)
		}
	}
	var oldestPath string
	if len(d.retired) >= treeCount-1 {
		oldestPath, d.retired = d.retired[0].path, d.retired[1:]
	}
	startTime := time.Now()
	update, err := d.takeTree(oldestPath, fmt.Sprintf(treePathFormat, cursor, rand.Text()[:8], clusterID), records)
	if err != nil {
		return err
	}
	d.minSwitchTime = startTime.Add(min(scanIntervalFactor*update.scanDuration, pruneDelay))
	if err := update.addMissingFiles(d.currentPath); err != nil {
		return errors.Join(err, d.root.RemoveAll(update.path)) // It may have filled the disk.
	}
	if err := update.syncChanges(); err != nil {
		return err
	}
	if err := d.root.Symlink(update.path, nextLinkPath); err != nil {
		return err
	}
	if err := d.root.Rename(nextLinkPath, currentName); err != nil {
		return err
	}
	if d.currentPath != "" {
		d.retired = append(d.retired, retiredTree{d.currentPath, time.Now()})
	}
	d.currentPath, d.clusterID, d.cursor, d.records, d.isPublished = update.path, clusterID, cursor, records, true
	d.pruneTime = time.Now().Add(pruneDelay)
	return d.lock.Sync()
}

// takeTree moves the tree at oldPath to newPath, or creates an empty one there, and removes all that is not a file of records.
// The new name keeps a late reader of the old one from seeing a mixture.
func (d *directory) takeTree(oldPath, newPath string, records *recordset.Set) (*treeUpdate, error) {
	info, err := d.root.Lstat(oldPath)
	switch {
	case err != nil:
		err = d.root.Mkdir(newPath, directoryMode)
	case info.IsDir():
		err = d.root.Rename(oldPath, newPath)
	default:
		err = errors.Join(d.root.Remove(oldPath), d.root.Mkdir(newPath, directoryMode))
	}
	if err != nil {
		return nil, err
	}
	update := newTreeUpdate(d.root, newPath, records, d.stamps)
	return update, update.removeOtherFiles("")
}

// pruneRetiredTrees erases the values that have been deleted or replaced, if that is due at now.
func (d *directory) pruneRetiredTrees(now time.Time) {
	if d.pruneTime.IsZero() || now.Before(d.pruneTime) || !d.isIntact() {
		return
	}
	for index := range d.retired {
		update, err := d.takeTree(d.retired[index].path, treesName+"/retired-"+rand.Text()[:8], cmp.Or(d.records, new(recordset.Set)))
		if d.hasFailed = err != nil || update.syncChanges() != nil; d.hasFailed {
			return
		}
		d.retired[index].path = update.path
	}
	d.pruneTime = time.Time{}
}
