package backup

import (
	"fmt"
	"maps"
	"slices"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/lease"
)

// snapshotReader merges the snapshot and the tail of format version 4.
type snapshotReader struct {
	start frameReader
	// tail holds the position of each key's last record in the tail.
	tail map[string]frameReader
	end  *api.BackupEnd
}

func (b *Backup) openSnapshot(frames *frameReader) (err error) {
	r := &snapshotReader{start: *frames, tail: map[string]frameReader{}}
	for r.end == nil {
		position, response := *frames, &api.BackupResponse{}
		if err := frames.readFrame(response); err != nil {
			return err
		}
		if len(response.Tail) > 1 {
			return fmt.Errorf("the frame at byte %d has %d records of the tail, expected one", position.offset, len(response.Tail))
		}
		for _, record := range response.Tail {
			r.tail[string(record.Key)] = position
		}
		for _, record := range slices.Concat(response.Snapshot, response.Tail) {
			b.HasKeyWithTTL = b.HasKeyWithTTL || lease.IsTTLDeadline(record.Lease)
		}
		b.Header, r.end = response.Header, response.End
	}
	b.RecordCount, b.ReadRecords = int(r.end.RecordCount), r.readRecords
	b.Cluster, err = parseCluster(r.end.FormatVersion, r.end.UptimeNs, r.end.State)
	b.Cluster.MaxChangeTime = r.end.MaxChangeTimeNs
	return err
}

// readRecords ends with an error unless the records add up to the writer's digest (I8).
func (r *snapshotReader) readRecords(yield func(kv.Record, error) bool) {
	var recordCount, digest uint64
	for stored, err := range r.mergeRecords {
		if err != nil {
			yield(kv.Record{}, err)
			return
		}
		if stored.Version == 0 {
			continue
		}
		record, err := decodeRecord(stored)
		if !yield(record, err) || err != nil {
			return
		}
		recordCount++
		digest += kv.HashRecord(record.Key, record.Metadata)
	}
	if recordCount != r.end.RecordCount || digest != r.end.RecordDigest {
		yield(kv.Record{}, fmt.Errorf("the backup has %d records with digest %016x, but the cluster had %d with digest %016x",
			recordCount, digest, r.end.RecordCount, r.end.RecordDigest))
	}
}

func decodeRecord(stored *api.BackupRecord) (kv.Record, error) {
	if err := compression.ValidateSizes(int(stored.ValueSize), len(stored.StoredValue)); err != nil {
		return kv.Record{}, fmt.Errorf("key %q: %w", stored.Key, err)
	}
	value, err := compression.Dictionaries{}.DecodeValue(compression.StoredValue{Data: stored.StoredValue, Size: int(stored.ValueSize)})
	if err != nil {
		return kv.Record{}, fmt.Errorf("key %q: %w", stored.Key, err)
	}
	metadata := kv.Metadata{
		Version: stored.Version, CreateVersion: stored.CreateVersion, PutCount: stored.PutCount, ValueHash: kv.HashValue(value), Lease: stored.Lease,
	}
	return kv.Record{Key: stored.Key, Value: value, Metadata: metadata}, nil
}

// mergeRecords yields the snapshot with the tail applied, in key order. A deleted key has version 0.
func (r *snapshotReader) mergeRecords(yield func(*api.BackupRecord, error) bool) {
	tailKeys := slices.Sorted(maps.Keys(r.tail))
	yieldFromTail := func() bool {
		position, response := r.tail[tailKeys[0]], &api.BackupResponse{}
		tailKeys = tailKeys[1:]
		if err := position.readFrame(response); err != nil {
			return yield(nil, err)
		}
		return yield(response.Tail[0], nil)
	}
	for record, err := range r.readSnapshot {
		for len(tailKeys) > 0 && tailKeys[0] < string(record.GetKey()) {
			if !yieldFromTail() {
				return
			}
		}
		_, isInTail := r.tail[string(record.GetKey())]
		if (err != nil || !isInTail) && !yield(record, err) {
			return
		}
	}
	for len(tailKeys) > 0 {
		if !yieldFromTail() {
			return
		}
	}
}

func (r *snapshotReader) readSnapshot(yield func(*api.BackupRecord, error) bool) {
	for frames, isEnd := r.start, false; !isEnd; {
		var response api.BackupResponse
		if err := frames.readFrame(&response); err != nil {
			yield(nil, err)
			return
		}
		for _, record := range response.Snapshot {
			if !yield(record, nil) {
				return
			}
		}
		isEnd = response.End != nil
	}
}
