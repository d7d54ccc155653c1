package store

import (
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
)

var (
	// ErrTrimmed matches a TrimmedError.
	ErrTrimmed = kv.ErrTrimmed
	// ErrFutureCursor reports a cursor or index that the store has not reached.
	ErrFutureCursor = errors.New("position is ahead of the store")
	// ErrBacklogFull reports that FillValues stored nothing, because the write buffers are full and their flush failed.
	ErrBacklogFull = errors.New("the write buffers are full")
	// ErrValueMissing matches a MissingValueError.
	ErrValueMissing = errors.New("value is missing")
	// ErrValueMismatch reports a value from a peer that differs from its hash in the index.
	ErrValueMismatch = errors.New("value does not match its hash")
	// ErrValuesUnhashed reports a cut with a value whose kv.SecureHash is unknown. A store computes them after the upgrade to format version 5.
	ErrValuesUnhashed = errors.New("values from before format version 5 are not hashed yet")
	// ErrClusterMismatch reports a batch or snapshot of another cluster.
	ErrClusterMismatch = errors.New("cluster ID mismatch")
	// ErrDigestMismatch reports that the writer's state differs from this store's (I8).
	ErrDigestMismatch = errors.New("state digest mismatch")
	// ErrSnapshotBehind reports a snapshot that would move the store backwards (I7).
	ErrSnapshotBehind = errors.New("snapshot is behind the store")
	// ErrClosed reports a change after Close.
	ErrClosed = errors.New("store is closed")
)

// IsMismatch reports an error that no retry can cure: the store holds another history or state than the journal (I8).
func IsMismatch(err error) bool {
	return errors.Is(err, ErrClusterMismatch) || errors.Is(err, ErrDigestMismatch) || errors.Is(err, batch.ErrChainMismatch)
}

// TrimmedError reports a read of history that is no longer retained.
type TrimmedError struct {
	// TrimCursor is the oldest cursor that could be read.
	TrimCursor uint64
}

func (e *TrimmedError) Error() string {
	return fmt.Sprintf("%v: the oldest retained cursor is %d", ErrTrimmed, e.TrimCursor)
}

func (e *TrimmedError) Unwrap() error { return ErrTrimmed }

// MissingValueError reports a value that is in the index but has not been
// copied yet, or was found corrupt. FillValues supplies it.
type MissingValueError struct {
	Key     []byte
	Version uint64
	// Superseded is true if the key has changed since. Peers may then have trimmed
	// the value, and the store can be complete without it.
	Superseded bool
}

func (e *MissingValueError) Error() string {
	return fmt.Sprintf("%v: key %q at version %d", ErrValueMissing, e.Key, e.Version)
}

func (e *MissingValueError) Unwrap() error { return ErrValueMissing }
