package service

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
)

// Event is the change of one key. It may refer to the journal, and must not be modified.
type Event struct {
	// Record is the key's new state, with zero Metadata for a delete.
	kv.Record
	Cursor uint64
	// Author and Time are as in archive.Change.
	Author []byte
	Time   time.Time
	// Previous is the key's state before, if the format asks for it and it is retained.
	Previous kv.Record
}

// EventFormat is an API's encoding of events. Watches with the same *EventFormat share the encoded bytes.
type EventFormat struct {
	WithPrevious bool
	// AppendEvent must not retain event.
	AppendEvent func(buffer []byte, event *Event) []byte
}

// EncodedEvents is consecutive events in the format of a watch.
type EncodedEvents struct {
	Buffer *admission.SharedBuffer
	// Source lets the caller drop Buffer, and load it again later. Events from an archive have the zero value.
	Source EventSource
}

// EventSource names encoded events without keeping any of their memory alive.
type EventSource struct {
	watch *Watch
	run   eventRun
}

// eventRun identifies consecutive changes of one chunk, and all that their encoding depends on.
type eventRun struct {
	format     *EventFormat
	batchIndex uint64
	start      changePosition
	endIndex   int
	// trimCursor is 0 unless it hides the previous record of one of the changes.
	trimCursor uint64
}

// encodedRun covers only the first changeCount changes of its run if previous values make it large.
type encodedRun struct {
	buffer      admission.SharedBuffer
	changeCount int
}

// eventCache parses each batch and encodes each run of changes once for all
// watches. A watch keeps no entry alive, so the capacities bound the memory (I10).
type eventCache struct {
	history *historyReader
	blocks  cache[uint64, *changeBlock]
	runs    cache[eventRun, *encodedRun]
	// newest spares the watches that keep up a search of the journal.
	newest atomic.Pointer[changeBlock]
}

func newEventCache(reader *store.Reader, capacity int) *eventCache {
	c := &eventCache{history: newHistoryReader(reader)}
	c.blocks.capacity, c.runs.capacity = 2*capacity/3, capacity/3
	return c
}

func (c *eventCache) expireEntries() {
	c.newest.Store(nil)
	c.blocks.expireEntries()
	c.runs.expireEntries()
}

// getBlockAfter returns the block that holds cursor + 1, which the store must have reached. isSequential is as in readBatch.
func (c *eventCache) getBlockAfter(cursor uint64, isSequential bool) (*changeBlock, error) {
	if block := c.newest.Load(); block != nil && block.afterCursor <= cursor && cursor < block.lastCursor {
		return block, nil
	}
	index, err := c.history.store.FindIndex(cursor)
	if err != nil {
		return nil, err
	}
	return c.getBlock(index+1, isSequential)
}

func (c *eventCache) getBlock(batchIndex uint64, isSequential bool) (*changeBlock, error) {
	return c.blocks.getValue(batchIndex, func() (*changeBlock, int, error) {
		source, err := c.history.readBatch(batchIndex, isSequential)
		if err != nil {
			return nil, 0, err
		}
		block, size := newChangeBlock(source)
		return block, size, nil
	})
}

// LoadBuffer returns the events again, unless they are trimmed. Any goroutine may call it.
func (s EventSource) LoadBuffer() (*admission.SharedBuffer, error) {
	encoded, err := s.getEncodedRun()
	if err != nil {
		return nil, err
	}
	return &encoded.buffer, nil
}

func (s EventSource) getEncodedRun() (*encodedRun, error) {
	events := s.watch.service.events
	return events.runs.getValue(s.run, func() (*encodedRun, int, error) {
		const isSequential = false
		block, err := events.getBlock(s.run.batchIndex, isSequential)
		if err != nil {
			return nil, 0, err
		}
		encoded, err := s.encodeChanges(block, block.chunks[s.run.start.chunkIndex].changes[s.run.start.changeIndex:s.run.endIndex])
		return encoded, len(encoded.buffer.Data), err
	})
}

func (s EventSource) encodeChanges(block *changeBlock, changes []batch.SavedChange) (encoded *encodedRun, err error) {
	data, value, previousValue := valueBuffers.Get().(*[]byte), valueBuffers.Get().(*[]byte), valueBuffers.Get().(*[]byte)
	defer valueBuffers.Put(data)
	defer valueBuffers.Put(value)
	defer valueBuffers.Put(previousValue)
	var event Event
	for encoded, *data = new(encodedRun), (*data)[:0]; encoded.changeCount < len(changes) && len(*data) < maxUpdateSize; encoded.changeCount++ {
		if event, err = s.watch.service.decodeChange(block, &changes[encoded.changeCount], value); err != nil {
			return encoded, err
		}
		if s.run.format.WithPrevious && event.Cursor > s.run.trimCursor {
			if event.Previous, err = s.readPrevious(block, &changes[encoded.changeCount], *previousValue); err != nil {
				return encoded, err
			}
			*previousValue = event.Previous.Value
		}
		*data = s.run.format.AppendEvent(*data, &event)
	}
	encoded.buffer.Data = append([]byte(nil), *data...)
	return encoded, nil
}

// readPrevious returns no record if it is trimmed, as in etcd.
func (s EventSource) readPrevious(block *changeBlock, c *batch.SavedChange, buffer []byte) (kv.Record, error) {
	// Other watches wait for this read, so it must not end with the context of one.
	view := View{ctx: context.Background(), service: s.watch.service, cursor: c.Cursor - 1, showsExpired: true}
	view.isLocalOnly = s.watch.service.getMissingPrevious(block).changes[c] // The watch has asked every peer for those.
	record, err := view.Get(c.Key, buffer)
	if errors.Is(err, store.ErrTrimmed) || errors.Is(err, errWouldWait) {
		return kv.Record{}, nil
	}
	return record, err
}

// decodeChange returns an event that is valid until buffer is used again.
func (s *Service) decodeChange(block *changeBlock, c *batch.SavedChange, buffer *[]byte) (_ Event, err error) {
	value := c.Value.Data
	if c.Value.IsCompressed() {
		*buffer, err = s.options.Store.GetHead().Dictionaries.AppendDecoded((*buffer)[:0], c.Value)
		value = *buffer
	}
	return Event{Record: kv.Record{Key: c.Key, Value: value, Metadata: c.Metadata}, Cursor: c.Cursor, Author: c.Author, Time: block.time}, err
}
