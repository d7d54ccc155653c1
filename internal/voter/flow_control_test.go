package voter

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func enqueueRequest(flow *flowController, clientName string, size int, isBulk bool) *Submission {
	request := &peerpb.ForwardRequest{}
	request.SetClients([]identity.Client{{Name: clientName}})
	submission := &Submission{Request: sequencer.Request{ForwardRequest: request}, Size: size, IsBulk: isBulk}
	flow.enqueueSubmission(submission, 0)
	return submission
}

func TestLiveWritesAndLighterClientsPassABulkClient(t *testing.T) {
	flow := newFlowController()
	heavy := []*Submission{enqueueRequest(flow, "heavy", 10, true), enqueueRequest(flow, "heavy", 10, true)}
	other, live := enqueueRequest(flow, "other", 10, true), enqueueRequest(flow, "live", 10, false)
	for _, expected := range []*Submission{live, heavy[0], other, heavy[1], nil} {
		require.Same(t, expected, flow.takeSubmission(0))
	}
}

func TestWindowHoldsAllWritesAndOpensWhenBatchesAreApplied(t *testing.T) {
	flow := newFlowController()
	flow.recordSealed(1, 0)
	enqueueRequest(flow, "client", minWindowSize, true)
	require.NotNil(t, flow.takeSubmission(0))
	bulk, live := enqueueRequest(flow, "client", 1, true), enqueueRequest(flow, "client", 1, false)
	flow.recordSealed(2, 0)
	flow.recordApplied(1, 0)
	require.Nil(t, flow.takeSubmission(0))
	flow.recordApplied(2, 0)
	require.Same(t, live, flow.takeSubmission(0))
	require.Same(t, bulk, flow.takeSubmission(0))
}

func TestLiveWritesPassABulkWriteOnlyByItsSize(t *testing.T) {
	flow := newFlowController()
	bulk := enqueueRequest(flow, "heavy", 20, true)
	live := []*Submission{enqueueRequest(flow, "live", 10, false), enqueueRequest(flow, "live", 10, false), enqueueRequest(flow, "live", 10, false)}
	for _, expected := range []*Submission{live[0], live[1], bulk, live[2]} {
		require.Same(t, expected, flow.takeSubmission(0))
	}
}

func TestPacerLimitsOnlyAfterALastingQueueAndWhileOthersWrite(t *testing.T) {
	const deliveryRate = 50e6
	var p pacer
	queue := &pathMeasurement{queueDelay: drainDuration / 10, deliveryRate: deliveryRate}
	for range persistenceCount {
		require.Zero(t, p.rate)
		p.adaptRate(queue, writeLoad{unpacedRate: 5e6}, 0)
	}
	require.InDelta(t, 0.9*deliveryRate-5e6, p.rate, 1)
	p.adaptRate(queue, writeLoad{unpacedRate: deliveryRate, minPacedRate: 30e6}, 0)
	require.InDelta(t, 30e6, p.rate, 1, "heavy live writes leave bulk writes their share")
	p.recordPaced(30e6, time.Second/2)
	require.Equal(t, 3*time.Second/2-targetQueueDelay, p.readyTime)
	p.adaptRate(nil, writeLoad{}, time.Second)
	p.recordPaced(30e6, time.Second)
	require.Zero(t, p.readyTime)
}
