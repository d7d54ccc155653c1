package migration

import (
	"cmp"
	"encoding/base32"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// keyHash stands for a key, so that memory does not depend on the keys' length.
type keyHash = [16]byte

func hashKey(key string) keyHash { return xxh3.HashString128(key).Bytes() }

func hashRecord(key string, value []byte) uint64 { return xxh3.HashSeed(value, xxh3.HashString(key)) }

// hashVersion returns 0 for an absent key, whose version is 0.
func hashVersion(key keyHash, version uint64) uint64 {
	if version == 0 {
		return 0
	}
	return xxh3.Hash(binary.BigEndian.AppendUint64(key[:], version))
}

// hashVersionBelow is hashVersion for a version below endCursor, and otherwise 0.
func hashVersionBelow(key string, version, endCursor uint64) uint64 {
	if version >= endCursor {
		return 0
	}
	return hashVersion(hashKey(key), version)
}

func isDelete(change client.Operation) bool {
	return change.Type == api.OperationType_OPERATION_TYPE_DELETE
}

// versionTable holds the version in Tidemark of each copied key. Its methods are safe for concurrent use.
type versionTable struct {
	mutex    sync.Mutex
	versions versionMap
	// digest is the sum of hashVersion over versions.
	digest uint64
}

func newVersionTable() *versionTable { return &versionTable{versions: versionMap{}} }

// getVersion returns 0 for a key that is not a copy.
func (t *versionTable) getVersion(key string) uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.versions[hashKey(key)]
}

func (t *versionTable) recordChange(change client.Operation, cursor uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := hashKey(change.Key)
	t.digest -= hashVersion(key, t.versions[key])
	if isDelete(change) {
		delete(t.versions, key)
	} else {
		t.versions[key] = cursor
		t.digest += hashVersion(key, cursor)
	}
}

func (t *versionTable) getDigest() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.digest
}

// sumVersionHashes returns the part of the digest that belongs to the keys of changes with a version below endCursor.
func (t *versionTable) sumVersionHashes(changes []client.Operation, endCursor uint64) (sum uint64) {
	for _, change := range changes {
		sum += hashVersionBelow(change.Key, t.getVersion(change.Key), endCursor)
	}
	return sum
}

// sourceDigest describes etcd's records without a lease at one revision.
type sourceDigest struct {
	hashes map[keyHash]uint64
	// sum is the sum of hashes.
	sum uint64
}

func newSourceDigest() *sourceDigest { return &sourceDigest{hashes: map[keyHash]uint64{}} }

func (d *sourceDigest) recordChange(change client.Operation) {
	key := hashKey(change.Key)
	d.sum -= d.hashes[key]
	delete(d.hashes, key)
	if !isDelete(change) {
		d.hashes[key] = hashRecord(change.Key, change.Value)
		d.sum += d.hashes[key]
	}
}

// versionMap holds the versions at which earlier attempts left the keys that they copied.
type versionMap map[keyHash]uint64

// chunkLogEntrySize is the size of a keyHash and an api.OperationType.
const chunkLogEntrySize = len(keyHash{}) + 1

func encodeChunkLog(chunk []client.Operation) (value []byte) {
	for _, change := range chunk {
		key := hashKey(change.Key)
		value = append(append(value, key[:]...), byte(change.Type))
	}
	return value
}

const replacedDigestMarker = "REPLACED"

var (
	replacedDigestEncoding = base32.StdEncoding.WithPadding(base32.NoPadding)
	replacedDigestPattern  = regexp.MustCompile(replacedDigestMarker + `([A-Z2-7]{13})$`)
)

// encodeReplacedDigest returns the suffix of a chunk log's key. digest is the part of state.VersionDigest whose versions the chunk replaces.
// It is in the key because earlier builds accept any longer name, but no other format of the value.
func encodeReplacedDigest(digest uint64) string {
	return replacedDigestMarker + replacedDigestEncoding.EncodeToString(binary.BigEndian.AppendUint64(nil, digest))
}

// sumReplacedDigests counts 0 for a log of an earlier build.
func sumReplacedDigests(logs []client.Record) (sum uint64) {
	for _, log := range logs {
		if match := replacedDigestPattern.FindStringSubmatch(log.Key); match != nil {
			if digest, err := replacedDigestEncoding.DecodeString(match[1]); err == nil {
				sum += binary.BigEndian.Uint64(digest)
			}
		}
	}
	return sum
}

// applyChunkLogs relies on a log having the same version as the keys that it lists. It adds the cursor of each delete to deleteCursors.
func (m versionMap) applyChunkLogs(logs []client.Record, deleteCursors versionMap) error {
	slices.SortFunc(logs, func(a, b client.Record) int { return cmp.Compare(a.Version, b.Version) })
	for _, log := range logs {
		if len(log.Value)%chunkLogEntrySize != 0 {
			return fmt.Errorf("key %q does not hold the progress of a migration", log.Key)
		}
		for entry := range slices.Chunk(log.Value, chunkLogEntrySize) {
			if api.OperationType(entry[chunkLogEntrySize-1]) == api.OperationType_OPERATION_TYPE_DELETE {
				delete(m, keyHash(entry))
				deleteCursors[keyHash(entry)] = log.Version
			} else {
				m[keyHash(entry)] = log.Version
			}
		}
	}
	return nil
}
