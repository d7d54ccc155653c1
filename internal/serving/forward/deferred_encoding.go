package forward

import (
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// Values are encoded on arrival for at most 1/arrivalEncodingDivisor of the time, averaged over arrivalEncodingPeriod.
	arrivalEncodingDivisor = 8
	arrivalEncodingPeriod  = 200 * time.Millisecond
)

// encodingBudget decides whether a write's values are encoded on its arrival, or when it is sent. On arrival the work delays no other
// client. But it is most of a write's cost, so under overload it would go to writes that are then refused, and the
// backlog would form in the clients' connections, where nothing is refused. The zero value is ready.
type encodingBudget struct {
	// readyTime is the time.Duration from which the next write is encoded on arrival.
	readyTime atomic.Int64
}

func (b *encodingBudget) isAvailable(now time.Duration) bool {
	return now >= time.Duration(b.readyTime.Load())
}

// recordEncoding charges the time from startTime to endTime. Of concurrent calls, one may go uncounted.
func (b *encodingBudget) recordEncoding(startTime, endTime time.Duration) {
	readyTime := max(time.Duration(b.readyTime.Load()), startTime-arrivalEncodingPeriod) + arrivalEncodingDivisor*(endTime-startTime)
	b.readyTime.Store(int64(min(readyTime, endTime+arrivalEncodingPeriod)))
}

// encodeOnArrival encodes the values of request, or marks it for encodeDeferredWrites.
func (f *Forwarder) encodeOnArrival(request *Request) {
	if request.Transaction == nil {
		return
	}
	startTime := f.options.Clock.GetElapsed()
	if !f.encodingBudget.isAvailable(startTime) {
		request.isEncodingDeferred = true
		return
	}
	request.EncodeValues(f.options.Store)
	f.encodingBudget.recordEncoding(startTime, f.options.Clock.GetElapsed())
}

// deferredWrite is the write at index in a message, whose values are not encoded yet.
type deferredWrite struct {
	index       int
	request     Request
	encodedSize *atomic.Int64
}

// takeDeferredWrites returns those of message, which the session must just have returned. Any later copy of them has plain values.
func (s *Session) takeDeferredWrites(message *peerpb.ForwardRequest) (writes []deferredWrite) {
	for index, write := range message.GetWrites() {
		pending := s.findRequest(write.Sequence)
		if pending.isEncodingDeferred && write.GetTransaction() != nil {
			pending.isEncodingDeferred = false
			writes = append(writes, deferredWrite{index, pending.Request, &pending.encodedSize})
		}
	}
	return writes
}

// encodeDeferredWrites runs without the Forwarder's lock. It replaces writes of message by copies, because the session keeps the originals.
// One goroutine sends all messages of a stream, so the reads of the bases overlap, and a long message has several workers.
func encodeDeferredWrites(message *peerpb.ForwardRequest, writes []deferredWrite, saved *store.Reader) {
	var keys [][]byte
	for i := range writes {
		txn.VisitOperations(writes[i].request.Transaction, func(operation *txn.Operation) {
			if len(operation.Value) >= batch.MinDeltaValueSize {
				keys = append(keys, operation.Key)
			}
		})
	}
	for group := range slices.Chunk(keys, store.PrefetchLength) {
		saved.Prefetch(group)
	}
	_ = syncutil.RunInParallel(len(writes), func(i int) error { // No call fails.
		message.Writes[writes[i].index] = writes[i].encodeCopy(message.Writes[writes[i].index], saved)
		return nil
	})
}

func (d *deferredWrite) encodeCopy(original *peerpb.ForwardedWrite, saved *store.Reader) *peerpb.ForwardedWrite {
	d.request.EncodeValues(saved)
	copied := new(peerpb.ForwardedWrite)
	original.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	d.request.encoded.replaceValues(copied)
	d.encodedSize.Store(int64(copied.SizeVT()))
	return copied
}
