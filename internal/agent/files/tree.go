package files

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	syncWorkerCount = 16
	// The mode of the output directory decides who reads the files.
	directoryMode, fileMode = 0o755, 0o644
	// temporaryFileMode tells the next process which keys have a TTL or a lease. The access time of such a file is the end of its TTL.
	temporaryFileMode = 0o444
	ownerWriteMode    = 0o200
	// attributeChangeMode is added to a temporary file during a change of its extended attribute, which requires write permission.
	// The sticky bit means nothing for a file, so no other program sets it.
	attributeChangeMode = ownerWriteMode | fs.ModeSticky
	// deadlineMark is added to that end, which is in whole milliseconds. It tells a past deadline from the time of a read.
	deadlineMark = 835_357 * time.Nanosecond
	// deadlineAttributeName is the extended attribute that also holds that end, in decimal milliseconds. No read replaces it.
	deadlineAttributeName = "user.tidemark.deadline"
)

// fileStamp identifies the file that this process has written for a version of a key. The trees share that file through hard links.
type fileStamp struct {
	version, inode  uint64
	size, writeTime int64
	mode            fs.FileMode
	ttlDeadline     int64
}

func newFileStamp(version uint64, ttlDeadline int64, info fs.FileInfo) fileStamp {
	return fileStamp{version, info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano(), info.Mode(), ttlDeadline}
}

// treeUpdate makes a tree hold one file for each record, and nothing else. It examines every file, because any program may have changed
// the tree while it was current. It never writes to an existing file, which a reader may have open.
type treeUpdate struct {
	root    *os.Root
	path    string
	records *recordset.Set
	stamps  map[string]fileStamp
	// hasFile is true for the keys whose files have been kept.
	hasFile   map[string]bool
	needsSync map[string]bool
	// scanDuration is the time that listing the directories has taken.
	scanDuration time.Duration
}

func newTreeUpdate(root *os.Root, treePath string, records *recordset.Set, stamps map[string]fileStamp) *treeUpdate {
	return &treeUpdate{
		root: root, path: treePath, records: records, stamps: stamps,
		hasFile: make(map[string]bool, records.Count), needsSync: map[string]bool{treesName: true, treePath: true},
	}
}

func (u *treeUpdate) isFileOf(record *recordset.Record, info fs.FileInfo) bool {
	return record != nil && u.stamps[record.Key] == newFileStamp(record.Version, record.TTLDeadline, info)
}

func listDirectory(root *os.Root, directoryPath string) ([]fs.FileInfo, error) {
	directory, err := root.Open(directoryPath)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Readdir(0)
}

// removeOtherFiles examines the directory of the keys below parent, which is "" for the whole tree.
func (u *treeUpdate) removeOtherFiles(parent string) error {
	directoryPath, startTime := path.Join(u.path, parent), time.Now()
	infos, err := listDirectory(u.root, directoryPath)
	u.scanDuration += time.Since(startTime)
	for index := 0; index < len(infos) && err == nil; index++ {
		info := infos[index]
		switch key := path.Join(parent, info.Name()); {
		case info.IsDir() && delivery.FindLeaf(u.records, key, isAnyKey) != "":
			err = u.removeOtherFiles(key)
		case u.isFileOf(u.records.GetRecord(key), info):
			u.hasFile[key] = true
		default:
			u.needsSync[directoryPath], err = true, u.root.RemoveAll(path.Join(u.path, key))
		}
	}
	return err
}

// addMissingFiles follows removeOtherFiles. It links the files that are intact in the tree at currentPath, and writes the others.
func (u *treeUpdate) addMissingFiles(currentPath string) (err error) {
	isCreated := map[string]bool{}
	u.records.ScanPrefix("", func(record *recordset.Record) bool {
		if u.hasFile[record.Key] {
			return true
		}
		filePath := path.Join(u.path, record.Key)
		if parent := path.Dir(filePath); !isCreated[parent] {
			isCreated[parent], err = true, u.root.MkdirAll(parent, directoryMode)
			for ; len(parent) > len(u.path); parent = path.Dir(parent) {
				u.needsSync[parent] = true
			}
		}
		if err == nil {
			err = u.addFile(record, filePath, path.Join(currentPath, record.Key))
		}
		return err == nil
	})
	return err
}

// reuseFile reports whether the file at filePath has value, and then gives it mode. That changes at most whether it is marked as temporary.
func (u *treeUpdate) reuseFile(filePath string, info fs.FileInfo, value []byte, mode fs.FileMode) bool {
	if info.Size() != int64(len(value)) {
		return false
	}
	treeInfo, err := u.root.Lstat(u.path) // Its mode shows the umask.
	if err != nil || info.Mode()|ownerWriteMode != fileMode&treeInfo.Mode() {
		return false
	}
	content, err := u.root.ReadFile(filePath)
	return err == nil && bytes.Equal(content, value) && (info.Mode() == mode&treeInfo.Mode() || u.root.Chmod(filePath, mode&treeInfo.Mode()) == nil)
}

// addFile also links an equal file that this process has not stamped, because the disk may have no room for a second copy of every file.
func (u *treeUpdate) addFile(record *recordset.Record, filePath, existingPath string) error {
	existing, err := u.root.Lstat(existingPath)
	if err == nil && u.isFileOf(record, existing) {
		return u.root.Link(existingPath, filePath)
	}
	mode := fs.FileMode(fileMode)
	if record.HasLease {
		mode = temporaryFileMode
	}
	if err != nil || !u.reuseFile(existingPath, existing, record.Value, mode) || u.root.Link(existingPath, filePath) != nil {
		if err := u.root.WriteFile(filePath, record.Value, mode); err != nil {
			return err
		}
	}
	if record.HasLease { // A linked file may have the deadline of an earlier version.
		var writeTime time.Time
		if err == nil && hasDeadlineMark(existing.ModTime()) && !existing.ModTime().Equal(encodeDeadline(record.TTLDeadline)) { // markOverdueFile has set an earlier deadline.
			writeTime = time.Now()
		}
		_ = u.root.Chtimes(filePath, encodeDeadline(record.TTLDeadline), writeTime) // Without it, the next process takes any deletion for the end of the TTL.
		if err := saveDeadlineAttribute(u.root, filePath, record.TTLDeadline); err != nil {
			return err
		}
	}
	info, err := u.root.Lstat(filePath)
	if err == nil {
		u.stamps[record.Key], u.needsSync[filePath] = newFileStamp(record.Version, record.TTLDeadline, info), true
	}
	return err
}

func (u *treeUpdate) syncChanges() error {
	paths, errs := slices.Collect(maps.Keys(u.needsSync)), make([]error, syncWorkerCount)
	syncutil.RunTasks(syncWorkerCount, len(paths), func(workerIndex, pathIndex int) {
		file, err := u.root.Open(paths[pathIndex])
		if err == nil {
			err = errors.Join(file.Sync(), file.Close())
		}
		errs[workerIndex] = cmp.Or(errs[workerIndex], err)
	})
	return cmp.Or(errs...)
}

func encodeDeadline(ttlDeadline int64) time.Time {
	return time.UnixMilli(ttlDeadline).Add(deadlineMark)
}

func hasDeadlineMark(fileTime time.Time) bool {
	return time.Duration(fileTime.Nanosecond())%time.Millisecond == deadlineMark
}

// readDeadlineAttribute returns 0 if file has no valid attribute.
func readDeadlineAttribute(file *os.File) (ttlDeadline int64, isSupported bool) {
	var value [20]byte
	size, err := unix.Fgetxattr(int(file.Fd()), deadlineAttributeName, value[:])
	if err == nil {
		ttlDeadline, _ = strconv.ParseInt(string(value[:size]), 10, 64)
	}
	return ttlDeadline, !errors.Is(err, unix.ENOTSUP)
}

// saveDeadlineAttribute leaves the file without the attribute if the file system cannot store it.
func saveDeadlineAttribute(root *os.Root, filePath string, ttlDeadline int64) error {
	file, err := root.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if savedDeadline, isSupported := readDeadlineAttribute(file); err != nil || !isSupported || savedDeadline == ttlDeadline {
		return err
	}
	isWritable := file.Chmod(info.Mode()|attributeChangeMode) == nil
	if unix.Fsetxattr(int(file.Fd()), deadlineAttributeName, strconv.AppendInt(nil, ttlDeadline, 10), 0) != nil {
		_ = unix.Fremovexattr(int(file.Fd()), deadlineAttributeName) // It may be that of an earlier version.
	}
	if isWritable {
		err = file.Chmod(info.Mode())
	}
	return err
}

// markOverdueFile copies a past deadline to the modification time. Under relatime, the next read replaces an access time that precedes the last change of a link.
func markOverdueFile(root *os.Root, treePath string, record *recordset.Record) {
	_ = root.Chtimes(path.Join(treePath, record.Key), time.Time{}, encodeDeadline(record.TTLDeadline)) // Only a process that follows within overdueFileDelay needs it.
}

// newFileRecord returns the record of a file without its value. TTLDeadline is 0 if the access time may be that of a read.
func newFileRecord(key string, info fs.FileInfo) *recordset.Record {
	record, accessTime := &recordset.Record{Key: key, HasLease: info.Mode()&attributeChangeMode != ownerWriteMode}, time.Unix(info.Sys().(*syscall.Stat_t).Atim.Unix())
	switch {
	case !record.HasLease:
	case hasDeadlineMark(accessTime) || accessTime.After(time.Now()):
		record.TTLDeadline = accessTime.UnixMilli()
	case hasDeadlineMark(info.ModTime()):
		record.TTLDeadline = info.ModTime().UnixMilli()
	}
	return record
}

// readFileContent sets the value of record, and its TTLDeadline if a read has replaced the access time.
func readFileContent(root *os.Root, filePath string, record *recordset.Record) error {
	file, err := root.Open(filePath)
	if err != nil {
		return err
	}
	defer file.Close()
	if record.HasLease && record.TTLDeadline == 0 {
		record.TTLDeadline, _ = readDeadlineAttribute(file)
	}
	record.Value, err = io.ReadAll(file)
	return err
}

// readRecords returns the files of a tree that an earlier process has written, with version 0.
func readRecords(root *os.Root, treePath string) (*recordset.Set, error) {
	builder := recordset.NewBuilder(recordset.Set{})
	var readDirectory func(directoryPath string) error // The package io/fs refuses names that are not UTF-8.
	readDirectory = func(directoryPath string) error {
		infos, err := listDirectory(root, directoryPath)
		for index := 0; index < len(infos) && err == nil; index++ {
			info, entryPath := infos[index], path.Join(directoryPath, infos[index].Name())
			if info.IsDir() {
				err = readDirectory(entryPath)
			} else if info.Mode().IsRegular() {
				record := newFileRecord(strings.TrimPrefix(entryPath, treePath+"/"), info)
				err = readFileContent(root, entryPath, record)
				builder.PutRecord(record)
			}
		}
		return err
	}
	if err := readDirectory(treePath); err != nil {
		return nil, err
	}
	return new(builder.Build()), nil
}
