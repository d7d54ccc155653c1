package txn

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

// A fingerprint tells a retry from a different transaction with the same request ID.
// Journals store fingerprints, so no function in this file may change its results.

// FingerprintKeySetting is the row of clusterstate.Settings that holds the cluster's secret key.
const FingerprintKeySetting = "fingerprint-key"

// GetFingerprintKey returns the key of ComputeKeyedFingerprint, or "" before format version 3.
func GetFingerprintKey(state *clusterstate.State) string {
	return state.GetRows(clusterstate.Settings).GetValue(FingerprintKeySetting)
}

// ComputeKeyedFingerprint returns the fingerprint of a saved transaction. Without the key, a client
// cannot search for a collision, and one that it finds by chance holds for no other requestID.
func ComputeKeyedFingerprint(key string, requestID []byte, transaction *Transaction) uint32 {
	buffer := fingerprintInputs.Get().(*[]byte)
	defer fingerprintInputs.Put(buffer)
	input := append(append((*buffer)[:0], key...), requestID...)
	start, size := len(input), transaction.SizeVT()
	input = slices.Grow(input, size)[:start+size]
	_, _ = transaction.MarshalToSizedBufferVT(input[start:]) // No field can fail to encode.
	if cap(input) <= maxPooledInputSize {
		*buffer = input
	}
	hash := sha256.Sum256(input)
	return binary.LittleEndian.Uint32(hash[:])
}

// maxPooledInputSize keeps a large transaction from leaving its size on each processor.
const maxPooledInputSize = 128 << 10

var fingerprintInputs = sync.Pool{New: func() any { return new([]byte) }}

// ComputeShapeFingerprint returns the fingerprint of a refused transaction. It covers the kinds of
// the operations and the versions that the conditions expect, and so reveals no key and no value.
func ComputeShapeFingerprint(transaction *Transaction) uint32 {
	var hash uint64
	for _, condition := range transaction.GetConditions() {
		hash = hashNumbers(hash, uint64(condition.Field), uint64(condition.Number))
	}
	VisitOperations(transaction, func(operation *Operation) { hash = hashNumbers(hash, uint64(operation.Kind)) })
	return uint32(hash)
}

// ComputeFingerprint returns the fingerprint of format versions 1 and 2.
func ComputeFingerprint(transaction *Transaction) uint32 {
	return uint32(hashTransaction(0, transaction))
}

func hashTransaction(hash uint64, transaction *Transaction) uint64 {
	for _, c := range transaction.GetConditions() {
		hash = hashFields(hash+uint64(c.Field)<<8+uint64(c.Relation), c.Key, c.End, c.Value) + uint64(c.Number)
	}
	for _, branch := range [...][]*Operation{transaction.GetThen(), transaction.GetElse()} {
		hash = hashFields(hash+uint64(len(branch)), nil)
		for _, o := range branch {
			if hash = hashFields(hash+uint64(o.Kind), o.Key, o.End, o.Value); o.KeepValue {
				hash++
			}
			// A first attempt in format version 1 or 2 lacks the KeepLease of a conditional put.
			if (o.Kind == Kind_KIND_INCREMENT || o.Lease != 0 || o.TtlMs != 0) && !o.KeepLease {
				hash = hashNumbers(hash, uint64(o.Lease), 0, o.TtlMs, uint64(o.Delta))
			}
			if o.Nested != nil {
				hash = hashTransaction(hash, o.Nested)
			}
		}
	}
	return hash
}

func hashFields(hash uint64, fields ...[]byte) uint64 {
	for _, field := range fields {
		hash = xxh3.HashSeed(field, hash)
	}
	return hash
}

func hashNumbers(hash uint64, numbers ...uint64) uint64 {
	buffer := make([]byte, 0, 32)
	for _, number := range numbers {
		buffer = binary.LittleEndian.AppendUint64(buffer, number)
	}
	return xxh3.HashSeed(buffer, hash)
}
