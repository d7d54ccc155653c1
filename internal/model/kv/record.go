// Package kv defines the data model that every layer shares: records, key
// ranges, size limits and the hashes that make up the state digest.
package kv

import (
	"cmp"
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// Metadata describes one version of a key. The zero value means absent.
type Metadata struct {
	// Version is the cursor of the key's last change.
	Version uint64
	// CreateVersion is the cursor of the put that last created the key.
	CreateVersion uint64
	// PutCount is the number of puts since CreateVersion, that one included.
	PutCount uint64
	// ValueHash is HashValue of the value.
	ValueHash uint64
	// Lease is the ID of the lease whose end deletes the key, or 0.
	Lease int64
}

// Exists reports whether the key is present.
func (m Metadata) Exists() bool { return m.Version != 0 }

// ApplyPut returns the key's metadata after a put of value at the cursor version, without a lease.
func (m Metadata) ApplyPut(version uint64, value []byte) Metadata {
	return Metadata{
		Version:       version,
		CreateVersion: cmp.Or(m.CreateVersion, version),
		PutCount:      m.PutCount + 1,
		ValueHash:     HashValue(value),
	}
}

// Record is one version of a key. Value is nil if it was not requested.
type Record struct {
	Key   []byte
	Value []byte
	Metadata
}

// HashValue returns the checksum that accompanies a value from the writer to every read.
func HashValue(value []byte) uint64 { return xxh3.Hash(value) }

// HashRecord returns a key's term in the state digest, or 0 if the key is absent.
// The digest is the wrapping sum of all terms, so one change updates it in constant time.
func HashRecord(key []byte, metadata Metadata) uint64 {
	if !metadata.Exists() {
		return 0
	}
	var fields [40]byte
	binary.LittleEndian.PutUint64(fields[0:], xxh3.Hash(key))
	binary.LittleEndian.PutUint64(fields[8:], metadata.Version)
	binary.LittleEndian.PutUint64(fields[16:], metadata.CreateVersion)
	binary.LittleEndian.PutUint64(fields[24:], metadata.PutCount)
	binary.LittleEndian.PutUint64(fields[32:], metadata.ValueHash)
	if metadata.Lease != 0 {
		return xxh3.HashSeed(fields[:], uint64(metadata.Lease))
	}
	return xxh3.Hash(fields[:])
}
