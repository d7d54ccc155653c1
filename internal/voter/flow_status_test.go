package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
)

func TestWaitIsAttributedToTheLimitThatEndsLast(t *testing.T) {
	flow := newFlowController()
	flow.pacer.readyTime, flow.regionPacer.readyTime = 3*time.Second, 2*time.Second
	flow.recordWait(time.Second)
	require.Zero(t, flow.getStatus().WaitDurations, "no request waits")

	enqueueRequest(flow, "import", minWindowSize, true)
	enqueueRequest(flow, "import", 1, true)
	flow.recordWait(4 * time.Second)
	require.NotNil(t, flow.takeSubmission(4*time.Second))
	flow.recordWait(9 * time.Second)
	expected := [flowlimit.ReasonCount]time.Duration{flowlimit.OtherWrites: 2 * time.Second, flowlimit.Window: 5 * time.Second}
	require.Equal(t, expected, flow.getStatus().WaitDurations)
}
