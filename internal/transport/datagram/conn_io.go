package datagram

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/transport/datagram/session"
)

const (
	frameSizePrefixSize = 2
	frameBufferSize     = 32 << 10
	// heartbeatInterval keeps the TCP connection from idling for the 15 s after which the kernel sends a keepalive
	// probe. With TCP_USER_TIMEOUT, the loss of one probe ends the connection, whereas a frame is retransmitted.
	heartbeatInterval = 10 * time.Second
)

// trainBuffer has room for a train, and for the datagram that begins the next.
type trainBuffer [maxTrainSize + session.MaxDatagramSize]byte

var trainBuffers = sync.Pool{New: func() any { return new(trainBuffer) }}

// flushSession does what an input to the session has made due. It requires mutex.
func (c *Conn) flushSession() {
	if c.socket != nil && c.err == nil {
		now := getTime()
		if now >= c.session.GetDeadline() {
			c.sendDatagrams()
		}
		// A timer that fires early costs less than resetting it for each datagram.
		if deadline := c.session.GetDeadline(); deadline < c.timerDeadline {
			c.timerDeadline = deadline
			c.timer.Reset(deadline - now)
		}
	}
	c.wakeWaiters()
}

func (c *Conn) handleTimer() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.timerDeadline = session.Never
	c.flushSession()
}

func (c *Conn) sendHeartbeat() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.err == nil {
		c.session.QueueHeartbeat()
		c.wakeWaiters()
		c.heartbeat.Reset(heartbeatInterval)
	}
}

// sendDatagrams sends all datagrams that are due, in as few trains as their sizes allow.
func (c *Conn) sendDatagrams() {
	buffer, now := trainBuffers.Get().(*trainBuffer), getTime()
	defer trainBuffers.Put(buffer)
	for pending := c.session.AppendDatagram(buffer[:0], now); len(pending) > 0; {
		datagramSize, trainSize := len(pending), len(pending)
		for {
			pending = c.session.AppendDatagram(pending, now)
			addedSize := len(pending) - trainSize
			if addedSize == 0 || addedSize > datagramSize || trainSize%datagramSize != 0 || trainSize == maxTrainLength*datagramSize {
				break
			}
			trainSize += addedSize
		}
		c.socket.sendTrain(pending[:trainSize], datagramSize, c.localIP, c.target)
		pending = append(buffer[:0], pending[trainSize:]...)
	}
}

func (c *Conn) receiveDatagrams(datagrams []receivedDatagram) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := getTime()
	for _, datagram := range datagrams {
		isAccepted, err := c.session.ReceiveDatagram(datagram.data, now)
		if err != nil && c.err == nil {
			c.err = err
			c.stream.Close()
		}
		// NAT may change the dialer's address. An address that works is never replaced.
		if isAccepted && !c.isDialer() && !c.session.UsesUDP() {
			c.target = datagram.source
		}
	}
	c.flushSession()
}

// sendFrames writes to the TCP connection until the session ends. receiveFrames reports a failure of the connection.
func (c *Conn) sendFrames() {
	for frames := slices.Clone(c.localHello[:]); len(frames) > 0; frames = c.waitForFrames(frames[:0]) {
		if _, err := c.stream.Write(frames); err != nil {
			return
		}
	}
}

// waitForFrames appends frames to buffer, or nothing once the session has ended.
func (c *Conn) waitForFrames(buffer []byte) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.err == nil && !c.session.HasFrame() {
		c.hasFrame.Wait()
	}
	for c.err == nil && c.session.HasFrame() && len(buffer) < frameBufferSize {
		start := len(buffer)
		buffer = c.session.AppendFrame(append(buffer, make([]byte, frameSizePrefixSize)...))
		binary.LittleEndian.PutUint16(buffer[start:], uint16(len(buffer)-start-frameSizePrefixSize))
	}
	c.wakeWaiters()
	return buffer
}

// receiveFrames reads the TCP connection, and returns why the session has ended.
func (c *Conn) receiveFrames() error {
	reader := bufio.NewReader(c.stream)
	if c.isDialer() {
		answer, err := readHello(reader)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		c.remoteHello = &answer
		c.mutex.Unlock()
		c.readers.Broadcast()
	}
	buffer := make([]byte, session.MaxDatagramSize)
	for {
		frame, err := readFrame(reader, buffer)
		if err != nil {
			return err
		}
		c.mutex.Lock()
		err = c.session.ReceiveFrame(frame, getTime())
		c.flushSession()
		c.mutex.Unlock()
		if err != nil {
			return err
		}
	}
}

// readFrame returns the next frame's packet, in buffer.
func readFrame(reader io.Reader, buffer []byte) ([]byte, error) {
	if _, err := io.ReadFull(reader, buffer[:frameSizePrefixSize]); err != nil {
		return nil, err
	}
	size := int(binary.LittleEndian.Uint16(buffer))
	if size > len(buffer) {
		return nil, fmt.Errorf("the peer sent a frame of %d bytes; the limit is %d", size, len(buffer))
	}
	_, err := io.ReadFull(reader, buffer[:size])
	return buffer[:size], err
}
