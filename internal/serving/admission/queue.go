package admission

import "github.com/tidwall/btree"

// Queue orders items so that every client gets an equal share of their cost, and
// each client's own items keep their order. It is self-clocked fair queueing: a small
// item of an idle client passes the backlog of all others. It is deterministic, and
// not safe for concurrent use. The zero value is empty.
type Queue[Key comparable, Item any] struct {
	entries *btree.BTreeG[queueEntry[Key, Item]]
	flows   map[Key]*flow[Key]
	// virtualTime is the finishTime of the last item that was removed.
	virtualTime uint64
	pushCount   uint64
}

// flow is a client that has items in the queue.
type flow[Key comparable] struct {
	client         Key
	lastFinishTime uint64
}

type queueEntry[Key comparable, Item any] struct {
	finishTime, pushIndex uint64
	flow                  *flow[Key]
	item                  Item
}

// GetLength returns the number of items.
func (q *Queue[Key, Item]) GetLength() int {
	if q.entries == nil {
		return 0
	}
	return q.entries.Len()
}

// PushItem adds an item of client.
func (q *Queue[Key, Item]) PushItem(client Key, item Item, cost int) {
	if q.entries == nil {
		q.flows = map[Key]*flow[Key]{}
		q.entries = btree.NewBTreeGOptions(func(a, b queueEntry[Key, Item]) bool {
			return a.finishTime < b.finishTime || a.finishTime == b.finishTime && a.pushIndex < b.pushIndex
		}, btree.Options{NoLocks: true})
	}
	f := q.flows[client]
	if f == nil {
		f = &flow[Key]{client: client, lastFinishTime: q.virtualTime}
		q.flows[client] = f
	}
	f.lastFinishTime += uint64(max(cost, 1))
	q.pushCount++
	q.entries.Load(queueEntry[Key, Item]{f.lastFinishTime, q.pushCount, f, item})
}

// PeekItem returns the next item. The queue must not be empty.
func (q *Queue[Key, Item]) PeekItem() Item {
	entry, _ := q.entries.Min()
	return entry.item
}

// PopItem removes and returns the next item. The queue must not be empty.
func (q *Queue[Key, Item]) PopItem() Item {
	entry, _ := q.entries.PopMin()
	if q.virtualTime = entry.finishTime; entry.flow.lastFinishTime == entry.finishTime {
		delete(q.flows, entry.flow.client)
	}
	return entry.item
}
