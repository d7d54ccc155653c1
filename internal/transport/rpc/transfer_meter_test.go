package rpc

import (
	"bytes"
	"encoding/binary"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials/insecure"
	"pgregory.net/rapid"
)

func encodeMessage(size int) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(size)), bytes.Repeat([]byte{0xff}, size)...)
}

func encodeDataFrame(t require.TestingT, streamID uint32, payload, padding []byte) []byte {
	var frame bytes.Buffer
	require.NoError(t, http2.NewFramer(&frame, nil).WriteDataPadded(streamID, false, payload, padding))
	return frame.Bytes()
}

func TestTransferMeterCountsOnlyTheTimeWithinMessages(t *testing.T) {
	scanner, now, message := newFrameScanner(new(TransferMeter)), time.Now(), encodeMessage(100)
	for index, step := range []struct {
		delay            time.Duration
		streamID         uint32
		payload          []byte
		expectedDuration time.Duration
	}{
		{time.Second, 1, message, 0},
		{time.Second, 1, message, 0},
		{time.Second, 1, message[:3], 0},
		{time.Second, 3, message[:50], 0},
		{time.Second, 1, message[3:], 2 * time.Second},
		{time.Second, 3, message[50:60], 3 * time.Second}, // It overlaps the message of stream 1.
		{time.Second, 1, message, 3 * time.Second},        // Stream 3 has stalled.
		{maxTransferGap, 3, message[60:], 3 * time.Second},
	} {
		now = now.Add(step.delay)
		scanner.scanFrames(encodeDataFrame(t, step.streamID, step.payload, nil), now)
		require.Equal(t, step.expectedDuration, scanner.meter.GetDuration(), "step %d", index)
	}
}

func TestFrameScannerFindsMessageEndsInAnyFramesAndReads(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		scanner := newFrameScanner(new(TransferMeter))
		var messages []byte
		endOffsets := map[int]bool{}
		for _, size := range rapid.SliceOf(rapid.IntRange(0, 300)).Draw(t, "message sizes") {
			messages = append(messages, encodeMessage(size)...)
			endOffsets[len(messages)] = true
		}
		offset := 0
		for payload := range slices.Chunk(messages, rapid.IntRange(1, 400).Draw(t, "frame size")) {
			padding := rapid.SampledFrom([][]byte{nil, {}, {0, 0, 0}}).Draw(t, "padding")
			frames := bytes.NewBuffer(encodeDataFrame(t, 1, payload, padding))
			require.NoError(t, http2.NewFramer(frames, nil).WriteWindowUpdate(1, 1))
			for data := range slices.Chunk(frames.Bytes(), rapid.IntRange(1, 40).Draw(t, "read size")) {
				scanner.scanFrames(data, time.Now())
			}
			offset += len(payload)
			require.Equal(t, endOffsets[offset], len(scanner.partialMessages) == 0)
		}
	})
}

func TestFrameScannerDropsTheMessagesOfCanceledStreams(t *testing.T) {
	scanner, now := newFrameScanner(new(TransferMeter)), time.Now()
	for streamID := range uint32(10 * maxPartialMessages) {
		now = now.Add(time.Second)
		scanner.scanFrames(encodeDataFrame(t, 2*streamID+1, encodeMessage(2)[:6], nil), now)
		require.LessOrEqual(t, len(scanner.partialMessages), maxPartialMessages)
	}
}

// bufferedConnection reads from received, and discards what is written.
type bufferedConnection struct {
	net.Conn
	received *bytes.Buffer
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.received.Read(buffer) }
func (bufferedConnection) Write(data []byte) (int, error)    { return len(data), nil }

func TestTransferMeterExcludesTheWaitForASlowConsumer(t *testing.T) {
	const streamID, otherStreamID, consumerDelay, roundTripTime = 1, 3, 2 * time.Second, 100 * time.Millisecond
	for _, writeSize := range []int{1, 7, 1000} {
		synctest.Test(t, func(t *testing.T) {
			meter, received, message := new(TransferMeter), new(bytes.Buffer), encodeMessage(100)
			connection, _, err := meter.WrapCredentials(insecure.NewCredentials()).ClientHandshake(t.Context(), "", bufferedConnection{received: received})
			require.NoError(t, err)
			receivePayload := func(payload []byte) {
				received.Write(encodeDataFrame(t, streamID, payload, nil))
				_, err := connection.Read(make([]byte, received.Len()))
				require.NoError(t, err)
			}
			unsent := bytes.NewBufferString(http2.ClientPreface)
			receiveAfterWindowUpdate := func(updatedStreamID uint32, payload []byte) {
				time.Sleep(consumerDelay)
				unsent.Write(encodeDataFrame(t, streamID, message, nil))
				require.NoError(t, http2.NewFramer(unsent, nil).WriteWindowUpdate(updatedStreamID, 1))
				for unsent.Len() > 0 {
					_, err := connection.Write(unsent.Next(writeSize))
					require.NoError(t, err)
				}
				time.Sleep(roundTripTime)
				receivePayload(payload)
			}
			receivePayload(message[:10])
			receiveAfterWindowUpdate(streamID, message[10:20])
			require.Equal(t, roundTripTime, meter.GetDuration())
			receiveAfterWindowUpdate(otherStreamID, message[20:])
			require.Equal(t, consumerDelay+2*roundTripTime, meter.GetDuration())
		})
	}
}
