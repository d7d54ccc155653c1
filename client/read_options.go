package client

import (
	"cmp"
	"time"

	"github.com/dosmark/tidemark/api"
)

// ReadOptions constrains the state that a read shows, here and in package embed. The
// zero value shows the node's newest state, which includes everything that the Client has seen.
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

// ReadOption adds constraints to one read of a Client.
type ReadOption func(*api.ReadOptions)

// WithOptions applies every field of options that is set.
func WithOptions(options ReadOptions) ReadOption {
	return func(request *api.ReadOptions) {
		request.MinCursor = max(request.MinCursor, options.MinCursor)
		request.AtCursor = cmp.Or(options.ExactCursor, request.AtCursor)
		request.Linearizable = request.Linearizable || options.Linearizable
		if options.MaxStaleness >= time.Millisecond {
			request.MaxStalenessMs = uint64(options.MaxStaleness.Milliseconds())
		} else if options.MaxStaleness != 0 {
			request.Linearizable = true
		}
	}
}

// WithMinCursor sets ReadOptions.MinCursor.
func WithMinCursor(cursor uint64) ReadOption { return WithOptions(ReadOptions{MinCursor: cursor}) }

// WithExactCursor sets ReadOptions.ExactCursor.
func WithExactCursor(cursor uint64) ReadOption { return WithOptions(ReadOptions{ExactCursor: cursor}) }

// WithLinearizability sets ReadOptions.Linearizable.
func WithLinearizability() ReadOption { return WithOptions(ReadOptions{Linearizable: true}) }

// WithMaxStaleness sets ReadOptions.MaxStaleness. A staleness of 0 makes the read linearizable.
func WithMaxStaleness(staleness time.Duration) ReadOption {
	return WithOptions(ReadOptions{MaxStaleness: staleness, Linearizable: staleness == 0})
}

func (c *Client) buildReadOptions(s *session, options ...ReadOption) *api.ReadOptions {
	result := &api.ReadOptions{ClusterId: s.clusterID}
	for _, option := range options {
		option(result)
	}
	if result.AtCursor == 0 {
		result.MinCursor = max(result.MinCursor, c.GetCursor())
	}
	return result
}
