package admission

import "github.com/tidwall/btree"

// Queue orders items so that every client gets an equal share of their cost, and
// each client's own items keep their order. It is self-clocked fair queueing: a small
// item of an idle client passes the backlog of all others. It is deterministic, and
// not safe for concurrent use. The zero value is empty.
type Queue[Key comparable, Item any] struct {
	// schedule and flows hold the same elements.
	schedule *btree.BTreeG[*flow[Key, Item]]
	flows    map[Key]*flow[Key, Item]
	length   int
	// virtualTime is the highest finish time of an item that was popped.
	virtualTime uint64
	pushCount   uint64
}

// flow is a client that has items in the queue.
type flow[Key comparable, Item any] struct {
	client Key
	// startTime is the virtual time from which the first entry is served.
	startTime uint64
	entries   []queueEntry[Item]
}

type queueEntry[Item any] struct {
	cost, pushIndex uint64
	item            Item
}

func (f *flow[Key, Item]) getFinishTime() uint64 { return f.startTime + f.entries[0].cost }

func (f *flow[Key, Item]) isServedBefore(other *flow[Key, Item]) bool {
	time, otherTime := f.getFinishTime(), other.getFinishTime()
	return time < otherTime || time == otherTime && f.entries[0].pushIndex < other.entries[0].pushIndex
}

// GetLength returns the number of items.
func (q *Queue[Key, Item]) GetLength() int { return q.length }

// HasClient reports whether client has an item in the queue.
func (q *Queue[Key, Item]) HasClient(client Key) bool { return q.flows[client] != nil }

// PushItem adds an item of client.
func (q *Queue[Key, Item]) PushItem(client Key, item Item, cost int) {
	if q.schedule == nil {
		q.flows = map[Key]*flow[Key, Item]{}
		q.schedule = btree.NewBTreeGOptions((*flow[Key, Item]).isServedBefore, btree.Options{NoLocks: true})
	}
	q.length++
	q.pushCount++
	entry := queueEntry[Item]{uint64(max(cost, 1)), q.pushCount, item}
	if f := q.flows[client]; f != nil {
		f.entries = append(f.entries, entry)
		return
	}
	f := &flow[Key, Item]{client: client, startTime: q.virtualTime, entries: []queueEntry[Item]{entry}}
	q.flows[client] = f
	q.schedule.Set(f)
}

// PeekItem returns the next item. The queue must not be empty.
func (q *Queue[Key, Item]) PeekItem() Item {
	f, _ := q.schedule.Min()
	return f.entries[0].item
}

// PopItem removes and returns the next item. The queue must not be empty.
func (q *Queue[Key, Item]) PopItem() Item {
	f, _ := q.schedule.Min()
	item, finishTime := f.entries[0].item, f.getFinishTime()
	q.virtualTime = max(q.virtualTime, finishTime)
	q.removeFirstEntry(f, finishTime)
	return item
}

// DiscardItems removes client's first items for as long as isObsolete holds. They do not count toward its share.
func (q *Queue[Key, Item]) DiscardItems(client Key, isObsolete func(Item) bool) {
	for f := q.flows[client]; f != nil && len(f.entries) > 0 && isObsolete(f.entries[0].item); {
		q.removeFirstEntry(f, f.startTime)
	}
}

func (q *Queue[Key, Item]) removeFirstEntry(f *flow[Key, Item], nextStartTime uint64) {
	q.schedule.Delete(f)
	q.length--
	f.entries[0] = queueEntry[Item]{}
	f.entries, f.startTime = f.entries[1:], nextStartTime
	if len(f.entries) == 0 {
		delete(q.flows, f.client)
	} else {
		q.schedule.Set(f)
	}
}
