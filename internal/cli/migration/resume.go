package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

// lostVersion is the expected version of a key that no longer holds what was copied. No key has it.
const lostVersion = math.MaxUint64

// earlierCopy is what earlier attempts have left in Tidemark.
type earlierCopy struct {
	versions versionMap
	// deleteCursors has the keys that a chunk log lists as deleted.
	deleteCursors versionMap
	// digest is at the state's revision, or nil if etcd has compacted that.
	digest *sourceDigest
	// versionDigest equals the state's VersionDigest if no other client has written a key that it covers.
	versionDigest uint64
}

// getExpectedVersion returns the version of record, whose value equals etcd's at the state's revision, if it is a copy.
// It returns lostVersion if another client has written that value.
func (m *Migration) getExpectedVersion(record client.Record) uint64 {
	isNewerThanCopy := record.Version > m.getCopyCursor()
	if m.copied != nil { // An earlier attempt of this run knows the exact versions.
		copiedVersion := m.copied.getVersion(record.Key)
		isNewerThanCopy = isNewerThanCopy || copiedVersion == lostVersion || record.Version > cmp.Or(copiedVersion, lostVersion)
	}
	if isNewerThanCopy {
		return lostVersion
	}
	return record.Version
}

// recoverVersions finds the keys that earlier attempts copied, and their versions.
func (m *Migration) recoverVersions(ctx context.Context, chunkLogs []client.Record) (*earlierCopy, error) {
	earlier := &earlierCopy{versions: versionMap{}, deleteCursors: versionMap{}}
	var err error
	if m.state.Revision != 0 {
		err = m.compareWithCopiedRevision(ctx, earlier)
	}
	if errors.Is(err, rpctypes.ErrCompacted) {
		err = m.compareWithDigest(ctx, earlier)
	}
	if err != nil {
		return nil, err
	}
	earlier.versionDigest += sumReplacedDigests(chunkLogs)
	return earlier, earlier.versions.applyChunkLogs(chunkLogs, earlier.deleteCursors)
}

// compareWithCopiedRevision modifies earlier only if it succeeds.
func (m *Migration) compareWithCopiedRevision(ctx context.Context, earlier *earlierCopy) error {
	expected, digest := versionMap{}, newSourceDigest()
	var versionDigest uint64
	for pair, err := range m.ListPairs(ctx, &Snapshot{Source: m.Source, Prefix: m.Prefix, CallTimeout: m.CallTimeout, Revision: m.state.Revision}) {
		if err != nil {
			return err
		}
		if !pair.IsInSource() {
			continue
		}
		digest.recordChange(pair.getChange())
		versionDigest += hashVersionBelow(pair.Key, pair.Destination.Version, m.getCopyCursor())
		if pair.IsEqual() {
			expected[hashKey(pair.Key)] = m.getExpectedVersion(pair.Destination)
		} else {
			expected[hashKey(pair.Key)] = lostVersion
		}
	}
	if digest.sum != m.state.Digest {
		return m.newRestoredError("that revision now has other records")
	}
	earlier.versions, earlier.digest, earlier.versionDigest = expected, digest, versionDigest
	return nil
}

// compareWithDigest needs no history, but succeeds only if Prefix holds exactly what was copied.
func (m *Migration) compareWithDigest(ctx context.Context, earlier *earlierCopy) error {
	expected := versionMap{}
	var digest, versionDigest uint64
	for record, err := range m.flattenPages(m.listDestination(ctx)) {
		if err != nil {
			return err
		}
		versionDigest += hashVersionBelow(record.Key, record.Version, m.getCopyCursor())
		digest += hashRecord(record.Key, record.Value)
		expected[hashKey(record.Key)] = m.getExpectedVersion(record)
	}
	if digest != m.state.Digest {
		return fmt.Errorf("keys were changed in Tidemark, and etcd has compacted revision %d, which would show which; %s", m.state.Revision, overwriteAdvice)
	}
	earlier.versions, earlier.versionDigest = expected, versionDigest
	return nil
}

// listChanges yields what Tidemark lacks to equal snapshot. It fills m.copied, m.digest and m.replay.skippedKeys,
// and consumes earlier.versions. If earlier is nil, every key counts as a copy. It can continue after a conflictError.
func (m *Migration) listChanges(ctx context.Context, snapshot *Snapshot, earlier *earlierCopy) iter.Seq2[client.Operation, error] {
	return func(yield func(client.Operation, error) bool) {
		for pair, err := range m.ListPairs(ctx, snapshot) {
			isCopy := true
			if err == nil && earlier != nil {
				err = m.detectRewrite(ctx, pair, earlier)
			}
			if err == nil && earlier != nil {
				isCopy, err = m.classifyPair(pair, earlier)
				if err == nil && isCopy {
					err = m.checkCopiedChange(ctx, pair, earlier)
				}
			}
			if err != nil && !yield(client.Operation{}, err) {
				return
			}
			if err != nil || !isCopy {
				continue
			}
			m.digest.recordChange(pair.getChange())
			if pair.Destination.Version != 0 {
				m.copied.recordChange(client.NewPut(pair.Key, pair.Destination.Value), m.getComparedVersion(pair))
			}
			if !pair.IsEqual() && !yield(pair.getChange(), nil) {
				return
			}
		}
		if earlier != nil {
			if err := m.checkAbsentKeys(earlier.versions); err != nil {
				yield(client.Operation{}, err)
			}
		}
	}
}

// classifyPair removes the key from earlier.versions. isCopy is false for a key that belongs to Tidemark alone.
func (m *Migration) classifyPair(pair Pair, earlier *earlierCopy) (isCopy bool, _ error) {
	key := hashKey(pair.Key)
	expectedVersion := earlier.versions[key]
	delete(earlier.versions, key)
	if pair.Destination.Version != expectedVersion {
		m.replay.skippedKeys[key] = true
	}
	switch {
	case pair.IsEqual():
		if expectedVersion == lostVersion && int64(pair.Source.Version) > m.state.Revision {
			m.replay.resolvedKeys = append(m.replay.resolvedKeys, key)
		}
		return true, nil
	case expectedVersion == 0 && !pair.IsInSource():
		return false, nil
	default:
		return true, m.checkReplaceable(pair, expectedVersion)
	}
}

// checkReplaceable returns an error unless the sides of pair differ only through a newer change in etcd.
func (m *Migration) checkReplaceable(pair Pair, expectedVersion uint64) error {
	switch {
	case pair.Destination.Version != expectedVersion:
		return conflictError{pair.Key}
	case pair.IsInSource() && int64(pair.Source.Version) <= m.state.Revision:
		return m.newRestoredError(fmt.Sprintf("key %.256q is back at revision %d", pair.Key, pair.Source.Version))
	case pair.IsInSource() && expectedVersion != 0 && int64(pair.Source.Version) <= m.state.FirstAttemptRevision:
		return newUnfinishedCopyError(m.state.FirstAttemptRevision, fmt.Sprintf("key %.256q is back at revision %d", pair.Key, pair.Source.Version))
	default:
		return nil
	}
}

// checkCopiedChange returns an error if pair would undo a change that an unfinished copy has saved, and that etcd's history lacks.
func (m *Migration) checkCopiedChange(ctx context.Context, pair Pair, earlier *earlierCopy) error {
	cursor := cmp.Or(pair.Destination.Version, earlier.deleteCursors[hashKey(pair.Key)])
	if cursor == 0 || pair.IsEqual() {
		return nil
	}
	nextIndex := slices.IndexFunc(m.state.Attempts, func(attempt copyAttempt) bool { return cmp.Or(attempt.Cursor, m.stateVersion) > cursor })
	if nextIndex <= 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, m.getTimeout())
	defer cancel()
	revision := m.state.Attempts[nextIndex-1].Revision
	response, err := m.Source.Get(ctx, pair.Key, clientv3.WithRev(revision))
	if errors.Is(err, rpctypes.ErrCompacted) {
		m.state.Attempts = m.state.Attempts[nextIndex:]
		return nil
	} else if err != nil {
		return fmt.Errorf("read etcd's key %.256q at revision %d: %w", pair.Key, revision, err)
	}
	wasInSource := len(response.Kvs) > 0 && response.Kvs[0].Lease == 0
	if wasInSource != (pair.Destination.Version != 0) || wasInSource && !bytes.Equal(response.Kvs[0].Value, pair.Destination.Value) {
		return newUnfinishedCopyError(revision, fmt.Sprintf("key %.256q at that revision differs from its copy", pair.Key))
	}
	return nil
}
