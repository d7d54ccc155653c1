// Package archive keeps a voter's saved changes on disk for days, with their authors and
// times, and finds them by key. It follows the store like a watch, so it sees nothing
// unsaved (I2), and neither a write nor a read of the store ever waits for it.
//
// Each file holds a span of cursors and its own index, and memory holds one summary for
// each file. A snapshot or a damaged log file leaves a gap, which is copied from other voters' archives.
// No goroutine of the package outlives a call.
package archive

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/segment"
)

const (
	// followInterval is short enough that the store still has the new batches in memory.
	followInterval     = 50 * time.Millisecond
	errorRetryInterval = 10 * time.Second
	followSize         = 1 << 20

	// A file ends at these bounds, or at a share of the retention if that is less. A query
	// reads two blocks of each file, and the index of the newest file is in memory.
	maxFileSize      = 64 << 20
	maxIndexSize     = 8 << 20
	maxFileDuration  = 10 * time.Minute
	minFilesRetained = 16
)

// Options configures an archive. Store, Directory and GetSpace are required.
type Options struct {
	Store     *store.Store
	Directory string
	// GetSpace describes the file system of Directory.
	GetSpace func() (vfs.Space, error)
	Logger   *slog.Logger
	// A zero MaxAge or MaxBytes selects its default. A negative MaxBytes keeps nothing.
	MaxAge   time.Duration
	MaxBytes int64
	// MinFreeBytes, if not 0, replaces the default for the space that is left free.
	MinFreeBytes int64
}

// contents is what queries may read. It is immutable.
type contents struct {
	// files is in cursor order. The last one may be unfinished, and then has unfinishedEntries.
	files             []*summary
	unfinishedEntries []byte
	// unread is Archive.unread.
	unread []summary
	// The archive has passed every change through cursor. Those through expiredCursor are older than MaxAge, or purged.
	cursor, expiredCursor uint64
	lacksSpace            bool
	// startCursor is Archive.startCursor.
	startCursor uint64
}

// Archive is safe for concurrent use, except that one goroutine calls Run, or Maintain and Close.
type Archive struct {
	options   Options
	directory *segment.Directory
	published atomic.Pointer[contents]
	changed   syncutil.Signal

	// mutex guards the fields below against CopyGaps, and against flushFile, which the store calls.
	mutex sync.Mutex
	// unloaded is the files whose summaries are not read yet.
	unloaded []segment.Name
	lastID   uint32
	// files has the finished files. Its elements are never overwritten.
	files []*summary
	// unread has the files that a read error hid at the start, with bounds for afterCursor and lastUptime. A later start may read them.
	unread []summary
	// builder is nil, or continues through cursor.
	builder               *fileBuilder
	cursor, expiredCursor uint64
	// startCursor is where a gap before the oldest file begins. Earlier changes were removed, preceded the files found by Open, or are in no other archive.
	startCursor uint64
	// maxSize is the latest result of enforceRetention.
	maxSize int64
	// reservedSize is the space that is left free between two batches. One batch may take half of it.
	reservedSize int64
	lacksSpace   bool
}

// Open opens or creates an archive. Call it before the store trims anything.
func Open(options Options) (*Archive, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxAge, options.MaxBytes = cmp.Or(options.MaxAge, 7*24*time.Hour), cmp.Or(options.MaxBytes, 30<<30)
	directory, names, err := options.Store.OpenSiblingDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	a := &Archive{
		options: options, directory: directory,
		unloaded: names, expiredCursor: batch.Genesis.Cursor, startCursor: options.Store.GetHead().TrimCursor,
	}
	if len(names) == 0 {
		a.startCursor = batch.Genesis.Cursor // The store may be a clone, whose trimmed changes other voters have archived.
	}
	a.published.Store(&contents{})
	options.Store.PinUnarchived(batch.Genesis.Cursor)
	return a, nil
}

// Run calls Maintain until ctx ends, and then Close.
func (a *Archive) Run(ctx context.Context) {
	for ctx.Err() == nil {
		more, err := a.Maintain()
		if err != nil {
			a.options.Logger.Error("archiving failed and will be retried", "error", err)
			clock.Sleep(ctx, errorRetryInterval)
		} else if !more {
			clock.Sleep(ctx, followInterval)
		}
	}
	if err := a.Close(); err != nil {
		a.options.Logger.Error("the newest changes will be archived at the next start", "error", err)
	}
}

// Close finishes the newest file.
func (a *Archive) Close() error { return a.flushFile() }

// flushFile finishes the newest file. Any goroutine may call it.
func (a *Archive) flushFile() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	defer a.publishContents()
	return a.finishFile()
}

// Maintain enforces the retention, and archives some of the store's new changes. It reports whether
// it should be called again at once. After an error a later call repeats the work, unless the store has trimmed it.
func (a *Archive) Maintain() (more bool, err error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	more, err = a.advanceArchive()
	pinnedCursor := a.cursor
	if a.builder != nil {
		pinnedCursor = a.builder.afterCursor
	}
	if err != nil {
		pinnedCursor = 0 // The store may need the space that trimming frees.
	}
	a.publishContents()
	a.options.Store.PinUnarchived(pinnedCursor)
	return more, err
}

func (a *Archive) advanceArchive() (more bool, err error) {
	if err := a.loadFiles(); err != nil {
		return false, err
	}
	head := a.options.Store.GetHead()
	if head.Index == 0 && head.Position != batch.Genesis {
		return false, nil // A restored store may yet join a cluster that has started at a lower cursor.
	}
	if head.TrimIndex == 0 { // No change precedes the start of a restored journal.
		a.startCursor = max(a.startCursor, head.TrimCursor)
	}
	maxSize, err := a.enforceRetention(head)
	if err != nil {
		return false, err
	}
	a.maxSize = maxSize
	// An earlier release, to which the cluster can still return, would never remove the files.
	if maxSize <= 0 || head.FormatVersion < batch.FormatVersion3 {
		a.discardFile()
		a.cursor, a.startCursor = head.Cursor, head.Cursor
		return false, nil
	}
	if a.cursor < head.TrimCursor || a.isFileDue(head, maxSize) {
		if err := a.finishFile(); err != nil {
			return false, err
		}
		a.skipTrimmedChanges(head.TrimCursor)
	}
	err = a.followStore(head, maxSize)
	if errors.Is(err, store.ErrTrimmed) {
		return false, nil // The next call leaves a gap.
	}
	return err == nil && a.cursor < head.Cursor, err
}

// loadFiles is not part of Open, because it would delay a voter's start.
func (a *Archive) loadFiles() error {
	if len(a.unloaded) == 0 {
		return nil
	}
	recoveredHead, err := a.options.Store.GetRecoveredHead()
	if err != nil {
		return err
	}
	for ; len(a.unloaded) > 0; a.unloaded = a.unloaded[1:] {
		name := a.unloaded[0]
		file, err := readSummary(a.directory, name)
		isNewest := len(a.unloaded) == 1
		switch {
		// The newest file is archived again if the store has all of its changes.
		case vfs.IsUnreadable(err) && (!isNewest || max(a.cursor, batch.Genesis.Cursor) < recoveredHead.TrimCursor):
			a.options.Logger.Warn("skipping a history file that cannot be read", "file", name.String(), "error", err)
			a.unread, err = append(a.unread, summary{id: name.ID, afterCursor: a.cursor, lastUptime: recoveredHead.Uptime}), nil
			if isNewest {
				a.cursor = recoveredHead.Cursor // No new file may overlap it.
			}
		case errors.Is(err, segment.ErrCorrupt) || vfs.IsUnreadable(err):
			a.options.Logger.Warn("removing a history file that is corrupt", "file", name.String(), "error", err)
			if len(a.files) == 0 {
				a.startCursor = batch.Genesis.Cursor // The file's afterCursor is unknown.
			}
			err = a.directory.Remove(name)
		case err != nil:
		// A forced quorum can replace changes that the store has lost. Otherwise they are archived again.
		case file.clusterID != recoveredHead.ClusterID, file.lastCursor > recoveredHead.Cursor, file.afterCursor < a.cursor:
			a.options.Logger.Warn("removing a history file that does not match the store", "file", name.String(),
				"after_cursor", file.afterCursor, "last_cursor", file.lastCursor, "store_cursor", recoveredHead.Cursor)
			err = a.directory.Remove(name)
		default:
			if len(a.files) == 0 && file.id == 1+minSplitIDCount {
				a.startCursor = batch.Genesis.Cursor // splitGap may have left a gap before this file.
			}
			a.files, a.cursor = append(a.files, file), file.lastCursor
		}
		if err != nil {
			return err
		}
		a.lastID = name.ID
	}
	if len(a.unread) > 0 { // A later start may find a gap after an unread file, whose lastCursor is unknown.
		a.lastID = max(a.lastID, a.unread[len(a.unread)-1].id+reservedIDCount)
	}
	return nil
}

// followStore appends the next batches to the newest file.
func (a *Archive) followStore(head *store.Head, maxSize int64) error {
	if a.cursor == head.Cursor {
		return nil
	}
	index, err := a.options.Store.FindIndex(a.cursor)
	if err != nil {
		return err
	}
	batches, err := a.options.Store.ReadBatches(index, followSize)
	for _, b := range batches {
		if b.GetPosition().Cursor <= a.cursor {
			continue
		}
		if err := a.beginFile(head, maxSize); err != nil {
			return err
		}
		if err := a.builder.appendBatch(b); err != nil {
			return err
		}
		a.cursor = a.builder.lastCursor
	}
	return err
}

// beginFile does nothing if a file is unfinished.
func (a *Archive) beginFile(head *store.Head, maxSize int64) error {
	if a.builder != nil {
		return nil
	}
	// Not in Open: loadFiles waits for the store's maintenance while it holds the mutex.
	a.options.Store.SetArchiveFlusher(a.flushFile)
	a.lastID++
	file := summary{id: a.lastID, clusterID: head.ClusterID, afterCursor: a.cursor, lastCursor: a.cursor}
	writer, err := a.directory.Create(file.getName())
	if err == nil {
		a.builder = &fileBuilder{
			summary: file, saved: a.options.Store.Reader, writer: writer,
			referenceCursor: a.getReferenceCursor(head, maxSize), copyLimit: a.getCopyLimit(maxSize),
		}
	}
	return err
}

func (a *Archive) getCopyLimit(maxSize int64) int64 {
	return min(maxSize/referenceDivisor, a.reservedSize/2)
}

func (a *Archive) getMaxFileDuration() time.Duration {
	return min(maxFileDuration, a.options.MaxAge/minFilesRetained)
}

func (a *Archive) isFileDue(head *store.Head, maxSize int64) bool {
	if a.builder == nil {
		return false
	}
	if a.builder.afterCursor < head.TrimCursor {
		return true // The store has trimmed past the pin, as after damage, so a restart could not archive these changes again.
	}
	return a.builder.getCurrentSize() >= min(maxFileSize, maxSize/minFilesRetained) || len(a.builder.entries) >= maxIndexSize ||
		head.Uptime-a.builder.firstUptime >= a.getMaxFileDuration() || a.options.Store.IsWaitingForArchive()
}

// finishFile makes the changes through cursor durable. After an error, cursor is back at the start of the file.
func (a *Archive) finishFile() error {
	builder := a.builder
	if builder == nil || len(builder.entries) == 0 {
		a.discardFile()
		return nil
	}
	a.builder = nil
	if err := builder.finishFile(); err != nil {
		a.cursor = builder.afterCursor
		return err
	}
	a.files = append(a.files, new(builder.summary))
	return a.directory.Sync()
}

// discardFile drops the unfinished file, if any, and moves cursor back to its start.
func (a *Archive) discardFile() {
	if a.builder != nil {
		a.builder.writer.Abort()
		a.cursor, a.builder = a.builder.afterCursor, nil
	}
}

func (a *Archive) publishContents() {
	next := &contents{files: a.files, unread: a.unread, cursor: a.cursor, expiredCursor: a.expiredCursor, lacksSpace: a.lacksSpace, startCursor: a.startCursor}
	if a.builder != nil && len(a.builder.entries) > 0 {
		next.files, next.unfinishedEntries = append(slices.Clip(a.files), new(a.builder.summary)), a.builder.entries
	}
	a.published.Store(next)
	a.changed.Broadcast()
}

// Stats describes what an archive holds.
type Stats struct {
	// OldestCursor is the cursor before the oldest change. The archive may have gaps after it.
	OldestCursor uint64
	// DiskBytes is the size of the finished files.
	DiskBytes int64
	// LacksSpace is true if the free space, and not a limit of the options, decides what is kept.
	LacksSpace bool
}

// GetStats takes time in proportion to the number of files.
func (a *Archive) GetStats() Stats {
	current := a.published.Load()
	stats := Stats{OldestCursor: current.cursor, LacksSpace: current.lacksSpace}
	for _, file := range current.files {
		stats.OldestCursor = min(stats.OldestCursor, file.afterCursor)
		if !current.isUnfinished(file) {
			stats.DiskBytes += file.getSize()
		}
	}
	return stats
}

func (c *contents) isUnfinished(file *summary) bool {
	return c.unfinishedEntries != nil && file == c.files[len(c.files)-1]
}
