package netfault

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const (
	testPacketCount = 100_000
	// The packets of transferPackets make 10 Mbit/s.
	testPacketSize     = 1250
	testPacketInterval = time.Millisecond
)

// transferPackets returns the sequence number and the delay of each packet that arrives, in order of arrival.
func transferPackets(conditions Conditions) (sequenceNumbers []int, delays []time.Duration) {
	return transferOverRoute(conditions, Route{}, false)
}

func transferOverRoute(conditions Conditions, route Route, isUDP bool) (sequenceNumbers []int, delays []time.Duration) {
	path, data, origin := NewPath(testDelay, 1), make([]byte, testPacketSize), time.Unix(0, 0)
	path.Conditions, path.Route = conditions, route
	receiveUntil := func(now time.Time) {
		for dueAt, hasPacket := path.GetNextDueTime(); hasPacket && !dueAt.After(now); dueAt, hasPacket = path.GetNextDueTime() {
			number := int(binary.BigEndian.Uint32(path.ReceivePacket()))
			sequenceNumbers, delays = append(sequenceNumbers, number), append(delays, dueAt.Sub(origin)-time.Duration(number)*testPacketInterval)
		}
	}
	for number := range testPacketCount {
		now := origin.Add(time.Duration(number) * testPacketInterval)
		receiveUntil(now)
		binary.BigEndian.PutUint32(data, uint32(number))
		path.SendPacket(now, data, isUDP)
	}
	receiveUntil(origin.Add(time.Hour))
	return sequenceNumbers, delays
}

func TestLossHasItsRateAndBurstLength(t *testing.T) {
	for _, burstLength := range []float64{1, 8} {
		numbers, delays := transferPackets(Conditions{LossPercent: 4, MeanBurstLength: burstLength})
		require.True(t, slices.IsSorted(numbers))
		require.Equal(t, []time.Duration{testDelay}, slices.Compact(delays))
		lostCount, burstCount := float64(testPacketCount-len(numbers)), 0.0
		for index, number := range numbers[1:] {
			if number != numbers[index]+1 {
				burstCount++
			}
		}
		require.InEpsilon(t, 0.04*testPacketCount, lostCount, 0.15)
		require.InEpsilon(t, burstLength, lostCount/burstCount, 0.15)
	}
}

func TestReorderingAndDuplicationLoseNothing(t *testing.T) {
	numbers, delays := transferPackets(Conditions{ReorderPercent: 5, DuplicatePercent: 2})
	require.False(t, slices.IsSorted(numbers))
	require.Equal(t, testDelay+reorderDelay, slices.Max(delays))
	require.InEpsilon(t, 0.02*testPacketCount, len(numbers)-testPacketCount, 0.1)
	slices.Sort(numbers)
	require.Len(t, slices.Compact(numbers), testPacketCount)
}

func TestBandwidthLimitQueuesAndThenDrops(t *testing.T) {
	numbers, delays := transferPackets(Conditions{BandwidthMbit: 20})
	require.Len(t, numbers, testPacketCount)
	require.Equal(t, testDelay+testPacketInterval/2, slices.Max(delays))

	numbers, delays = transferPackets(Conditions{BandwidthMbit: 5})
	require.InEpsilon(t, testPacketCount/2, len(numbers), 0.01)
	require.InEpsilon(t, testDelay+maxQueueDelay, slices.Max(delays), 0.02)
}

func TestJitterPreservesTheOrderAndReorderingDoesNot(t *testing.T) {
	const maxDelay = 25 * time.Millisecond
	for route, isOrdered := range map[Route]bool{{MaxJitter: maxDelay}: true, {MaxReorderDelay: maxDelay}: false, {AddedDelay: maxDelay}: true} {
		numbers, delays := transferOverRoute(Conditions{}, route, false)
		require.Len(t, numbers, testPacketCount)
		require.Equal(t, isOrdered, slices.IsSorted(numbers))
		require.InEpsilon(t, testDelay+maxDelay, slices.Max(delays), 0.01)
	}
}

func TestRouteDropsThePacketsOfItsProtocol(t *testing.T) {
	for route, expected := range map[Route]struct{ tcpShare, udpShare float64 }{
		{PolicerMbit: 5}: {0.5, 0.5}, {UDPPolicerMbit: 2}: {1, 0.2}, {BlocksUDP: true}: {1, 0},
		{UDPMTU: testPacketSize}: {1, 1}, {UDPMTU: testPacketSize - 1}: {1, 0},
	} {
		for isUDP, share := range map[bool]float64{false: expected.tcpShare, true: expected.udpShare} {
			numbers, _ := transferOverRoute(Conditions{}, route, isUDP)
			require.InDelta(t, share, float64(len(numbers))/testPacketCount, 0.01, "route = %+v, isUDP = %t", route, isUDP)
		}
	}
}

func TestBufferDurationBoundsTheQueue(t *testing.T) {
	_, delays := transferOverRoute(Conditions{BandwidthMbit: 5}, Route{BufferDuration: 5 * time.Millisecond}, false)
	require.Equal(t, testDelay+5*time.Millisecond+2*testPacketInterval, slices.Max(delays))
}

func TestInvalidConditionsNameTheValue(t *testing.T) {
	for expected, conditions := range map[string]Conditions{
		"loss is 101%": {LossPercent: 101}, "loss is NaN": {LossPercent: math.NaN()}, "reordering is -1%": {ReorderPercent: -1},
		"burst length is 0.5": {MeanBurstLength: 0.5}, "bandwidth is -5": {BandwidthMbit: -5},
	} {
		require.ErrorContains(t, conditions.Validate(), expected)
	}
}
