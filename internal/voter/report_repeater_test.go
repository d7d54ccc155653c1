package voter

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/eventloop"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// blockingDialer never connects, so the link's queue of reports has no other reader than the test.
type blockingDialer struct{}

func (blockingDialer) DialContext(ctx context.Context, _, _ string) (net.Conn, error) {
	<-ctx.Done()
	return nil, ctx.Err()
}

// A bubble's timers of package time do not fire while one of its goroutines waits for a channel from
// outside. The link is opened in such a bubble, which stalls its timers as a garbage collection can (K37).
func TestReportIsRepeatedWhileTheTimersOfTheRuntimeAreStalled(t *testing.T) {
	const expectedCount = 3
	eventloop.NewTimer(nil) // This starts the loop outside the bubble.
	reports, opened, receivedCount := make(chan *consensus.Report, 1), make(chan *link), make(chan int)
	outerContext := t.Context()
	go func() {
		(<-opened).sendReport(consensus.Envelope{Message: &consensus.Report{}}, 0)
		count, timeout := 0, time.After(10*time.Second)
		defer func() { receivedCount <- count }()
		for ; count < expectedCount; count++ {
			select {
			case <-reports:
			case <-timeout:
				return
			}
		}
	}()
	synctest.Test(t, func(t *testing.T) {
		links := newLinkSet(t.Context(), nil, Options{
			Monitor: nopMonitor{}, Config: &config.Voter{}, Clock: new(clock.Manual),
			Network: transport.Network{Dialer: blockingDialer{}}, Logger: slog.New(slog.DiscardHandler),
		})
		t.Cleanup(links.waitForSenders)
		l := links.openLink(transport.Target{Address: "127.0.0.1:1"})
		synctest.Wait()
		// The event loop must not use a channel of the bubble.
		l.reports = reports
		l.repeater = newReportRepeater(outerContext, reports)
		opened <- l
		assert.Equal(t, expectedCount, <-receivedCount)
	})
}
