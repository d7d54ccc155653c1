package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// sectionReader reads the records of format versions 1 to 3, which have two sections in key order:
//
//   - The base section has every record, read at whatever cursor the node had
//     reached. Its first page's cursor is the base cursor.
//   - The final section has every key at the backup's cursor, but only the values
//     that are newer than the base cursor.
//
// A section is a sequence of api.ListResponse, of which only the last has no next_key. From version 2 on, one
// api.GetClusterStateResponse follows, and from version 3 on the request IDs. Before version 3 the first
// checksum has the seed 0, so only the number of sections shows that the first line is intact.
type sectionReader struct {
	baseCursor uint64
	// base and final are positioned at the start of each section.
	base, final     frameReader
	omitsLeasedKeys bool
}

func (b *Backup) openSections(frames *frameReader, version uint32) (err error) {
	sections := &sectionReader{base: *frames, omitsLeasedKeys: version == batch.FormatVersion1}
	b.ReadRecords = sections.readRecords
	for page, err := range frames.readSection {
		if err != nil {
			return err
		}
		sections.baseCursor = cmp.Or(sections.baseCursor, page.Header.GetCursor())
	}
	sections.final = *frames
	for page, err := range frames.readSection {
		if err != nil {
			return err
		}
		if err := b.checkHeader(page.Header); err != nil {
			return err
		}
		if sections.omitsLeasedKeys {
			recordCount := len(page.Records)
			page.Records = slices.DeleteFunc(page.Records, hasLease)
			b.OrphanedKeyCount += recordCount - len(page.Records)
		}
		b.Summary = Summary{Header: page.Header, RecordCount: b.RecordCount + len(page.Records)}
		b.HasKeyWithTTL = b.HasKeyWithTTL || slices.ContainsFunc(page.Records, hasTTL)
	}
	if version >= batch.FormatVersion2 {
		b.Cluster, err = b.readClusterState(frames, version)
	}
	return err
}

// checkHeader returns an error unless header shows the same state as the pages of the final section so far.
func (b *Backup) checkHeader(header *api.Header) error {
	if b.Header != nil && (header.GetClusterId() != b.Header.ClusterId || header.GetCursor() != b.Header.Cursor) {
		return fmt.Errorf("the backup mixes cursor %d of cluster %s with cursor %d of cluster %s",
			b.Header.Cursor, b.Header.ClusterId, header.GetCursor(), header.GetClusterId())
	}
	return nil
}

func (b *Backup) readClusterState(frames *frameReader, version uint32) (batch.Cluster, error) {
	var response api.GetClusterStateResponse
	if err := frames.readFrame(&response); err != nil {
		return batch.Cluster{}, err
	}
	if err := b.checkHeader(response.Header); err != nil {
		return batch.Cluster{}, err
	}
	return parseCluster(version, response.UptimeNs, response.State)
}

func hasLease(record *api.Record) bool { return record.GetLease() != 0 }

func hasTTL(record *api.Record) bool { return lease.IsTTLDeadline(record.GetLease()) }

func (r *sectionReader) readRecords(yield func(kv.Record, error) bool) {
	nextBase, stop := iter.Pull2(readSectionRecords(r.base))
	defer stop()
	base := baseReader{readNext: nextBase}
	for record, err := range readSectionRecords(r.final) {
		if r.omitsLeasedKeys && hasLease(record) {
			continue
		}
		if err == nil && record.Version <= r.baseCursor {
			record.Value, err = base.findValue(record)
		}
		if errors.Is(err, errValueAbsent) && hasTTL(record) {
			continue // The node took it for expired in the base section, and then tightened its estimate of the time.
		}
		if err != nil {
			yield(kv.Record{}, err)
			return
		}
		metadata := kv.Metadata{
			Version: record.Version, CreateVersion: record.CreateVersion, PutCount: record.PutCount,
			ValueHash: kv.HashValue(record.Value), Lease: record.GetLease(),
		}
		if !yield(kv.Record{Key: record.Key, Value: record.Value, Metadata: metadata}, nil) {
			return
		}
	}
}

func readSectionRecords(frames frameReader) iter.Seq2[*api.Record, error] {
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

var errValueAbsent = errors.New("the backup lacks the value")

// baseReader reads the base section in step with the final one.
type baseReader struct {
	readNext func() (*api.Record, error, bool)
	current  *api.Record
}

// findValue advances to the key of record, and returns its value.
func (r *baseReader) findValue(record *api.Record) ([]byte, error) {
	for bytes.Compare(r.current.GetKey(), record.Key) < 0 {
		next, err, exists := r.readNext()
		if err != nil {
			return nil, err
		}
		if !exists {
			break
		}
		r.current = next
	}
	if !bytes.Equal(r.current.GetKey(), record.Key) {
		return nil, fmt.Errorf("%w of key %q at version %d", errValueAbsent, record.Key, record.Version)
	}
	if r.current.GetVersion() != record.Version {
		return nil, fmt.Errorf("the backup has the value of key %q at version %d, expected version %d", record.Key, r.current.GetVersion(), record.Version)
	}
	return r.current.GetValue(), nil
}

// readSection yields the pages of the section at the reader's position.
func (r *frameReader) readSection(yield func(*api.ListResponse, error) bool) {
	for {
		page := &api.ListResponse{}
		if err := r.readFrame(page); !yield(page, err) || err != nil || len(page.GetNextKey()) == 0 {
			return
		}
	}
}
