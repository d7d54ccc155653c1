package roster

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	retryInterval = 50 * time.Millisecond
	// maxRemovalBackoff bounds the load of removals with an earlier certificate that no longer counts.
	maxRemovalBackoff = 5 * time.Minute
	// renewalSpacing, times the size of the roster, spreads the registrations that follow a change of the bound.
	renewalSpacing = time.Millisecond
	// maxLiveStaleness is the bound of I9: the safe time of a live node is never older.
	maxLiveStaleness = 2 * time.Second
)

// KeepRegistered gives the process an entry, and keeps that current until ctx ends.
// It returns only once no registration is in flight, or deregistrationTimeout later.
func (a *Agent) KeepRegistered(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	tasks.Go(func() { a.runFormerRemovals(ctx) })
	tasks.Go(func() { a.keepLessorRows(ctx) })
	for ctx.Err() == nil {
		changed, head := a.options.Store.GetChangeChannel(), a.options.Store.GetHead()
		bound := a.rows.resolveRows(head).GetShortestBound()
		if len(a.rows.resolveRows(head).formerEntries) > 0 {
			a.removalNeeded.Notify()
		}
		switch {
		case head.Index == 0:
			select {
			case <-changed:
			case <-ctx.Done():
			}
		case a.NewRegistration(head) != nil:
			if state := a.rows.resolveRows(head); state.isRegistered && state.entry.Owner == state.owner {
				clock.Sleep(ctx, rand.N(renewalSpacing*time.Duration(head.State.GetRows(clusterstate.Roster).GetCount())))
			}
			if err := a.submitRegistration(ctx); err != nil {
				a.options.Logger.Debug("registration failed and will be repeated", "error", err)
				clock.Sleep(ctx, clock.AddJitter(retryInterval))
			}
			a.registered.Broadcast()
		case bound != 0 && bound < maxLiveStaleness:
			if a.GetSafeTime() < a.options.Clock.GetElapsed()-bound/2 {
				_ = a.submitRequest(ctx, Request{}) // Without a later safe time the node exceeds its bound.
			}
			clock.Sleep(ctx, retryInterval)
		default:
			a.entryChanged.Wait(ctx)
		}
	}
}

func (a *Agent) runFormerRemovals(ctx context.Context) {
	for backoff := retryInterval; a.removalNeeded.Wait(ctx); {
		if err := a.removeFormerEntries(ctx, true); err == nil {
			backoff = retryInterval
		} else if ctx.Err() == nil {
			a.options.Logger.Warn("cannot remove the roster entry of an earlier certificate; tidemark fleet remove can", "error", err)
			clock.Sleep(ctx, backoff)
			backoff = min(4*backoff, maxRemovalBackoff)
		}
	}
}

func (a *Agent) removeFormerEntries(ctx context.Context, mayServe bool) error {
	requests := a.listFormerRemovals(a.options.Store.GetHead(), mayServe)
	if len(requests) == 0 {
		return nil
	}
	var removals errgroup.Group
	for _, request := range requests {
		removals.Go(func() error { return a.submitRequest(ctx, request) })
	}
	return removals.Wait()
}

// GetRegistrationChannel returns a channel that is closed when the result of GetRegistration may have changed.
func (a *Agent) GetRegistrationChannel() <-chan struct{} { return a.registered.GetChannel() }

func (a *Agent) submitRegistration(ctx context.Context) error {
	head := a.options.Store.GetHead()
	update := a.NewRegistration(head)
	if update == nil || ctx.Err() != nil {
		return nil
	}
	// An abandoned registration could be saved after the deregistration has found no entry.
	extended, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { clock.Sleep(extended, deregistrationTimeout); cancel() })()
	err := a.submitRequest(extended, Request{StateUpdate: update})
	if err == nil {
		a.unresolvedRegistration = nil
	} else if !errors.Is(err, ErrRefused) {
		a.unresolvedRegistration = update
	}
	// A node that was never listed is starting, and needs the writer for its first barrier anyway.
	if errors.Is(err, ErrUnreachable) && ctx.Err() == nil && a.GetRegistration().WasListed {
		return a.registerThroughFollower(extended)
	}
	return err
}

// submitRequest also advances the safe time with a saved request: the store then has every batch from before its submission.
func (a *Agent) submitRequest(ctx context.Context, request Request) error {
	submitTime := a.options.Clock.GetElapsed()
	_, err := a.options.SaveRequest(ctx, request)
	if err == nil {
		a.AdvanceSafeTime(submitTime)
	}
	return err
}

// deregistrationTimeout allows the handshakes with the writer and a failover.
const deregistrationTimeout = 2 * time.Second

// Deregister removes the entry. KeepRegistered must have returned, and the node must have stopped serving for good.
// The end of ctx means that SaveRequest no longer works.
func (a *Agent) Deregister(ctx context.Context) {
	if err := a.submitDeregistration(ctx); a.unresolvedRegistration == nil && err == nil {
		return
	}
	if err := a.deregisterThroughVoters(context.WithoutCancel(ctx)); err != nil {
		a.options.Logger.Warn("unless its removal was saved, the node stays in the roster until it starts again with this data directory "+
			"(not a copy of it), or you run tidemark fleet remove", "error", err)
	}
}

// submitDeregistration removes the rows that the node's own store shows.
func (a *Agent) submitDeregistration(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, deregistrationTimeout)
	defer cancel()
	// A node that receives no batch is cut off or has a failed disk, or the whole cluster is stopping.
	startIndex := a.options.Store.GetHead().Index
	defer time.AfterFunc(liveness.SilenceTimeout, func() {
		if a.options.Store.GetHead().Index == startIndex {
			cancel()
		}
	}).Stop()
	var removals errgroup.Group
	removals.Go(func() error { return a.removeOwnEntry(ctx) })
	removals.Go(func() error { return a.removeFormerEntries(ctx, false) })
	removals.Go(func() error { return a.revertUnresolvedRegistration(ctx) })
	removals.Go(func() error { return a.submitLessorUpdate(ctx) })
	return removals.Wait()
}

func (a *Agent) removeOwnEntry(ctx context.Context) error {
	for ; ; clock.Sleep(ctx, retryInterval) {
		head := a.options.Store.GetHead()
		update := a.NewDeregistration(head)
		if update == nil {
			return nil
		}
		if err := a.submitRequest(ctx, Request{StateUpdate: update, Owner: a.rows.resolveRows(head).entry.GetOwner()}); err == nil || ctx.Err() != nil {
			return err
		}
	}
}

// revertUnresolvedRegistration removes an entry that the store does not show, because the node lags or has no upstream yet.
func (a *Agent) revertUnresolvedRegistration(ctx context.Context) error {
	if a.unresolvedRegistration == nil {
		return nil
	}
	changes := peerpb.DecodeStateRows(a.unresolvedRegistration.Changes)
	removal := newUpdate(new(clusterstate.State).ApplyChanges(changes...))
	for location := range removal.state.GetRows(clusterstate.Roster).ListFrom("") {
		removal.removeEntry(clusterstate.Roster, Location(location))
	}
	err := a.submitRequest(ctx, Request{StateUpdate: removal.StateUpdate})
	if err == nil {
		a.unresolvedRegistration = nil
	}
	if errors.Is(err, ErrRefused) {
		return a.removeOwnEntry(ctx) // A change of the writer may have refused it, and the store has then caught up.
	}
	return err
}
