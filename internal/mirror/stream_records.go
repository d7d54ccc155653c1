package mirror

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/model/delta"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// streamRecords is the copy of the prefixes that one stream maintains. It shares its memory with the published State.
type streamRecords struct {
	// committed is the state at the stream's latest commit, and before that at the position of its start.
	committed recordset.Set
	// staged is nil if the stream has sent nothing since its latest commit.
	staged       *recordset.Builder
	isInSnapshot bool
	// isIncremental is that of the latest api.SnapshotStart.
	isIncremental bool
}

// stageResponse applies the fields of response that precede its commit, and checks the digest.
func (r *streamRecords) stageResponse(response *api.SubscribeResponse, prefixes *prefixSet, maxMemory int64) error {
	if response.Snapshot != nil {
		r.staged, r.isInSnapshot, r.isIncremental = recordset.NewBuilder(recordset.Set{}), true, response.Snapshot.IsIncremental
		if r.isIncremental {
			r.staged = recordset.NewBuilder(r.committed)
		}
	}
	if r.staged == nil && len(response.Records) == 0 {
		return nil
	}
	if r.staged == nil {
		r.staged = recordset.NewBuilder(r.committed)
	}
	for _, change := range response.Records {
		if err := r.stageChange(change, prefixes); err != nil {
			return err
		}
	}
	minSize := r.staged.Size
	if (!r.isInSnapshot || r.isIncremental) && response.Commit == nil { // The rest of the transaction may delete every committed record.
		minSize -= r.committed.Size
	}
	if minSize > maxMemory {
		return fmt.Errorf("%w of %d bytes: its first %d records take %d bytes", ErrMemoryLimit, maxMemory, r.staged.Count, r.staged.Size)
	}
	if response.Commit != nil && r.isInSnapshot && !isSameDigest(response.Digest, r.staged.Set) {
		return fmt.Errorf("%w: the snapshot has digest {%v}, expected {%v}", errRecordsDiffer, encodeDigest(r.staged.Set), response.Digest)
	}
	return nil
}

func (r *streamRecords) stageChange(change *api.MirrorRecord, prefixes *prefixSet) error {
	key := string(change.Key)
	switch {
	case !prefixes.containsKey(key):
		return fmt.Errorf("%w: key %q is %w", errMalformedResponse, key, ErrNotMirrored)
	case change.Deleted:
		r.staged.DeleteRecord(key)
	case change.Unchanged:
		record := r.committed.GetRecord(key)
		if record == nil || record.Version != change.Version {
			return fmt.Errorf("%w: it lacks version %d of key %q", errRecordsDiffer, change.Version, key)
		}
		r.staged.PutRecord(record)
	default:
		value, err := r.decodeValue(key, change)
		if err != nil {
			return err
		}
		r.staged.PutRecord(&recordset.Record{
			Key: key, Value: slices.Clip(value), Version: change.Version,
			TTLDeadline: int64(change.GetTtlDeadlineMs()), HasLease: change.Lease != 0, Checksum: computeChecksum(change),
		})
	}
	return nil
}

func (r *streamRecords) decodeValue(key string, change *api.MirrorRecord) ([]byte, error) {
	if len(change.Delta) == 0 {
		return change.Value, nil
	}
	base := r.staged.GetRecord(key)
	if base == nil || change.ValueSize > kv.MaxValueSize {
		return nil, fmt.Errorf("%w: it has no base for a delta of %d bytes of key %q", errRecordsDiffer, change.ValueSize, key)
	}
	value, err := delta.AppendDecoded(nil, base.Value, change.Delta, int(change.ValueSize))
	if err != nil || crc32.ChecksumIEEE(value) != change.ValueChecksum {
		return nil, fmt.Errorf("%w: the delta of key %q does not fit its version %d", errRecordsDiffer, key, base.Version)
	}
	return value, nil
}

func (r *streamRecords) commitStaged() {
	if r.staged != nil {
		r.committed, r.staged, r.isInSnapshot = r.staged.Build(), nil, false
	}
}

func computeChecksum(record *api.MirrorRecord) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(record.Key), crc32.IEEETable, binary.LittleEndian.AppendUint64(nil, record.Version))
}

func encodeDigest(records recordset.Set) *api.MirrorDigest {
	return &api.MirrorDigest{RecordCount: records.Count, Checksum: records.Checksum}
}

func isSameDigest(digest *api.MirrorDigest, records recordset.Set) bool {
	return digest != nil && digest.RecordCount == records.Count && digest.Checksum == records.Checksum
}
