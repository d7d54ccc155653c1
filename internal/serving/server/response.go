package server

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	// MaxResponseSize leaves room for a header below the limit of protobuf and gRPC.
	MaxResponseSize = math.MaxInt32 - 1<<10
	// SegmentSize is the size at which a lazy segment should end.
	SegmentSize = 256 << 10
	// readAheadSize is how far the encoding of lazy segments runs ahead of their sending.
	readAheadSize = 1 << 20
	// streamingMemorySize bounds the lazy segments of one response that are in memory at once.
	streamingMemorySize = readAheadSize + SegmentSize + kv.MaxValueSize
	// segmentOverhead estimates the memory of a segment without its data.
	segmentOverhead = 200
	// trailerSize is room for the fields that follow records or events.
	trailerSize = 64
	// segmentFetchTimeout bounds a segment's wait for a value that it finds corrupt, since gRPC sends
	// nothing on the connection meanwhile. A repeat of the call fetches that value in its handler.
	segmentFetchTimeout = service.HeartbeatInterval

	// maxCopiedSize is the size up to which a copy of shared events costs less than a reference.
	maxCopiedSize = 128
	// maxUntrackedSize is the size up to which shared events count as if each response had a copy, which is faster.
	maxUntrackedSize = 2 << 10
	// maxHeldSize bounds the shared events that a response keeps in memory. It loads the rest from the cache as they are sent.
	maxHeldSize = 512 << 10
)

// Response is a protobuf encoding that a handler returns or sends in place of a message. It
// can refer to shared data, and have segments that are encoded only when gRPC is about to send
// them. One message of any size thereby streams, within the client's flow control. The zero value is empty.
type Response struct {
	// Tail is the end of the encoding, to which the caller appends.
	Tail []byte

	// buffers precede Tail, and total size bytes.
	buffers mem.BufferSlice
	size    int
}

// GetSize returns the size of the encoding.
func (r *Response) GetSize() int { return r.size + len(r.Tail) }

// Grow makes room in Tail for size bytes and a header.
func (r *Response) Grow(size int) { r.Tail = slices.Grow(r.Tail, size+trailerSize) }

func (r *Response) appendBuffers(buffers ...mem.Buffer) {
	r.buffers = slices.Grow(r.buffers, len(buffers)+1)
	if len(r.Tail) > 0 {
		r.buffers, r.size, r.Tail = append(r.buffers, mem.SliceBuffer(r.Tail)), r.GetSize(), r.Tail[len(r.Tail):]
	}
	r.buffers, r.size = append(r.buffers, buffers...), r.size+mem.BufferSlice(buffers).Len()
}

// AppendField appends nested as the message in a field.
func (r *Response) AppendField(number protowire.Number, nested *Response) {
	r.Tail = wire.AppendFieldPrefix(r.Tail, number, nested.GetSize())
	if len(nested.buffers) > 0 {
		r.appendBuffers(nested.buffers...)
	}
	r.Tail = append(r.Tail, nested.Tail...)
}

var segmentBuffers = sync.Pool{New: func() any { return new([]byte) }}

// AppendEvents appends events without a copy for each watch.
func (r *Response) AppendEvents(events service.EncodedEvents) {
	switch size := len(events.Buffer.Data); {
	case r.GetSize() >= maxHeldSize && events.Source != service.EventSource{}:
		r.appendBuffers(&segment{size: size, reload: events.Source.LoadBuffer})
	case size > maxUntrackedSize:
		r.appendBuffers(&segment{size: size, shared: events.Buffer})
	case size > maxCopiedSize:
		r.appendBuffers(mem.SliceBuffer(events.Buffer.Data))
	default:
		r.Grow(size)
		r.Tail = append(r.Tail, events.Buffer.Data...)
	}
}

// bindToCall returns the buffers for gRPC, and the bytes among them that are neither shared nor lazy.
func (r *Response) bindToCall(call *meteredCall) (buffers mem.BufferSlice, privateSize int) {
	r.appendBuffers()
	var previous *segment
	for _, buffer := range r.buffers {
		s, isSegment := buffer.(*segment)
		if !isSegment {
			privateSize += buffer.Len()
			continue
		}
		privateSize += segmentOverhead
		if s.call = call; s.shared != nil {
			call.holdBuffer(s.shared)
		}
		if previous != nil && s.encode != nil {
			previous.next = s
		}
		previous = s
	}
	return r.buffers, privateSize
}

// segment is a mem.Buffer that gets its data on first use. gRPC's writing goroutine
// asks for the data of a buffer only when flow control lets it send a part of that buffer.
type segment struct {
	// SliceBuffer supplies the unexported methods of mem.Buffer.
	mem.SliceBuffer
	size int
	call *meteredCall
	// next is the segment to read ahead, if any.
	next *segment

	// One of these three is the source of the data. The functions run after the
	// handler has returned, when an error can only close the connection.
	shared *admission.SharedBuffer
	reload func() (*admission.SharedBuffer, error)
	encode func(service.View, []byte) ([]byte, error)
	view   *service.View

	pooled    *[]byte
	loadOnce  sync.Once
	isStarted bool // Only gRPC's writing goroutine uses it.
	// extraReferenceCount counts the references beyond the first.
	extraReferenceCount atomic.Int32
}

func (s *segment) Len() int { return s.size }

func (s *segment) Ref() { s.extraReferenceCount.Add(1) }

func (s *segment) Free() {
	if s.extraReferenceCount.Add(-1) >= 0 {
		return
	}
	s.loadOnce.Do(func() {}) // This waits for a read-ahead, or prevents it.
	if s.shared != nil {
		s.call.releaseBuffer(s.shared)
	}
	if s.pooled != nil {
		segmentBuffers.Put(s.pooled)
	}
	s.SliceBuffer, s.shared, s.pooled = nil, nil, nil
}

func (s *segment) ReadOnlyData() []byte {
	for next, size := s.next, s.size; next != nil && size < readAheadSize; next, size = next.next, size+next.size {
		if !next.isStarted {
			next.isStarted = true
			go next.loadOnce.Do(next.loadData)
		}
	}
	s.loadOnce.Do(s.loadData)
	return s.SliceBuffer
}

func (s *segment) loadData() {
	var err error
	if s.SliceBuffer, err = s.readSource(); err == nil && len(s.SliceBuffer) != s.size {
		err = fmt.Errorf("a segment has %d bytes, expected %d", len(s.SliceBuffer), s.size)
	}
	if err != nil {
		// The size of the message is sent already. The socket closes before this filler, which is no valid encoding either.
		s.call.account.Disconnect("the rest of its response cannot be read: " + err.Error())
		s.SliceBuffer = bytes.Repeat([]byte{0xff}, s.size)
	}
}

func (s *segment) readSource() (data []byte, err error) {
	switch {
	case s.encode != nil:
		view := *s.view
		view.RetainState()
		if s.call.isGRPC {
			view = view.LimitFetchTime(segmentFetchTimeout)
		}
		s.pooled = segmentBuffers.Get().(*[]byte)
		*s.pooled, err = s.encode(view, slices.Grow((*s.pooled)[:0], s.size))
		return *s.pooled, err
	case s.reload != nil:
		if s.shared, err = s.reload(); err != nil {
			return nil, err
		}
		s.call.holdBuffer(s.shared)
	}
	return s.shared.Data, nil
}
