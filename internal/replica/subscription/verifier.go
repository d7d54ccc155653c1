package subscription

import (
	"context"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Verifier lets a feed apply only batches that a voter has signed (I2). A nil *Verifier accepts every batch.
type Verifier struct {
	NewSignerCheck signing.ChainChecker
	// IsOptional reports whether a voter has said that the cluster's format version has no signatures.
	IsOptional func() bool
	// FetchSignatures calls SignBatches on a voter. It may return no signatures once IsOptional has become true.
	FetchSignatures func(ctx context.Context, firstIndex uint64) ([]*peerpb.BatchSignature, error)

	// fetched has the signatures from the batch at fetchedIndex on. Feed.applyLock guards both.
	fetched      []*signing.Signature
	fetchedIndex uint64
}

// parseSignatures returns batchCount elements, some of which may be nil.
func (v *Verifier) parseSignatures(encoded []*peerpb.BatchSignature, batchCount int, keys *keySlots) []*signing.Signature {
	signatures := make([]*signing.Signature, batchCount)
	if v != nil {
		for i := range min(len(encoded), batchCount) {
			signatures[i] = keys.decodeSignature(encoded[i], v.NewSignerCheck)
		}
	}
	return signatures
}

// verifyBatch returns the signature to pass on with received, which should follow head. An honest parent has no signature
// for the batches from before its restart, and one that it has can expire or be revoked. A voter then supplies another.
func (v *Verifier) verifyBatch(ctx context.Context, head *store.Head, received batch.Batch, signature *signing.Signature) (*signing.Signature, error) {
	isOptional := func() bool { return v == nil || v.IsOptional() && !head.HasSecureHashes() }
	if signature == nil && isOptional() {
		return nil, nil //nolint:nilnil // There is no signature to pass on.
	}
	index, hash := head.Index+1, received.GetSecureHash()
	err := signature.Verify(hash)
	if errors.Is(err, signing.ErrUnsigned) {
		signature = v.getFetched(index)
		err = signature.Verify(hash)
	}
	if errors.Is(err, signing.ErrUnsigned) && !isOptional() {
		encoded, fetchErr := v.FetchSignatures(ctx, index)
		if fetchErr != nil {
			return nil, fmt.Errorf("%w, and no voter confirms it: %w", err, fetchErr)
		}
		v.fetched, v.fetchedIndex = v.parseSignatures(encoded, len(encoded), new(keySlots)), index
		signature = v.getFetched(index)
		err = signature.Verify(hash)
	}
	if errors.Is(err, signing.ErrUnsigned) && isOptional() {
		return nil, nil //nolint:nilnil // There is no signature to pass on.
	}
	return signature, err
}

func (v *Verifier) getFetched(index uint64) *signing.Signature {
	if offset := index - v.fetchedIndex; offset < uint64(len(v.fetched)) {
		return v.fetched[offset]
	}
	return nil
}
