package ttlclock

import (
	"fmt"
	"testing"
	"time"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestSecondFailoverDoesNotCountTheFirstOutageAgain(t *testing.T) {
	const outage, trueTime = 700 * time.Millisecond, 6700
	var estimator Estimator
	estimator.ObserveProof(time.Second, newHead(5*time.Second, lease.Downtime{Epoch: 2}))
	estimate := estimator.Estimate(2*time.Second+outage, newHead(6*time.Second, lease.Downtime{Total: lease.RoundUp(outage), Epoch: 2}))
	var err error
	if lead := estimate.Time - trueTime; lead > lease.RoundUp(outage/2) {
		err = fmt.Errorf("the next writer shortens every TTL by %d ms", lead)
	}
	knownbug.ExpectFailure(t, "K918", err, "shortens every TTL")
}
