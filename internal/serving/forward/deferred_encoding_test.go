package forward

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func TestEncodingOnArrivalTakesABoundedShareOfTheTime(t *testing.T) {
	const encodingDuration, endTime = 50 * time.Microsecond, 10 * time.Second
	countEncodedWrites := func(arrivalInterval time.Duration) (count int) {
		var budget encodingBudget
		for now := time.Second; now < time.Second+endTime; now += arrivalInterval {
			if budget.isAvailable(now) {
				budget.recordEncoding(now, now+encodingDuration)
				count++
			}
		}
		return count
	}
	require.Equal(t, int(endTime/time.Millisecond), countEncodedWrites(time.Millisecond))
	require.InEpsilon(t, int(endTime/encodingDuration/arrivalEncodingDivisor), countEncodedWrites(encodingDuration), 0.05)

	var budget encodingBudget
	budget.recordEncoding(0, time.Minute)
	require.True(t, budget.isAvailable(time.Minute+arrivalEncodingPeriod), "one stall of the disk must not defer encoding for long")
}

func TestWriteBeyondTheBudgetIsEncodedWhenItIsSent(t *testing.T) {
	cluster := newTestCluster(t) // Its first writer has no address, so the write waits.
	forwarder, results := cluster.startForwarder(t.Context()), make(chan Result, 1)
	forwarder.encodingBudget.readyTime.Store(int64(time.Hour))
	sequence := forwarder.submitRequest(Request{Transaction: buildCompressibleTransaction(), ID: "id"}, func(result Result) { results <- result })
	requirePlainValues := func() {
		var encodedCount int // A failed assertion under the forwarder's lock would block the cleanup.
		forwarder.updateSession(func(session *Session) { encodedCount = len(session.findRequest(sequence).write.EncodedValues) })
		require.Zero(t, encodedCount)
	}
	requirePlainValues()

	message := <-cluster.startWriter()
	requirePlainValues()
	require.Len(t, message.Writes[0].EncodedValues, 3)
	require.NotEmpty(t, message.Writes[0].RequestId)
	_, err := sequencer.DecodeRequest(message, nil)
	require.NoError(t, err)
	require.True(t, proto.Equal(buildCompressibleTransaction(), message.Writes[0].GetTransaction()))
	cluster.saveMessage(message)
	require.Equal(t, Saved, (<-results).Outcome)
}
