package checker

import (
	"context"
	"time"

	"github.com/dosmark/tidemark/api"
)

const (
	confirmationInterval = 500 * time.Millisecond
	// confirmationTimeout outlasts the staleness bounds of the tests, so that confirmations also succeed by fencing.
	confirmationTimeout = 5 * time.Second
)

// runConfirmations asks one node again and again to confirm the newest write, and records each success.
func (r *Run) runConfirmations(name string, node api.TidemarkClient) {
	for count := 0; r.sleepWhileRunning(confirmationInterval) && r.isActive(); count++ {
		ctx, cancel := context.WithTimeout(r.lifetime, confirmationTimeout)
		request, start := &api.WaitFleetRequest{Cursor: r.newestCursor.Load(), CursorOnly: count%2 == 0}, r.getTime()
		response, _ := node.WaitFleet(ctx, request) // A failure promises nothing.
		end := r.getTime()
		cancel()
		if response.GetConfirmed() {
			r.mutex.Lock()
			r.history.Confirmations = append(r.history.Confirmations, Confirmation{Call{name, start, end}, request.Cursor, request.CursorOnly})
			r.mutex.Unlock()
		}
	}
}
