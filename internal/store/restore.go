package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/store/index"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// Content is the state that a restored store starts with.
type Content struct {
	Cursor  uint64
	Cluster batch.Cluster
	// Records must be in key order.
	Records iter.Seq2[kv.Record, error]
	// CompressesValues stores the values as a writer would.
	CompressesValues bool
	// RetainedRequests may be nil.
	RetainedRequests *requests.Retained
	// Origin, if not nil, is where the content belongs in a journal. The store then accepts the batches that follow it.
	Origin *Origin
}

// Origin is a position in the journal of a cluster.
type Origin struct {
	ClusterID batch.ClusterID
	Position  batch.Position
}

func (c Content) encodeValue(value []byte) []byte {
	if !c.CompressesValues {
		return value
	}
	if compressed := compression.CompressValue(value); compressed != nil {
		return compressed
	}
	return value
}

// Restore creates a store that holds content. Without content.Origin it is at index 0 and has no cluster ID, so
// the cluster that starts from it gets a new one. After an error or a crash the store is still empty.
func Restore(options Options, content Content) error {
	s, err := Open(options)
	if err != nil {
		return err
	}
	return errors.Join(s.restoreContent(content), s.Close())
}

func (s *Store) restoreContent(content Content) error {
	cursor, cluster := content.Cursor, content.Cluster
	if position := s.GetHead().Position; position != batch.Genesis {
		return fmt.Errorf("cannot restore into %s, which holds a store at %v", s.options.Directory, position)
	}
	snapshot, loader := s.newEmptySnapshot(), index.NewLoader(1)
	keys := loader.GetBuilder(0)
	snapshot.Position.Cursor, snapshot.Position.Digest = cursor, cluster.State.GetDigest()
	if cluster.FormatVersion != 0 {
		snapshot.Cluster = cluster
	}
	snapshot.RetainedRequests = cmp.Or(content.RetainedRequests, snapshot.RetainedRequests)
	snapshot.Requests.MarkEvicted(cursor - 1) // A retry that names a cursor of the earlier history may have been applied there.
	var previousKey []byte
	for record, err := range content.Records {
		if err != nil {
			return err
		}
		revision := index.NewRevision(record.Metadata)
		revision.ValueSize = uint32(len(record.Value))
		if bytes.Compare(record.Key, previousKey) <= 0 {
			return fmt.Errorf("key %q is not greater than the previous key %q", record.Key, previousKey)
		}
		if err := errors.Join(chunk.ValidateKey(record.Key, &revision, cursor), verifyValue(record.Value, &revision)); err != nil {
			return err
		}
		if cluster.HasSecureHashes() {
			revision.SecureHash = kv.ComputeSecureHash(record.Value)
		}
		if revision.ValueSize != 0 {
			stored := content.encodeValue(record.Value)
			revision.SetSizes(len(record.Value), len(stored))
			var group segment.ValueGroup
			group.AddValue(record.Key, record.Version, stored)
			revision.Location = s.buffers.bufferValues(&group) // The store is not shared.
		}
		keys.AppendKey(record.Key, revision, record.Lease)
		snapshot.Position.Digest += kv.HashRecord(record.Key, record.Metadata)
		previousKey = append(previousKey[:0], record.Key...)
		if err := s.buffers.flushSegments(s.buffers.sealed); err != nil {
			return err
		}
	}
	if origin := content.Origin; origin != nil {
		if snapshot.Position.Digest != origin.Position.Digest {
			return fmt.Errorf("%w: the content has digest %016x, expected %016x", ErrDigestMismatch, snapshot.Position.Digest, origin.Position.Digest)
		}
		snapshot.ClusterID, snapshot.Position = origin.ClusterID, origin.Position
	}
	loader.AppendRun(keys.FinishRun())
	snapshot.Index = loader.BuildIndex()
	return s.installSnapshot(snapshot, false)
}
