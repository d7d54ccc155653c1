package store

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// recoverState loads the newest intact checkpoint and replays the segments after it.
//
// Corruption is not an error: it shortens the recovered prefix or leaves values missing,
// and peers supply the rest. Files that recovery cannot use are left for the next
// checkpoint to remove. A read error is no proof of corruption; see unreadFiles.
func (s *Store) recoverState(names []segment.Name) error {
	for _, name := range names {
		s.buffers.lastID = name.ID
		if name.Kind == segment.KindCheckpoint {
			s.planner.checkpoints = append(s.planner.checkpoints, name)
			continue
		}
		opened, err := s.directory.OpenSegment(name)
		if err != nil {
			return err
		}
		s.segments[name.ID] = opened
	}
	err := s.loadNewestCheckpoint()
	if err != nil {
		return err
	}
	s.replayLogID = s.journal.getBase().location.Segment
	var buffer segment.Buffer
	for _, name := range names {
		switch {
		case name.Kind == segment.KindLog && name.ID >= s.replayLogID:
			err = s.replayLog(name, &buffer)
		case name.Kind == segment.KindValues && name.ID > s.checkpointID:
			err = s.replayValues(name)
		}
		if err = s.skipFile(name, err); err != nil {
			return err
		}
	}
	s.journal.restoreAges()
	s.refreshHead()
	if s.options.MayHoldLastCopy {
		// The replay has verified the values of its batches.
		s.verifyValues(context.Background(), func(name segment.Name) bool { return name.Kind == segment.KindValues || name.ID <= s.replayLogID })
	}
	return nil
}

// skipFile returns nil if recovery continues after err, the result of its use of the named file.
func (s *Store) skipFile(name segment.Name, err error) error {
	if s.options.MayHoldLastCopy && vfs.IsUnreadable(err) {
		s.planner.unread.addFile(name, err)
	}
	return s.ignoreCorruption(name, err)
}

// ignoreCorruption logs err and returns nil if err means that the file is damaged or unreadable.
func (s *state) ignoreCorruption(name segment.Name, err error) error {
	if isDamage(err) {
		s.options.Logger.Warn("skipping corrupt data", "file", name.String(), "error", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("%v in %s: %w", name, s.options.Directory, err)
	}
	return nil
}

// loadNewestCheckpoint starts from an empty state if no checkpoint is intact.
func (s *Store) loadNewestCheckpoint() error {
	for _, name := range slices.Backward(s.planner.checkpoints) {
		err := s.loadCheckpoint(name)
		if err == nil {
			s.checkpointID = name.ID
			return nil
		}
		if err := s.skipFile(name, err); err != nil {
			return err
		}
	}
	s.resetState(s.newEmptySnapshot(), 0)
	return nil
}

func (s *Store) loadCheckpoint(name segment.Name) error {
	body, footer, err := s.directory.ReadFile(name, new(segment.Buffer))
	if err != nil {
		return err
	}
	if len(footer) != 4 {
		return fmt.Errorf("%w: footer has %d bytes, expected 4", segment.ErrCorrupt, len(footer))
	}
	s.checkpointSize = int64(len(body))
	decoder := chunk.NewDecoder(s.options.RequestWindow, s.options.WorkerCount, func(id uint32) bool { return s.segments[id] != nil })
	var chunks [][]byte
	splitErr := chunk.VisitChunks(body, func(data []byte) error {
		chunks = append(chunks, data)
		return nil
	})
	if err := cmp.Or(decoder.AddChunks(chunks), splitErr); err != nil {
		return err
	}
	snapshot, err := decoder.GetSnapshot()
	if err != nil {
		return err
	}
	s.resetState(snapshot, binary.LittleEndian.Uint32(footer))
	s.lacksRequests = s.options.TrackRequests && omitsRequests(snapshot)
	return nil
}

// omitsRequests reports whether snapshot was encoded without its request IDs. A voter's
// own checkpoint can have evicted every recent ID too, but it keeps the retained ones.
func omitsRequests(snapshot chunk.Snapshot) bool {
	return snapshot.Requests.GetEvictedCursor() >= snapshot.Position.Cursor &&
		snapshot.RetainedRequests.IncompleteUntil >= snapshot.Cluster.Uptime+requests.RetentionDuration
}

// replayLog applies the batches of a segment that continue the journal. Those
// that do not are before the checkpoint, or after a segment that was lost.
func (s *Store) replayLog(name segment.Name, buffer *segment.Buffer) error {
	body, offset, err := s.directory.ReadLog(name, buffer)
	if err != nil {
		return err
	}
	batches, parseErr := batch.ParseAll(body)
	syncutil.RunTasks(s.options.WorkerCount, len(batches), func(_, i int) {
		if batches[i].GetIndex() > s.GetHead().Index {
			batches[i].GetValueHashes()
		}
	})
	for _, b := range batches {
		if b.CheckFollows(s.GetHead().Position) == nil {
			if err := s.verifyBatch(b); err != nil {
				return err
			}
			s.applyBatch(b, index.Location{Segment: name.ID, Offset: uint32(offset)}, nil)
		}
		offset += b.GetSize()
	}
	return parseErr
}

// replayValues points the index at the values that were filled or compacted
// after the checkpoint began. Reads verify them.
func (s *Store) replayValues(name segment.Name) error {
	entries, err := s.directory.ReadValueEntries(name)
	for group := range slices.Chunk(entries, index.GroupLength) {
		s.index.PrefetchKeys(len(group), func(i int) []byte { return group[i].Key })
		for _, entry := range group {
			value, found := s.index.FindValue(entry.Key, entry.Version)
			if found && compression.ValidateSizes(int(value.ValueSize), int(entry.Size)) == nil {
				s.index.SetLocation(value.ID, index.Location{Segment: name.ID, Offset: entry.Offset}, entry.Size)
			}
		}
	}
	return err
}
