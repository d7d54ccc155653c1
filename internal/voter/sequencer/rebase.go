package sequencer

import (
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/store"
)

// RebaseDeltas encodes a put against the latest saved version of its key, if the forwarder lacked that version and found no good
// delta. A lagging node's edits of hot keys would otherwise grow with its lag, and fill its own feed (K1035).
// It follows DecodeRequest, and needs no lock. canRead is necessary because the size of a delta reveals something of its base.
func (r *Request) RebaseDeltas(saved *store.Reader, canRead func(client identity.Client, key []byte) bool) {
	if !saved.GetHead().GetFeatures().HasEncodedValues {
		return
	}
	for i, write := range r.Writes {
		txn.VisitOperations(write.GetTransaction(), func(put *txn.Operation) {
			if len(put.Value) < batch.MinDeltaValueSize {
				return
			}
			encodings := r.encodings[put]
			if store.IsGoodDelta(encodings.delta, len(put.Value)) || !r.lacksLatestVersion(saved, put.Key) || !canRead(r.GetWriteClient(i).Decode(), put.Key) {
				return
			}
			found := saved.FindDelta(put.Key, put.Value, 1)
			if found.BaseVersion != 0 && (encodings.delta.BaseVersion == 0 || len(found.Data) < len(encodings.delta.Data)) {
				r.encodings[put] = valueEncodings{compressed: encodings.compressed, delta: found}
			}
		})
	}
}

// lacksLatestVersion reports whether key has changed in saved after the forwarder's last batch, or that batch is trimmed.
func (r *Request) lacksLatestVersion(saved *store.Reader, key []byte) bool {
	if r.AppliedIndex >= saved.GetHead().Index {
		return false
	}
	applied, positionErr := saved.GetPosition(r.AppliedIndex)
	latest, err := saved.GetMetadata(key, store.HeadCursor)
	return err == nil && latest.Exists() && (positionErr != nil || latest.Version > applied.Cursor)
}
