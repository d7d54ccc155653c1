package voter

import (
	"errors"
	"time"

	"github.com/dosmark/tidemark/internal/store"
)

const (
	// baseTimeout bounds the wait for a base. It is saved, but another node may learn that first.
	// The timeout is below the writer's for a retransmission.
	baseTimeout = 400 * time.Millisecond
)

// readBase implements batch.BaseReader. It must not run under the voter's lock, which an apply needs.
func (v *Voter) readBase(buffer, key []byte, version uint64) ([]byte, error) {
	var timeout <-chan time.Time
	for {
		changed := v.options.Store.GetChangeChannel()
		base, err := v.options.Store.AppendVersion(buffer, key, version)
		if !errors.Is(err, store.ErrFutureCursor) {
			return base, err
		}
		if timeout == nil {
			timeout = time.After(baseTimeout)
		}
		select {
		case <-changed:
		case <-timeout:
			return nil, err
		}
	}
}
