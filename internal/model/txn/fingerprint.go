package txn

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
	"google.golang.org/protobuf/encoding/protowire"
)

// ComputeFingerprint returns a hash that tells a retry from a different
// transaction with the same request ID. Journals store it, so it must not change.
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
			if o.NeedsFormatVersion2() {
				hash = hashNumbers(hash, uint64(o.Lease), protowire.EncodeBool(o.KeepLease), o.TtlMs, uint64(o.Delta))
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
