package kv

import (
	"crypto/sha256"
	"encoding/binary"
)

// SecureHash is the first 16 bytes of the SHA-256 hash of a plain value. Unlike HashValue, it resists a forger
// who looks for a second value with the same hash. The zero value means unknown. An empty value needs none.
type SecureHash [16]byte

// IsZero reports whether the hash is unknown.
func (h SecureHash) IsZero() bool { return h == SecureHash{} }

// ComputeSecureHash returns the SecureHash of value, or zero if value is empty.
func ComputeSecureHash(value []byte) SecureHash {
	if len(value) == 0 {
		return SecureHash{}
	}
	hash := sha256.Sum256(value)
	return SecureHash(hash[:])
}

// AppendSecureHashInput appends the form of a record that the secure hashes of batches and snapshots cover.
// It does not depend on how the value is stored, and no record's form is a prefix of another's.
func AppendSecureHashInput(input, key []byte, metadata Metadata, valueSize int, valueHash SecureHash) []byte {
	input = append(binary.AppendUvarint(input, uint64(len(key))), key...)
	for _, field := range [...]uint64{metadata.Version, metadata.CreateVersion, metadata.PutCount, uint64(metadata.Lease), uint64(valueSize)} {
		input = binary.AppendUvarint(input, field)
	}
	return append(binary.LittleEndian.AppendUint64(input, metadata.ValueHash), valueHash[:]...)
}
