package sim

import "time"

type event struct {
	time time.Duration
	// sequence runs the events of one instant in the order in which they were scheduled.
	sequence uint64
	run      func()
}

func (e *event) isBefore(other *event) bool {
	return e.time < other.time || e.time == other.time && e.sequence < other.sequence
}

// eventQueue is a binary min-heap. container/heap would allocate for each event.
type eventQueue struct {
	heap         []event
	lastSequence uint64
}

func (q *eventQueue) pushEvent(at time.Duration, run func()) {
	q.lastSequence++
	q.heap = append(q.heap, event{at, q.lastSequence, run})
	for i := len(q.heap) - 1; i > 0 && q.heap[i].isBefore(&q.heap[(i-1)/2]); i = (i - 1) / 2 {
		q.heap[i], q.heap[(i-1)/2] = q.heap[(i-1)/2], q.heap[i]
	}
}

func (q *eventQueue) popEvent() event {
	first, last := q.heap[0], len(q.heap)-1
	q.heap[0], q.heap = q.heap[last], q.heap[:last]
	for parent, child := 0, 1; child < last; parent, child = child, 2*child+1 {
		if child+1 < last && q.heap[child+1].isBefore(&q.heap[child]) {
			child++
		}
		if !q.heap[child].isBefore(&q.heap[parent]) {
			break
		}
		q.heap[parent], q.heap[child] = q.heap[child], q.heap[parent]
	}
	return first
}
