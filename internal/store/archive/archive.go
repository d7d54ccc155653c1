// Package archive keeps a voter's saved changes on disk for days, with their authors and
// times, and finds them by key. It follows the store like a watch, so it sees nothing
// unsaved (I2). No read of the store waits for it, and the writer throttles writes by its backlog.
//
// Each file holds a span of cursors and its own index, and memory holds one summary for each file.
// Spans may overlap. Missing and damaged changes are repaired by copying other voters' files.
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
	// backlogPerSegment is 8 MiB in the unit of store.Store.GetBacklog.
	backlogPerSegment = 1.0 / 512
	// segmentsPerWorker of backlog add a goroutine that prepares batches. An archive that keeps up takes no second core.
	segmentsPerWorker = 2

	// A file ends at these bounds, or at a share of the retention if that is less. A query
	// reads two blocks of each file, and the index of the newest file is in memory.
	maxFileSize      = 64 << 20
	maxIndexSize     = 8 << 20
	maxFileDuration  = 10 * time.Minute
	minFilesRetained = 16
)

// The defaults of Options.
const (
	DefaultMaxAge   = 7 * 24 * time.Hour
	DefaultMaxBytes = 30 << 30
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
	// LastCursor, if not 0, is the last cursor to archive. A restore can end within a batch.
	LastCursor uint64
}

// state is the part of an Archive that it publishes. No element of its slices is ever overwritten.
type state struct {
	// files is sorted by LastCursor.
	files []*summary
	// unread has the files that a read error hid at the start, with only a name and bounds for Span and lastUptime.
	unread []*summary
	// The archive has passed every change through cursor. Those through expiredCursor are older than MaxAge, or purged.
	cursor, expiredCursor uint64
	// startCursor is where the retention starts. A later change that the archive lacks is in a gap.
	startCursor uint64
	// purgeCursor is that of the latest purge that is carried out.
	purgeCursor uint64
	// isLoaded is true once all files are loaded, and maxSize is set.
	isLoaded bool
	// maxSize is the size that the archive may have now.
	maxSize    int64
	lacksSpace bool
	// The changes through evictedCursor were removed for their size. They are not copied again before recopyUptime.
	evictedCursor uint64
	recopyUptime  time.Duration
	// isShortOfSpace is true until recopyUptime if the free space was the cause. shortageSize is maxSize at that removal.
	isShortOfSpace bool
	shortageSize   int64
	// Until oversizeUptime, the archive lacks an unexpired file because of MaxBytes.
	oversizeUptime time.Duration
	// These are as in Stats.
	failure      error
	failureCount int
	gaps         spanSet
	// isRetrying is true from a failure until the next file is finished.
	isRetrying bool
	// evictedCursorCount is as in Stats.
	evictedCursorCount uint64
	completeness
}

// contents is what queries may read. It is immutable.
type contents struct {
	state
	// unfinished is nil, or the file that has unfinishedEntries.
	unfinished        *summary
	unfinishedEntries []byte
	unfinishedSize    int64
	durableCursor     uint64
}

// Archive is safe for concurrent use, except that one goroutine calls Run, or Maintain and Close.
type Archive struct {
	options   Options
	directory *segment.Directory
	published atomic.Pointer[contents]
	changed   syncutil.Signal
	// requestedCursor is the newest cursor of an unfinished file that another voter has asked for.
	requestedCursor atomic.Uint64
	// nextMergeUptime is when CopyFiles, which owns it, may next repair a file from a damaged one.
	nextMergeUptime time.Duration

	// mutex guards the fields below against CopyFiles, and against flushFile, which the store calls.
	mutex sync.Mutex
	state
	// unloaded is the files whose summaries are not read yet.
	unloaded []segment.Name
	// lastID is the highest number in the name of a file.
	lastID uint32
	// builder is nil, or continues through cursor.
	builder     *fileBuilder
	savedMarker startMarker
}

// Open opens or creates an archive. Call it before the store trims anything.
func Open(options Options) (*Archive, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.MaxAge, options.MaxBytes = cmp.Or(options.MaxAge, DefaultMaxAge), cmp.Or(options.MaxBytes, DefaultMaxBytes)
	directory, names, err := options.Store.OpenSiblingDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	a := &Archive{options: options, directory: directory, unloaded: names}
	a.expiredCursor, a.startCursor = batch.Genesis.Cursor, options.Store.GetHead().TrimCursor
	a.isNew, a.awaitsValues = len(names) == 0 && options.Store.GetHead().Index == 0, true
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
	a.directory.SetSiblingBacklog(a.measureBacklogLength())
	pinnedCursor := a.getDurableCursor()
	a.failure = err
	if err != nil {
		a.failureCount, a.isRetrying = a.failureCount+1, true
		pinnedCursor = 0 // The store may need the space that trimming frees.
	}
	a.publishContents()
	a.options.Store.PinUnarchived(pinnedCursor)
	return more, err
}

// measureBacklogLength returns the size of the batches after cursor, in segments.
func (a *Archive) measureBacklogLength() int {
	return int(a.options.Store.GetBacklog(a.cursor) / backlogPerSegment)
}

// getDurableCursor returns the cursor at which a restart would continue.
func (a *Archive) getDurableCursor() uint64 {
	if a.builder != nil {
		return a.builder.AfterCursor
	}
	return a.cursor
}

func (a *Archive) advanceArchive() (more bool, err error) {
	if err := a.loadFiles(); err != nil {
		return false, err
	}
	head := a.options.Store.GetHead()
	if head.Index == 0 && head.Position != batch.Genesis {
		return false, nil // A restored store may yet join a cluster that has started at a lower cursor.
	}
	// A voter that is restored late learns the cluster's gap only after it has loaded its files.
	if err := a.removeFiles(a.files, func(file *summary) bool { return hasDiscardedChanges(file, head) }); err != nil {
		return false, err
	}
	a.startCursor = min(a.startCursor, head.Cursor)
	if head.TrimIndex == 0 { // No change precedes the start of a restored journal.
		a.startCursor = max(a.startCursor, head.TrimCursor)
		if GetRestoreGap(head) == (Span{}) { // The backup had no history either.
			a.markUncopiable(head.TrimCursor)
		}
	}
	a.observeValues(head)
	if err := a.enforceRetention(head); err != nil {
		return false, err
	}
	if a.maxSize <= 0 {
		a.discardFile()
		if a.options.MaxBytes > 0 && a.cursor < head.Cursor {
			a.recordEviction(Span{a.cursor, head.Cursor}, head)
		}
		a.cursor, a.startCursor, a.gaps = head.Cursor, head.Cursor, nil
		if a.isNew && a.options.MaxBytes > 0 {
			return false, a.writeStartMarker(startMarker{isNew: true})
		}
		return false, a.removeStartMarker()
	}
	if err := a.saveStartMarker(); err != nil {
		return false, err
	}
	if a.cursor < head.TrimCursor || a.isFileDue(head) {
		if err := a.finishFile(); err != nil {
			return false, err
		}
		a.cursor = max(a.cursor, head.TrimCursor)
	}
	err = a.followStore(head)
	if errors.Is(err, errPurged) {
		return true, nil // The next call discards the file.
	}
	if errors.Is(err, store.ErrTrimmed) {
		return false, nil // The next call leaves a gap.
	}
	return err == nil && a.cursor < a.getEndCursor(head), err
}

func (a *Archive) getEndCursor(head *store.Head) uint64 {
	return min(head.Cursor, cmp.Or(a.options.LastCursor, head.Cursor))
}

// followStore appends the next changes to the newest file, until that is full.
func (a *Archive) followStore(head *store.Head) error {
	if a.cursor == a.getEndCursor(head) {
		return nil
	}
	index, err := a.options.Store.FindIndex(a.cursor)
	if err != nil {
		return err
	}
	workerCount := min(1+a.measureBacklogLength()/segmentsPerWorker, a.options.Store.GetWorkerCount())
	batches, err := a.options.Store.ReadBatches(index, workerCount*followSize)
	batches = slices.DeleteFunc(batches, func(b batch.Batch) bool { return b.GetPosition().Cursor <= max(a.cursor, b.GetPreviousCursor()) })
	if len(batches) == 0 {
		return err
	}
	if err := a.beginFile(head); err != nil {
		return err
	}
	return a.builder.visitPrepared(batches, workerCount, func(b *preparedBatch) (more bool, err error) {
		if err := a.builder.appendBatch(b, cmp.Or(a.options.LastCursor, b.GetPosition().Cursor)); err != nil {
			return false, err
		}
		a.cursor = a.builder.LastCursor
		return !a.builder.isFull() && a.cursor != a.options.LastCursor, nil
	})
}

// beginFile does nothing if a file is unfinished.
func (a *Archive) beginFile(head *store.Head) error {
	if a.builder != nil {
		return nil
	}
	// Not in Open: loadFiles waits for the store's maintenance while it holds the mutex.
	a.options.Store.SetArchiveFlusher(a.flushFile)
	writer, err := a.directory.Create(builtName)
	if err != nil {
		return err
	}
	a.builder = &fileBuilder{
		summary: summary{
			name: builtName, isDamaged: new(atomic.Bool), clusterID: head.ClusterID,
			Span: Span{a.cursor, a.cursor}, priorMaxTime: a.options.Store.GetMaxChangeTime(a.cursor),
		},
		saved: a.options.Store.Reader, writer: writer, referenceCursor: a.getReferenceCursor(head),
		bases:    map[revisionKey]chainedValue{},
		fullSize: getFullFileSize(a.maxSize), copyLimit: a.getCopyLimit(), enforceLimits: a.enforceLimitsInTransaction, purgeCursor: a.purgeCursor,
	}
	return nil
}

func (a *Archive) getMaxFileDuration() time.Duration {
	return min(maxFileDuration, a.options.MaxAge/minFilesRetained)
}

func (a *Archive) isFileDue(head *store.Head) bool {
	if a.builder == nil {
		return false
	}
	if a.builder.AfterCursor < head.TrimCursor {
		return true // The store has trimmed past the pin, as after damage, so a restart could not archive these changes again.
	}
	if a.builder.missingRecordCount > 0 && head.IsComplete() {
		return true // Only a finished file is repaired from another voter's.
	}
	return a.builder.isFull() || a.builder.getCurrentSize() >= a.maxSize/minFilesRetained ||
		head.Uptime-a.builder.firstUptime >= a.getMaxFileDuration() || a.options.Store.IsWaitingForArchive() || a.builder.containsCursor(a.requestedCursor.Load())
}

// finishFile makes the changes through cursor durable. After an error, cursor is back at the start of the file.
func (a *Archive) finishFile() error {
	builder := a.builder
	if builder == nil || len(builder.entries) == 0 {
		a.discardFile()
		return nil
	}
	a.builder = nil
	err := builder.finishFile()
	if err == nil {
		err = a.installFile(new(builder.summary))
	}
	if err != nil {
		a.cursor = builder.AfterCursor
		return err
	}
	a.isRetrying = false
	return a.directory.Sync()
}

// discardFile drops the unfinished file, if any, and moves cursor back to its start.
func (a *Archive) discardFile() {
	if a.builder != nil {
		a.builder.writer.Abort()
		a.cursor, a.builder = a.builder.AfterCursor, nil
	}
}

func (a *Archive) publishContents() {
	a.published.Store(a.buildContents())
	a.changed.Broadcast()
}

func (a *Archive) buildContents() *contents {
	next := &contents{state: a.state, durableCursor: a.getDurableCursor()}
	if a.maxSize <= 0 {
		next.startCursor = 0 // This voter says nothing about the others' retention.
	}
	if a.builder != nil && a.builder.appendedSize > 0 {
		next.unfinished, next.unfinishedEntries = new(a.builder.summary), a.builder.entries[:a.builder.appendedSize]
		next.unfinishedSize = a.builder.getCurrentSize()
	}
	return next
}
