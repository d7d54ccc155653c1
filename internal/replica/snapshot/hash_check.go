package snapshot

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
)

const hashRetryDelay = time.Second

// ErrForged reports a snapshot that is consistent in itself, but is not the voters' state.
var ErrForged = errors.New("the snapshot differs from a voter's state")

// hashCheck compares a snapshot with a voter's state at its cut. The voter hashes its state while the chunks
// arrive, because it may have trimmed the cut by the end of a long transfer.
type hashCheck struct {
	install *store.Install
	// fetchHash is IndexTransfer.FetchHash.
	fetchHash func(context.Context, uint64) ([]byte, error)
	// expectedHash is nil until the cut is known.
	expectedHash chan []byte
	// received is closed after the last chunk.
	received chan struct{}
}

// startFetch asks for the hash once the cut is known. It calls cancel if a request that began after the last chunk fails.
// An earlier one is repeated, because it can time out in the queue that the chunks cause on a slow link (K1370).
func (c *hashCheck) startFetch(ctx context.Context, cancel context.CancelCauseFunc) {
	cut, isKnown := c.install.GetCut()
	if c.fetchHash == nil || c.expectedHash != nil || !isKnown {
		return
	}
	c.expectedHash, c.received = make(chan []byte, 1), make(chan struct{})
	go func() {
		hash, err := c.fetchWithRetries(ctx, cut.Index)
		if err != nil {
			cancel(fmt.Errorf("no voter confirms the snapshot at batch %d: %w", cut.Index, err))
			return
		}
		c.expectedHash <- hash
	}()
}

func (c *hashCheck) fetchWithRetries(ctx context.Context, index uint64) ([]byte, error) {
	for ctx.Err() == nil {
		select {
		case <-c.received:
			return c.fetchHash(ctx, index)
		default:
		}
		if hash, err := c.fetchHash(ctx, index); err == nil {
			return hash, nil
		}
		syncutil.Wait(ctx, c.received, hashRetryDelay)
	}
	return nil, context.Cause(ctx)
}

// verifySnapshot follows the last chunk.
func (c *hashCheck) verifySnapshot(ctx context.Context) error {
	if c.fetchHash == nil {
		return nil
	}
	if c.expectedHash == nil {
		return errors.New("the snapshot has no header")
	}
	close(c.received)
	actual, err := c.install.ComputeSnapshotHash()
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case expected := <-c.expectedHash:
		if expected == nil { // The source could have delayed the chunks until the format version was raised.
			cut, _ := c.install.GetCut()
			var fetchErr error
			if expected, fetchErr = c.fetchHash(ctx, cut.Index); expected == nil || fetchErr != nil {
				return fetchErr
			}
		}
		if err == nil && !bytes.Equal(actual[:], expected) {
			err = fmt.Errorf("%w: its hash is %x, expected %x", ErrForged, actual, expected)
		}
		return err
	}
}
