package store

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// DefaultMaxBacklogLength is the default of Options.MaxBacklogLength.
const DefaultMaxBacklogLength = 32

const maxWorkerCount = 4

// Options configures a store. FS, Directory and Clock are required; any other
// zero field takes its default.
type Options struct {
	FS        vfs.FS
	Directory string
	Clock     clock.Clock
	Logger    *slog.Logger
	Retention Retention
	// NodeName seeds the jitter that keeps nodes from writing at the same moments.
	NodeName string

	// GetSpareDiskSize returns the free bytes that garbage may take to save writes. It can be negative. If it is nil, there are none.
	GetSpareDiskSize func() int64
	// GetDiskSpace describes the file system of Directory. If it is nil, new data never waits for the maintenance to free space.
	GetDiskSpace func() (vfs.Space, error)
	// GetCacheSize returns the bytes of files that the page cache can hold. If it is nil, there is no limit.
	GetCacheSize func() int64

	// MayHoldLastCopy is for voters. Open then verifies every value, and the store removes
	// no file after a read error in recovery, until RetryRecovery succeeds or AbandonUnreadFiles is called.
	MayHoldLastCopy bool
	// KeepsBatchHashes is for voters with TLS, which sign each batch that they send. See GetProof.
	KeepsBatchHashes bool
	// TrackRequests keeps the results of the last RequestWindow request IDs. Voters need it.
	TrackRequests bool
	RequestWindow int

	// WorkerCount bounds the goroutines of a call that encodes or decodes a snapshot, loads a checkpoint, flushes, compacts or archives.
	WorkerCount int
	// SegmentSize is the size in bytes by which a segment is written to disk.
	SegmentSize int64
	// MaxBacklogLength bounds the full segments that wait in memory for a slow or failed disk (I10).
	MaxBacklogLength int
	// CheckpointInterval is about the least number of bytes that a checkpoint must free, or
	// spare recovery. The actual interval grows with the size of the store.
	CheckpointInterval int64
	// PurgeInterval is the time between two purges of dead data. It grows with the size of a checkpoint.
	PurgeInterval time.Duration
}

// ComputeWorkerCount returns the Options.WorkerCount that leaves half of processorCount to the journal and to clients.
func ComputeWorkerCount(processorCount int) int { return min(max(processorCount/2, 1), maxWorkerCount) }

// Retention bounds the history: the batches that watches and followers can
// resume from, and the cursors that can be read. A batch is trimmed once it is
// MinAge old and any maximum is exceeded, or a Compact request covers it.
type Retention struct {
	// MinAge lets every reader that keeps up see a batch, however large.
	MinAge   time.Duration
	MaxAge   time.Duration
	MaxBytes int64
	// MaxChanges counts changed keys and batches, and so bounds the memory that
	// the history needs: 64 bytes for a key, and about 128 for a batch.
	MaxChanges int64
}

func (o Options) applyDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.Retention.MaxAge = cmp.Or(o.Retention.MaxAge, time.Hour)
	o.Retention.MinAge = cmp.Or(o.Retention.MinAge, min(5*time.Second, o.Retention.MaxAge))
	o.Retention.MaxBytes = cmp.Or(o.Retention.MaxBytes, 2<<30)
	o.Retention.MaxChanges = cmp.Or(o.Retention.MaxChanges, 1<<20)
	o.WorkerCount = cmp.Or(o.WorkerCount, 1)
	o.SegmentSize = cmp.Or(o.SegmentSize, 8<<20)
	o.MaxBacklogLength = cmp.Or(o.MaxBacklogLength, DefaultMaxBacklogLength)
	o.CheckpointInterval = cmp.Or(o.CheckpointInterval, 16*o.SegmentSize)
	o.PurgeInterval = cmp.Or(o.PurgeInterval, time.Minute)
	if o.RequestWindow = cmp.Or(o.RequestWindow, 1<<21); !o.TrackRequests {
		o.RequestWindow = 0
	}
	return o
}
