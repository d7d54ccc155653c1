package client

import (
	"cmp"
	"time"

	"github.com/dosmark/tidemark/api"
)

// ReadOptions constrains the state that a read shows, here and in package embed. The
// zero value shows the node's newest state, which includes everything that the Client
// has seen. A read that is given several values satisfies all of them.
type ReadOptions struct {
	// MinCursor makes the read wait until a node has reached it.
	MinCursor uint64
	// ExactCursor, if not 0, reads the state at that cursor, even if the Client has seen
	// a newer one. The read fails with ErrTrimmed if that state is no longer retained.
	ExactCursor uint64
	// Linearizable shows every write that was saved before the call. It costs one commit latency.
	Linearizable bool
	// MaxStaleness, if not 0, shows every write that was saved more than this long before the call.
	MaxStaleness time.Duration
}

// ReadOption is a ReadOptions value, usually with one field set.
type ReadOption = ReadOptions

// WithMinCursor sets ReadOptions.MinCursor.
func WithMinCursor(cursor uint64) ReadOption { return ReadOption{MinCursor: cursor} }

// WithExactCursor sets ReadOptions.ExactCursor.
func WithExactCursor(cursor uint64) ReadOption { return ReadOption{ExactCursor: cursor} }

// WithLinearizability sets ReadOptions.Linearizable.
func WithLinearizability() ReadOption { return ReadOption{Linearizable: true} }

// WithMaxStaleness sets ReadOptions.MaxStaleness. A staleness of 0 makes the read linearizable.
func WithMaxStaleness(staleness time.Duration) ReadOption {
	return ReadOption{MaxStaleness: max(staleness, 0), Linearizable: staleness <= 0}
}

func (c *Client) buildReadOptions(s *session, options ...ReadOption) *api.ReadOptions {
	result := &api.ReadOptions{ClusterId: s.clusterID}
	for _, option := range options {
		result.MinCursor = max(result.MinCursor, option.MinCursor)
		result.AtCursor = cmp.Or(option.ExactCursor, result.AtCursor)
		result.Linearizable = result.Linearizable || option.Linearizable
		if milliseconds := uint64(option.MaxStaleness.Milliseconds()); option.MaxStaleness >= time.Millisecond {
			result.MaxStalenessMs = min(milliseconds, cmp.Or(result.MaxStalenessMs, milliseconds))
		} else if option.MaxStaleness != 0 {
			result.Linearizable = true
		}
	}
	if result.AtCursor == 0 {
		result.MinCursor = max(result.MinCursor, c.GetCursor())
	}
	return result
}
