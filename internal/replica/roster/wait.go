package roster

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	// reviewInterval is the precision with which a confirmation notices that a member is fenced.
	reviewInterval = 25 * time.Millisecond
	// repeatInterval is how often reports are requested again. That alone repairs the loss of any report.
	repeatInterval = 400 * time.Millisecond
)

// waitSet holds the confirmations in progress. Agent.mutex guards it.
type waitSet struct {
	// pending maps each to a channel that is closed when it is complete.
	pending map[*Confirmation]chan struct{}
	added   syncutil.Wakeup
	// requestedCursor is the cursor of the latest batch that requested reports for this node.
	requestedCursor uint64
	repeatTime      time.Duration
}

func (w *waitSet) releaseComplete(head *store.Head, now time.Duration) {
	for confirmation, completed := range w.pending {
		if confirmation.IsComplete(head, now) {
			close(completed)
			delete(w.pending, confirmation)
		}
	}
}

func (w *waitSet) takeRepeat(now time.Duration) (isDue bool) {
	for confirmation := range w.pending {
		if now >= max(confirmation.startTime, w.repeatTime)+repeatInterval {
			w.repeatTime = now
			return true
		}
	}
	return false
}

// GetRecipient returns the forward.Request.ReportRecipient that starts a confirmation of
// regions on this node. A region without members is an error, since it would confirm anything.
func (a *Agent) GetRecipient(regions []string) (string, error) {
	head := a.options.Store.GetHead()
	if head.FormatVersion < batch.FormatVersion2 {
		return "", ErrInactive
	}
	for _, region := range regions {
		if !slices.ContainsFunc(a.listEntries(head), func(entry Entry) bool { return entry.Region == region }) {
			return "", fmt.Errorf("the roster has no node in region %.64q", region)
		}
	}
	location, _ := a.GetLocation(head)
	return string(location), nil
}

// ConfirmHead is Confirm, with the target raised to every batch that was saved before the call.
func (a *Agent) ConfirmHead(ctx context.Context, target Target) Result {
	index, err := a.passBarrier(ctx)
	if err != nil {
		return a.newFailure(target, fmt.Errorf("the node cannot pass a barrier: %w", err))
	}
	target.Index = index
	return a.Confirm(ctx, target)
}

// passBarrier returns the index of a new batch that requests reports for this node.
func (a *Agent) passBarrier(ctx context.Context) (index uint64, err error) {
	for ; ; clock.Sleep(ctx, retryInterval) {
		location, _ := a.GetLocation(a.options.Store.GetHead())
		if index, err = a.options.SaveRequest(ctx, Request{ReportRecipient: location}); err == nil || ctx.Err() != nil {
			return index, err
		}
	}
}

// Confirm waits until no member can answer a read from before target, or until ctx ends.
func (a *Agent) Confirm(ctx context.Context, target Target) Result {
	if !a.waitForHead(ctx, target) {
		return a.newFailure(target, fmt.Errorf("the node is at cursor %d and has not reached %d", a.options.Store.GetHead().Cursor, target.Cursor))
	}
	confirmation := a.runConfirmation(ctx, target)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return confirmation.GetResult(a.options.Store.GetHead(), a.options.Clock.GetElapsed())
}

// runConfirmation requires that the store has reached target.
func (a *Agent) runConfirmation(ctx context.Context, target Target) *Confirmation {
	a.answerRequests() // The request of the caller's own write may still be queued.
	completed := make(chan struct{})
	a.mutex.Lock()
	head := a.options.Store.GetHead()
	now := a.options.Clock.GetElapsed()
	confirmation := NewConfirmation(target, head, &a.ledger, now)
	isComplete, isRequested := confirmation.IsComplete(head, now), a.waits.requestedCursor >= target.Cursor
	if !isComplete {
		a.waits.pending[confirmation] = completed
		a.waits.requestedCursor = max(a.waits.requestedCursor, target.Cursor)
	}
	a.mutex.Unlock()
	if isComplete {
		return confirmation
	}
	if location, _ := a.GetLocation(head); !isRequested {
		a.requestReports(location)
	}
	a.waits.added.Notify()
	select {
	case <-completed:
	case <-ctx.Done():
		a.mutex.Lock()
		defer a.mutex.Unlock()
		delete(a.waits.pending, confirmation)
	}
	return confirmation
}

func (a *Agent) waitForHead(ctx context.Context, target Target) (isReached bool) {
	for {
		changed := a.options.Store.GetChangeChannel()
		if head := a.options.Store.GetHead(); head.Index >= target.Index && head.Cursor >= target.Cursor {
			return true
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}

// newFailure returns the result of a confirmation that could not start.
func (a *Agent) newFailure(target Target, err error) Result {
	result := Result{Err: err}
	for _, entry := range a.listEntries(a.options.Store.GetHead()) {
		if target.selectsEntry(entry) {
			result.Unconfirmed = append(result.Unconfirmed, entry.Name)
		}
	}
	slices.Sort(result.Unconfirmed)
	return result
}

// superviseWaits applies the passage of time to the confirmations, while there are any.
func (a *Agent) superviseWaits(ctx context.Context) {
	for a.waits.added.Wait(ctx) {
		clock.Sleep(ctx, reviewInterval)
		a.mutex.Lock()
		head, now := a.options.Store.GetHead(), a.options.Clock.GetElapsed()
		a.waits.releaseComplete(head, now)
		isRepeatDue := a.waits.takeRepeat(now)
		if len(a.waits.pending) > 0 {
			a.waits.added.Notify()
		}
		a.mutex.Unlock()
		if location, _ := a.GetLocation(head); isRepeatDue {
			a.requestReports(location)
		}
	}
}
