package backup

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
)

const (
	maxCatchUpCount     = 20
	maxMultiGetKeyCount = 1000
	mergedPageSize      = 2 << 20
)

// spooledRecord is the position in Source.Spool of a key's state at cursor.
type spooledRecord struct {
	position frameReader
	cursor   uint64
}

// watchedCopy computes the final section from the base section and the keys that a watch reports as changed.
// Only the keys that changed during its last catch-up are read at an exact cursor.
type watchedCopy struct {
	Source
	changes *changeTracker
	// spool receives the records without the values that the base section supplies, and then one frame for each read of a changed key.
	spool   frameWriter
	records map[string]spooledRecord
}

func (s Source) copyWithWatch(ctx context.Context, frames *frameWriter, version uint32) (Summary, *api.GetClusterStateResponse, error) {
	return s.runWatchedPass(ctx, frames, version, s.newInitialOptions(), func(page *api.ListResponse) error {
		err := frames.writeFrame(page)
		for _, record := range page.Records {
			record.Value = nil
		}
		return err
	})
}

// runWatchedPass lists all records, and then writes the final section. takeValues
// receives each page of that list, and removes the values that the final section does not need.
func (s Source) runWatchedPass(ctx context.Context, frames *frameWriter, version uint32, firstOptions *api.ReadOptions, takeValues func(*api.ListResponse) error) (Summary, *api.GetClusterStateResponse, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &watchedCopy{Source: s, spool: frameWriter{output: s.Spool}, records: map[string]spooledRecord{}}
	_, options, err := s.writeBaseSection(ctx, firstOptions, func(page *api.ListResponse) error {
		if c.changes == nil {
			c.changes = startChangeTracker(ctx, s.Node, page.Header)
		}
		if err := takeValues(page); err != nil {
			return err
		}
		return c.spool.writeFrame(page)
	})
	if err != nil {
		return Summary{}, nil, err
	}
	for range maxCatchUpCount {
		options.AtCursor = 0
		if err := c.fetchChangedRecords(ctx, options); err != nil {
			return Summary{}, nil, err
		}
		state, err := s.readFinalState(ctx, options, version)
		if err != nil {
			return Summary{}, nil, err
		}
		header, err := c.fetchFinalRecords(ctx, options)
		if IsTrimmed(err) {
			continue
		} else if err != nil {
			return Summary{}, nil, err
		}
		summary, err := c.writeMergedSection(frames, header)
		return summary, state, err
	}
	return Summary{}, nil, fmt.Errorf("after %d attempts to catch up with the writes: %w", maxCatchUpCount, errTrimmed)
}

// fetchFinalRecords brings c.records to options.AtCursor or, if that is 0, to the node's cursor.
func (c *watchedCopy) fetchFinalRecords(ctx context.Context, options *api.ReadOptions) (*api.Header, error) {
	page, err := c.listPage(ctx, &api.ListRequest{KeysOnly: true, Limit: 1, Options: options})
	if err != nil {
		return nil, err
	}
	options.AtCursor = page.Header.Cursor
	return page.Header, c.fetchChangedRecords(ctx, options)
}

// fetchChangedRecords reads each key that has changed since it was last read.
func (c *watchedCopy) fetchChangedRecords(ctx context.Context, options *api.ReadOptions) error {
	if err := c.changes.waitForCursor(max(options.MinCursor, options.AtCursor), c.Timeout); err != nil {
		return err
	}
	keys := c.changes.listKeysChangedAfter(func(key string) uint64 { return c.records[key].cursor })
	for group := range slices.Chunk(keys, maxMultiGetKeyCount) {
		if err := c.fetchRecords(ctx, group, options); err != nil {
			return err
		}
	}
	return nil
}

// fetchRecords raises options.MinCursor, so that no record is newer than the backup's cursor.
func (c *watchedCopy) fetchRecords(ctx context.Context, keys [][]byte, options *api.ReadOptions) error {
	callContext, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	response, err := c.Node.MultiGet(callContext, &api.MultiGetRequest{Keys: keys, Options: options})
	// A response above the node's size limit gives InvalidArgument, one above the client's gives ResourceExhausted, and a large one on a slow link gives DeadlineExceeded.
	if code := status.Code(err); (code == codes.InvalidArgument || code == codes.ResourceExhausted || code == codes.DeadlineExceeded) && len(keys) > 1 {
		// The first key is read alone, so that an unresponsive node costs only one more timeout.
		if err := c.fetchRecords(ctx, keys[:1], options); err != nil {
			return err
		}
		for group := range slices.Chunk(keys[1:], len(keys)/2) {
			if err := c.fetchRecords(ctx, group, options); err != nil {
				return err
			}
		}
		return nil
	} else if err != nil {
		return err
	}
	options.MinCursor = response.Header.Cursor
	for i, record := range response.Records {
		position := frameReader{file: c.Spool, offset: c.spool.offset, checksum: c.spool.checksum}
		c.records[string(keys[i])] = spooledRecord{position, response.Header.Cursor}
		if err := c.spool.writeFrame(record); err != nil {
			return err
		}
	}
	return nil
}

// mergeRecords yields the base section with c.records applied, in key order. A deleted key has version 0.
func (c *watchedCopy) mergeRecords(yield func(*api.Record, error) bool) {
	changedKeys := slices.Sorted(maps.Keys(c.records))
	yieldChanged := func() bool {
		record, position := &api.Record{}, c.records[changedKeys[0]].position
		changedKeys = changedKeys[1:]
		return yield(record, position.readFrame(record))
	}
	for record, err := range readRecords(frameReader{file: c.Spool}) {
		for len(changedKeys) > 0 && bytes.Compare([]byte(changedKeys[0]), record.GetKey()) < 0 {
			if !yieldChanged() {
				return
			}
		}
		if _, isChanged := c.records[string(record.GetKey())]; !isChanged && !yield(record, err) {
			return
		}
	}
	for len(changedKeys) > 0 {
		if !yieldChanged() {
			return
		}
	}
}

func (c *watchedCopy) writeMergedSection(frames *frameWriter, header *api.Header) (Summary, error) {
	summary, page, pageSize := Summary{Header: header}, &api.ListResponse{Header: header}, 0
	for record, err := range c.mergeRecords {
		if err != nil {
			return summary, err
		}
		if record.Version == 0 {
			continue
		}
		if pageSize >= mergedPageSize {
			page.NextKey = record.Key
			if err := frames.writeFrame(page); err != nil {
				return summary, err
			}
			page, pageSize = &api.ListResponse{Header: header}, 0
		}
		page.Records, pageSize = append(page.Records, record), pageSize+record.SizeVT()
		summary.RecordCount++
	}
	return summary, frames.writeFrame(page)
}
