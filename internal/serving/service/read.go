package service

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
)

// maxReadAttemptCount bounds how often a read moves on to a newer cursor.
const maxReadAttemptCount = 4

// ReadOptions constrains the state that a read shows. All given options apply;
// without any, the read shows the node's newest state at once.
type ReadOptions struct {
	// ClusterID, if set, must be the node's.
	ClusterID string
	// MinCursor makes the read wait until the node has reached it (P4).
	MinCursor uint64
	// AtCursor, if not 0, is the exact cursor to read at, after waiting for it.
	AtCursor uint64
	// Linearizable shows every write that was saved before the call.
	Linearizable bool
	// MaxStaleness, if not 0, shows every write that was saved more than this long before the call.
	MaxStaleness time.Duration
	// IgnoresStalenessBound lets an administrator read from a fenced node, and instead of ErrTTLUndecided.
	IgnoresStalenessBound bool
	// NoWait fails the read with ErrUnavailable if the other options or a missing value would make it wait.
	NoWait bool
	// IsEmbedded marks a caller in the node's process, which holds the data and so may read all of it.
	IsEmbedded bool

	// isForBackup extends IgnoresStalenessBound to a node that has yet to pass its first barrier.
	isForBackup bool
}

var errWouldWait = fmt.Errorf("%w: the read would have to wait", ErrUnavailable)

// Read calls readView with the state at one cursor, and reports that cursor
// (I7). If that state is trimmed during the call and options allow a newer one,
// it calls readView again, so readView must overwrite its earlier results.
func (s *Service) Read(ctx context.Context, options ReadOptions, readView func(View) error) (Header, error) {
	serving, err := s.waitForOptions(ctx, &options)
	if err != nil {
		return Header{}, err
	}
	access := s.getAccess(ctx, options.IsEmbedded)
	var bounds *servingstate.State
	isExempt := options.IgnoresStalenessBound && s.isAdministrator(ctx)
	if !isExempt {
		bounds = serving
	}
	for attemptCount := 1; ; attemptCount++ {
		header, head, provenAt := s.observeSafeHead(serving)
		if options.AtCursor != 0 {
			if err := checkRetained(head, options.AtCursor); err != nil {
				return Header{}, err
			}
			header.Cursor = options.AtCursor
		}
		view := View{ctx: ctx, service: s, access: access, bounds: bounds, cursor: header.Cursor, showsUndecided: isExempt, isLocalOnly: options.NoWait}
		err := runView(view, head, provenAt, options.Linearizable, readView)
		if err == nil {
			return header, nil
		}
		hasNewerState := options.AtCursor == 0 && s.options.Store.GetHead().Cursor > header.Cursor
		if !errors.Is(err, store.ErrTrimmed) || !hasNewerState || attemptCount == maxReadAttemptCount {
			return Header{}, err
		}
	}
}

// getAccess ignores the ctx of an embedded caller, whose identity would be that of the host service's own client.
func (s *Service) getAccess(ctx context.Context, isEmbedded bool) auth.Access {
	if isEmbedded {
		return auth.Access{}
	}
	return s.options.Permissions.GetAccess(ctx)
}

// readStates lets an embedded get allocate nothing.
var readStates = sync.Pool{New: func() any { return new(readState) }}

// runView completes view, whose cursor head must have reached. provenAt and isAfterCommit are as in readTime.
func runView(view View, head *store.Head, provenAt time.Duration, isAfterCommit bool, readView func(View) error) error {
	view.state = readStates.Get().(*readState)
	defer readStates.Put(view.state)
	*view.state = readState{time: readTime{head: head, provenAt: provenAt, isAfterCommit: isAfterCommit}}
	return readView(view)
}

func checkRetained(head *store.Head, cursor uint64) error {
	if trimCursor := getTrimCursor(head); cursor < trimCursor {
		return &store.TrimmedError{TrimCursor: trimCursor}
	}
	return nil
}

// waitForOptions returns the serving state once the store's newest state satisfies options.
func (s *Service) waitForOptions(ctx context.Context, options *ReadOptions) (*servingstate.State, error) {
	serving, err := s.waitUntilReadable(ctx, options)
	if err != nil {
		return nil, err
	}
	needsBarrier := options.Linearizable || options.MaxStaleness != 0 && !s.isFresh(options.MaxStaleness)
	if options.AtCursor != 0 && (options.Linearizable || options.MaxStaleness != 0 || options.AtCursor < options.MinCursor) {
		return nil, fmt.Errorf("%w: a read at cursor %d cannot also ask for a newer state", ErrInvalid, options.AtCursor)
	}
	cursor := max(options.MinCursor, options.AtCursor)
	switch {
	case !needsBarrier && cursor <= s.options.Store.GetHead().Cursor:
		return serving, nil
	case options.NoWait:
		return nil, errWouldWait
	}
	grant, err := s.options.Admission.WaitingReads.TryAcquire(admission.GetCall(ctx).GetClient(), 1)
	if err != nil {
		return nil, err
	}
	defer grant.Release()
	defer admission.GetCall(ctx).ResumeHandler()
	ctx, cancel := withDefaultTimeout(ctx)
	defer cancel()
	if needsBarrier {
		if err := s.passBarrier(ctx); err != nil {
			return nil, err
		}
	}
	err = s.waitForCursor(ctx, cursor)
	return s.GetServingState(), err
}

func (s *Service) waitForCursor(ctx context.Context, cursor uint64) error {
	if cursor <= s.options.Store.GetHead().Cursor {
		return nil
	}
	wait := s.cursorWaiters.addWaiter(cursor)
	defer s.cursorWaiters.removeWaiter(cursor, wait)
	select {
	case <-wait.reached:
		return nil
	case <-s.GetStopChannel():
		return s.CheckServing()
	case <-ctx.Done():
		return fmt.Errorf("wait for cursor %d at cursor %d: %w", cursor, s.options.Store.GetHead().Cursor, ctx.Err())
	}
}
