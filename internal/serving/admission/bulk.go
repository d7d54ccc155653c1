package admission

import (
	"context"
	"time"
)

const (
	// exemptBulkCost is the work that needs no slot, and bulkStepCost the work that
	// one slot covers. The unit is the time to copy and encode a byte, about a nanosecond.
	exemptBulkCost = 32 << 10
	bulkStepCost   = 256 << 10
	// bulkStepTimeout frees the slot of a step that blocks on a disk, a peer or a socket.
	bulkStepTimeout = 2 * time.Millisecond
)

// BulkWork divides one goroutine's work for a client into short steps. Clients take
// turns at a few slots, so that the journal and small calls never queue behind bulk work.
type BulkWork struct {
	// ctx, if set, holds the Call that gives slots and client. Otherwise account gives the client of each step.
	ctx     context.Context
	account *TransitAccount
	slots   *Pool
	client  Client
	// cost is the work beyond what the slots so far have covered.
	cost   int
	slot   Grant
	expiry *time.Timer
}

// StartBulkWork returns the work of the call in ctx. It needs one Finish.
func StartBulkWork(ctx context.Context) BulkWork { return BulkWork{ctx: ctx} }

// StartBulkWork returns the work of sending what account holds. It needs one Finish.
func (c *Controller) StartBulkWork(account *TransitAccount) BulkWork {
	return BulkWork{slots: c.bulkSlots, account: account}
}

// AddCost accounts for work, and waits for the client's next turn when a step is complete.
func (w *BulkWork) AddCost(cost int) {
	w.cost += cost
	if w.cost > exemptBulkCost {
		w.BeginStep()
	}
}

// TryAddCost is AddCost that waits no longer than until deadline, or the end of the call. After false the work must end.
func (w *BulkWork) TryAddCost(cost int, deadline time.Time) bool {
	if w.cost += cost; w.cost <= exemptBulkCost {
		return true
	}
	ctx, cancel := context.WithDeadline(w.ctx, deadline)
	defer cancel()
	return w.waitForSlot(ctx)
}

// BeginStep waits for the client's next turn.
func (w *BulkWork) BeginStep() { w.waitForSlot(context.Background()) }

// waitForSlot returns false if ctx ends first.
func (w *BulkWork) waitForSlot(ctx context.Context) bool {
	w.Finish()
	w.cost = exemptBulkCost - bulkStepCost
	if w.account != nil {
		w.client = w.account.getSendingClient()
	} else if w.slots == nil {
		call := GetCall(w.ctx)
		if call == nil {
			return true
		}
		w.slots, w.client = call.controller.bulkSlots, call.client
	}
	var err error
	w.slot, err = w.slots.Acquire(ctx, w.client, 1)
	w.expiry = time.AfterFunc(bulkStepTimeout, w.slot.Release)
	return err == nil
}

// Finish releases the slot of the current step.
func (w *BulkWork) Finish() {
	if w.expiry != nil && w.expiry.Stop() {
		w.slot.Release()
	}
}
