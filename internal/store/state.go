package store

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/deltalog"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/store/rwlock"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// state is the memory that all roles of a store share.
type state struct {
	options   Options
	directory *segment.Directory
	// head is replaced only under mutex. Revisions beyond it may already be in the
	// index, where no read can select them.
	head    atomic.Pointer[Head]
	changed syncutil.Signal
	// batchSignals is a ring that is addressed by batch index.
	batchSignals  [32]syncutil.Signal
	readPin       readPin
	subscriberPin readPin
	// joinerPin holds the backlogs of the subscribers that lack values.
	joinerPin  readPin
	archivePin archivePin
	valueCache valueCache
	// deltaLog is set by the first resetState.
	deltaLog *deltalog.Log
	// closed is set under the mutex of every role that writes.
	closed atomic.Bool

	// mutex guards the fields below. It is never held across I/O, a page fault in
	// a segment, or a caller's function.
	mutex            *rwlock.Mutex
	index            *index.Index
	requests         *requests.Table
	retainedRequests *requests.Retained
	journal          journal
	proofs           proofQueue
	segments         map[uint32]*segment.Segment // has every segment that index or journal refers to
	pins             map[*Export]struct{}
	// staged is nil unless an Install is staged at stagedCursor. Its writers also hold maintenanceMutex.
	staged       *index.Index
	stagedCursor uint64
	// lacksRequests is Head.LacksRequests.
	lacksRequests bool
	// hasUnsavedHashes is set if the index has hashes that recovery would have to compute again.
	hasUnsavedHashes bool
	// corruptIndex is the newest batch that was found corrupt. Trimming passes it at once.
	corruptIndex uint64
	// hasDamagedFile is set from the discovery of damage that would end recovery early, until a checkpoint is required.
	hasDamagedFile bool
	// suspectFiles is the files that recovery needs and that have failed a read, until they are read again.
	suspectFiles []segment.Name
	// Recovery loads the checkpoint with checkpointID, unless that is 0, and replays the log from replayLogID on.
	checkpointID, replayLogID uint32
	checkpointSize            int64
	counters                  Counters
}

// resetState replaces the state with snapshot. The batches after it will be in
// segments from firstLogID on. The caller holds the mutex.
func (s *state) resetState(snapshot chunk.Snapshot, firstLogID uint32) {
	s.index, s.requests, s.retainedRequests, s.journal = snapshot.Index, snapshot.Requests, snapshot.RetainedRequests, journal{}
	s.journal.records.Append(batchRecord{
		position:      snapshot.Position,
		cluster:       snapshot.Cluster,
		membership:    snapshot.Membership,
		dictionaries:  new(snapshot.Dictionaries),
		compactCursor: snapshot.CompactCursor,
		live:          s.index.GetTotals().Live,
		location:      index.Location{Segment: firstLogID},
		historyEnd:    s.index.GetHistoryEnd(),
		requestsEnd:   s.requests.GetEnd(),
		retainedEnd:   s.retainedRequests.GetEnd(),
	})
	s.proofs = proofQueue{firstIndex: snapshot.Position.Index + 1}
	clear(s.pins)
	s.resetDeltaLog()
	s.staged, s.stagedCursor, s.lacksRequests = nil, 0, false
	s.publishHead(snapshot.ClusterID)
}

func (s *state) newEmptySnapshot() chunk.Snapshot {
	return chunk.Snapshot{
		Header: chunk.Header{Position: batch.Genesis, Cluster: batch.Cluster{FormatVersion: batch.FormatVersion1}},
		Index:  index.New(), Requests: requests.NewTable(s.options.RequestWindow), RetainedRequests: requests.NewRetained(),
	}
}

// drawJitter returns a number from 0 to limit that is fixed for each sequence, and
// differs between nodes. All nodes apply the same batches, so equal thresholds
// would make them all write at the same moment, and a quorum hides a slow disk only
// while the others are fast.
func (s *state) drawJitter(limit int64, sequence uint64) int64 {
	return int64(xxh3.HashStringSeed(s.options.NodeName, sequence) % uint64(limit+1))
}
