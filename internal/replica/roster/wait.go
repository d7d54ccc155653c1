package roster

import (
	"context"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const (
	// reviewInterval is the precision with which a confirmation notices that a member is fenced.
	reviewInterval = 25 * time.Millisecond
	// repeatInterval is how often reports are requested again. That alone repairs the loss of any report.
	repeatInterval = 400 * time.Millisecond
)

// GetRecipient returns the forward.Request.ReportRecipient that starts a confirmation of
// regions on this node. A region without members is an error, since it would confirm anything.
func (a *Agent) GetRecipient(regions []string) (string, error) {
	head := a.options.Store.GetHead()
	for _, region := range regions {
		var hasRegion bool
		a.usePositions(func(time.Duration) { hasRegion = a.positions.hasRegion(region) })
		if !hasRegion {
			return "", fmt.Errorf("the roster has no node in region %.64q", region)
		}
	}
	location, _ := a.GetLocation(head)
	return string(location), nil
}

// GetWaitTimeout returns the default timeout of a confirmation.
func (a *Agent) GetWaitTimeout() time.Duration {
	return a.rows.resolveRows(a.options.Store.GetHead()).settings.GetWaitTimeout()
}

// PassBarrier returns the index of a new batch that requests reports for this node.
func (a *Agent) PassBarrier(ctx context.Context) (index uint64, err error) {
	for ; ; clock.Sleep(ctx, retryInterval) {
		location, _ := a.GetLocation(a.options.Store.GetHead())
		index, err = a.options.SaveRequest(ctx, Request{ReportRecipient: location})
		if err == nil || ctx.Err() != nil {
			return index, err
		}
	}
}

// Confirm waits until no member can answer a read from before target, or until ctx ends. The store must have reached target.
func (a *Agent) Confirm(ctx context.Context, target Target) (result Result) {
	confirmation := a.runConfirmation(ctx, target)
	if a.options.Clock.GetElapsed()-confirmation.startTime > repeatInterval {
		a.lateResultMutex.Lock()
		defer a.lateResultMutex.Unlock()
	}
	a.usePositions(func(now time.Duration) {
		result = confirmation.GetResult(a.rows.resolveRows(a.positions.head).settings, now)
	})
	return result
}

func (a *Agent) runConfirmation(ctx context.Context, target Target) (confirmation *Confirmation) {
	a.answerRequests() // The request of the caller's own write may still be queued.
	var pending *wait
	var isRequested bool
	a.usePositions(func(now time.Duration) {
		confirmation = NewConfirmation(target, &a.positions, now)
		if !confirmation.IsComplete(now) {
			pending, isRequested = a.waits.addWait(confirmation), a.waits.requestedCursor >= target.Cursor
			a.waits.requestedCursor = max(a.waits.requestedCursor, target.Cursor)
		}
	})
	if pending == nil {
		return confirmation
	}
	if !isRequested {
		a.requestOwnReports()
	}
	a.waits.added.Notify()
	select {
	case <-pending.completed:
	case <-ctx.Done():
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.waits.removeWait(pending)
	}
	return confirmation
}

func (a *Agent) requestOwnReports() {
	location, _ := a.GetLocation(a.options.Store.GetHead())
	a.requestReports(location)
}

// NewFailure returns the result of a confirmation that could not start because of err.
func (a *Agent) NewFailure(target Target, err error) Result {
	result := Result{Err: err}
	a.usePositions(func(time.Duration) {
		for _, m := range a.positions.members {
			if target.selectsMember(m.Entry) {
				result.addMember(m.Entry, statusUnconfirmed)
			}
		}
	})
	result.sortNames()
	return result
}

// superviseWaits applies the passage of time to the confirmations, while there are any.
func (a *Agent) superviseWaits(ctx context.Context) {
	for a.waits.added.Wait(ctx) {
		clock.Sleep(ctx, reviewInterval)
		var isRepeatDue bool
		a.usePositions(func(now time.Duration) {
			a.waits.reviewAll(now)
			isRepeatDue = a.waits.takeRepeat(now)
			if !a.waits.isEmpty() {
				a.waits.added.Notify()
			}
		})
		if isRepeatDue {
			a.requestOwnReports()
		}
	}
}
