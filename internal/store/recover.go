package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// recoverState loads the newest intact checkpoint and replays the segments after it.
//
// Everything in the store can be copied from a peer again, so corruption is not
// an error: it shortens the recovered prefix or leaves values missing. Files that
// recovery cannot use are left for the next checkpoint to remove.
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
	checkpointID, err := s.loadNewestCheckpoint()
	if err != nil {
		return err
	}
	firstLogID := s.journal.getBase().location.Segment
	var buffer segment.Buffer
	for _, name := range names {
		switch {
		case name.Kind == segment.KindLog && name.ID >= firstLogID:
			err = s.replayLog(name, &buffer)
		case name.Kind == segment.KindValues && name.ID > checkpointID:
			err = s.replayValues(name)
		}
		if err = s.ignoreCorruption(name, err); err != nil {
			return err
		}
	}
	s.refreshHead()
	return nil
}

// ignoreCorruption logs err and returns nil if err means that the file is damaged or unreadable.
func (s *state) ignoreCorruption(name segment.Name, err error) error {
	if errors.Is(err, segment.ErrCorrupt) || errors.Is(err, chunk.ErrCorrupt) || errors.Is(err, batch.ErrCorrupt) || vfs.IsUnreadable(err) {
		s.options.Logger.Warn("skipping corrupt data", "file", name.String(), "error", err)
		return nil
	}
	if err != nil {
		return fmt.Errorf("%v in %s: %w", name, s.options.Directory, err)
	}
	return nil
}

// loadNewestCheckpoint returns the checkpoint's ID, or 0 if it starts from an empty state.
func (s *Store) loadNewestCheckpoint() (uint32, error) {
	for _, name := range slices.Backward(s.planner.checkpoints) {
		err := s.loadCheckpoint(name)
		if err == nil {
			return name.ID, nil
		}
		if err := s.ignoreCorruption(name, err); err != nil {
			return 0, err
		}
	}
	s.resetState(s.newEmptySnapshot(), 0)
	return 0, nil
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
	decoder := chunk.NewDecoder(s.options.RequestWindow, func(id uint32) bool { return s.segments[id] != nil })
	for len(body) > 0 {
		var data []byte
		if data, body, err = chunk.Split(body); err != nil {
			return err
		}
		if err := decoder.AddChunk(data); err != nil {
			return err
		}
	}
	snapshot, err := decoder.GetSnapshot()
	if err != nil {
		return err
	}
	s.resetState(snapshot, binary.LittleEndian.Uint32(footer))
	return nil
}

// replayLog applies the batches of a segment that continue the journal. Those
// that do not are before the checkpoint, or after a segment that was lost.
func (s *Store) replayLog(name segment.Name, buffer *segment.Buffer) error {
	body, offset, err := s.directory.ReadLog(name, buffer)
	if err != nil {
		return err
	}
	batches, parseErr := batch.ParseAll(body)
	for _, b := range batches {
		if b.CheckFollows(s.GetHead().Position) == nil {
			if err := s.verifyBatch(b); err != nil {
				return err
			}
			s.applyBatch(b, index.Location{Segment: name.ID, Offset: uint32(offset)})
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
