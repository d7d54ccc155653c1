package backup

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// Backup is a backup file whose checksums are verified.
type Backup struct {
	Summary
	HasKeyWithTTL bool
	// OrphanedKeyCount is the number of keys with a TTL or a lease in a backup without the cluster state, which the CLI
	// of 0.1.0 took of a later cluster. Their remaining time is unknown, so RecordCount and ReadRecords omit them.
	OrphanedKeyCount int
	// Cluster holds permissions, revocations, settings and leases, and the uptime that
	// the deadlines of leases refer to. It is zero in a backup of format version 1.
	Cluster batch.Cluster
	// RetainedRequests holds the request IDs that came without a cursor. Unless HasRequestIDs, it is empty and marked incomplete.
	RetainedRequests *requests.Retained
	baseCursor       uint64
	// base and final are positioned at the start of each section.
	base, final frameReader
}

// Open reads the whole file once, and returns an error if it is truncated or corrupt.
func Open(file io.ReaderAt) (*Backup, error) {
	frames, version, err := newFrameReader(file)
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
		if err := b.checkHeader(page.Header); err != nil {
			return nil, err
		}
		if version == batch.FormatVersion1 {
			recordCount := len(page.Records)
			page.Records = slices.DeleteFunc(page.Records, hasLease)
			b.OrphanedKeyCount += recordCount - len(page.Records)
		}
		b.Summary = Summary{Header: page.Header, RecordCount: b.RecordCount + len(page.Records)}
		b.HasKeyWithTTL = b.HasKeyWithTTL || slices.ContainsFunc(page.Records, hasTTL)
	}
	if version >= batch.FormatVersion2 {
		b.Cluster, err = b.readClusterState(&frames, version)
	}
	if err == nil && version >= batch.FormatVersion3 {
		b.RetainedRequests, err = readRequestIDs(&frames)
	}
	if err == nil {
		err = frames.checkEndOfFile()
	}
	b.HasRequestIDs = b.RetainedRequests != nil
	if !b.HasRequestIDs {
		b.RetainedRequests = requests.NewRetained()
		b.RetainedRequests.IncompleteUntil = b.Cluster.Uptime + requests.RetentionDuration
	}
	return b, err
}

// ReadClusterID returns the cluster ID in the first page of file, without verifying the other pages.
func ReadClusterID(file io.ReaderAt) (string, error) {
	frames, _, err := newFrameReader(file)
	if err != nil {
		return "", err
	}
	var page api.ListResponse
	err = frames.readFrame(&page)
	return page.Header.GetClusterId(), err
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
	changes, err := clusterstate.ParseChanges(response.State)
	state := new(clusterstate.State).ApplyChanges(changes...)
	return batch.Cluster{FormatVersion: version, Uptime: time.Duration(response.UptimeNs), State: state}, err
}

func hasLease(record *api.Record) bool { return record.GetLease() != 0 }

func hasTTL(record *api.Record) bool { return lease.IsFixed(record.GetLease()) }

// ReadRecords yields the records at the backup's cursor, in key order.
func (b *Backup) ReadRecords(yield func(kv.Record, error) bool) {
	nextBase, stop := iter.Pull2(readRecords(b.base))
	defer stop()
	base := baseReader{readNext: nextBase}
	for record, err := range readRecords(b.final) {
		if b.OrphanedKeyCount > 0 && hasLease(record) {
			continue
		}
		if err == nil && record.Version <= b.baseCursor {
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
