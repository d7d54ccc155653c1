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
func (r *Run) runConfirmations(endpoint string, node api.TidemarkClient) {
	hasName := false
	for count := 0; r.sleepWhileRunning(confirmationInterval) && r.isActive(); count++ {
		ctx, cancel := context.WithTimeout(r.lifetime, confirmationTimeout)
		hasName = hasName || r.recordNodeName(ctx, endpoint, node)
		options := &api.FleetOptions{AcceptExpired: new(count%3 != 0)}
		request, start := &api.WaitFleetRequest{Cursor: r.newestCursor.Load(), CursorOnly: count%2 == 0, Options: options}, r.getTime()
		response, _ := node.WaitFleet(ctx, request) // A failure promises nothing.
		end := r.getTime()
		cancel()
		if response.GetConfirmed() {
			if !options.GetAcceptExpired() { // Such a success excuses no node, whatever the response lists.
				response.Expired, response.ExpiredCount = nil, 0
			}
			r.mutex.Lock()
			r.history.Confirmations = append(r.history.Confirmations, Confirmation{
				Call: Call{endpoint, start, end}, Cursor: request.Cursor, IsCursorOnly: request.CursorOnly,
				Expired: response.Expired, HasUnnamedExpired: response.ExpiredCount > uint64(len(response.Expired)),
			})
			r.mutex.Unlock()
		}
	}
}

func (r *Run) recordNodeName(ctx context.Context, endpoint string, node api.TidemarkClient) (isRecorded bool) {
	status, err := node.GetStatus(ctx, &api.GetStatusRequest{})
	if err != nil {
		return false
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.history.NodeNames == nil {
		r.history.NodeNames = map[string]string{}
	}
	r.history.NodeNames[endpoint] = status.Name
	return true
}
