package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"iter"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// cursorGap separates a restored cluster's cursors from those that the old one
// assigned after the backup. No version is then assigned twice, and an old
// cursor reads as trimmed even through an API that carries no cluster ID.
const cursorGap = 1_000_000_000_000

// Backup is a backup file whose checksums are verified.
type Backup struct {
	Summary
	baseCursor uint64
	// base and final are positioned at the start of each section.
	base, final frameReader
}

// Open reads the whole file once, and returns an error if it is truncated or corrupt.
func Open(file io.ReaderAt) (*Backup, error) {
	frames, err := newFrameReader(file)
	if err != nil {
		return nil, err
	}
	b := &Backup{base: frames}
	for page, err := range frames.readSection {
		if err != nil {
			return nil, err
		}
		b.baseCursor = cmp.Or(b.baseCursor, page.Header.GetCursor())
	}
	b.final = frames
	for page, err := range frames.readSection {
		if err != nil {
			return nil, err
		}
		b.Summary = Summary{Header: page.Header, RecordCount: b.RecordCount + len(page.Records)}
	}
	return b, nil
}

// GetRestoreCursor returns the cursor at which a cluster restored from b starts.
func (b *Backup) GetRestoreCursor() uint64 {
	return b.Header.GetCursor() + cursorGap
}

// ReadRecords yields the records at the backup's cursor, in key order.
func (b *Backup) ReadRecords(yield func(kv.Record, error) bool) {
	nextBase, stop := iter.Pull2(readRecords(b.base))
	defer stop()
	for record, err := range readRecords(b.final) {
		if err == nil && record.Version <= b.baseCursor {
			record.Value, err = findValue(nextBase, record)
		}
		if err != nil {
			yield(kv.Record{}, err)
			return
		}
		metadata := kv.Metadata{
			Version: record.Version, CreateVersion: record.CreateVersion, PutCount: record.PutCount,
			ValueHash: kv.HashValue(record.Value),
		}
		if !yield(kv.Record{Key: record.Key, Value: record.Value, Metadata: metadata}, nil) {
			return
		}
	}
}

func readRecords(frames frameReader) iter.Seq2[*api.Record, error] {
	return func(yield func(*api.Record, error) bool) {
		for page, err := range frames.readSection {
			if err != nil {
				yield(nil, err)
			}
			for _, record := range page.GetRecords() {
				if !yield(record, nil) {
					return
				}
			}
		}
	}
}

// findValue advances the base section to the value of record.
func findValue(nextBase func() (*api.Record, error, bool), record *api.Record) ([]byte, error) {
	for {
		candidate, err, exists := nextBase()
		switch {
		case err != nil:
			return nil, err
		case !exists:
			return nil, fmt.Errorf("the backup lacks the value of key %q at version %d", record.Key, record.Version)
		case candidate.Version == record.Version && bytes.Equal(candidate.Key, record.Key):
			return candidate.Value, nil
		}
	}
}
