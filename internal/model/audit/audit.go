// Package audit keeps the latest changes of grants, revocations and settings in clusterstate.Audit.
//
// The entries of one author in one Category form a queue. The key of an entry is the Category, the author and the big-endian offset
// at which the entry starts in the concatenation of that queue. One more row for each queue holds the offsets of its start and its end.
package audit

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"time"

	"github.com/tidwall/btree"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// retainedSize is what each category keeps: about 10,000 changes of a service's grant.
	retainedSize = 2 << 20
	// maxChangeSize exceeds the quoted text of any edit that a manager may make.
	maxChangeSize = 512 << 10
	// queueFlag is set in the first byte of the key of a queue's row.
	queueFlag = 0x80
)

// Category is a set of entries that displace only each other, and then the oldest of the author who has the most bytes. Its values are part of the format.
type Category byte

// The categories.
const (
	RevocationsAndSettings Category = iota
	AdministratorGrants
	ManagerGrants
	// Schemas are apart because each entry holds a whole schema.
	Schemas
	// PrefixLocks are apart because any client that may write can add them.
	PrefixLocks
)

// Entry is one saved change.
type Entry struct {
	// Time is the writer's wall time, which is information only.
	Time   time.Time `json:"time"`
	Role   string    `json:"role"`
	Name   string    `json:"name"`
	Change string    `json:"change"`
}

// queue holds the entries of one author that start at startOffset or later, and before endOffset.
type queue struct {
	category               Category
	author                 string
	startOffset, endOffset uint64
}

func (q *queue) getSize() uint64 { return q.endOffset - q.startOffset }

func (q *queue) encodeEntryKey(offset uint64) string {
	return string(binary.BigEndian.AppendUint64(wire.AppendSized([]byte{byte(q.category)}, q.author), offset))
}

func (q *queue) encodeRow() clusterstate.Change {
	row := clusterstate.Change{Table: clusterstate.Audit, Key: string([]byte{byte(q.category) | queueFlag}) + q.author}
	if q.getSize() > 0 {
		row.Value = string(binary.AppendUvarint(binary.AppendUvarint(nil, q.startOffset), q.endOffset))
	}
	return row
}

func (c Category) listQueues(rows *clusterstate.Rows) (queues []*queue) {
	prefix := string([]byte{byte(c) | queueFlag})
	for key, value := range rows.ListFrom(prefix) {
		author, isInCategory := strings.CutPrefix(key, prefix)
		if !isInCategory {
			break
		}
		decoder := wire.NewDecoder([]byte(value), 0)
		queues = append(queues, &queue{c, author, decoder.ReadUvarint(), decoder.ReadUvarint()})
	}
	return queues
}

// ListChanges returns the changes that trim c in state to retainedSize, and then add entries, which must have one author.
// So new entries displace nothing until they count toward the size of their author's queue.
func (c Category) ListChanges(state *clusterstate.State, entries []Entry) []clusterstate.Change {
	rows := state.GetRows(clusterstate.Audit)
	queues, own := c.listQueues(rows), &queue{category: c, author: entries[0].Role + " " + entries[0].Name}
	if index := slices.IndexFunc(queues, func(q *queue) bool { return q.author == own.author }); index >= 0 {
		own = queues[index]
	}
	changes, trimmedQueues := trimQueues(rows, queues)
	for _, entry := range entries {
		value := entry.encodeValue()
		changes = append(changes, clusterstate.Change{Table: clusterstate.Audit, Key: own.encodeEntryKey(own.endOffset), Value: value})
		own.endOffset += uint64(len(value))
	}
	for _, q := range queues {
		if trimmedQueues[q] && q != own {
			changes = append(changes, q.encodeRow())
		}
	}
	return append(changes, own.encodeRow())
}

// trimQueues removes the oldest entry of the largest queue until all of them fit in retainedSize.
func trimQueues(rows *clusterstate.Rows, queues []*queue) (removals []clusterstate.Change, trimmedQueues map[*queue]bool) {
	var totalSize uint64
	bySize := btree.NewBTreeG(func(a, b *queue) bool {
		return cmp.Or(cmp.Compare(a.getSize(), b.getSize()), cmp.Compare(a.author, b.author)) < 0
	})
	for _, q := range queues {
		totalSize += q.getSize()
		bySize.Set(q)
	}
	for trimmedQueues = map[*queue]bool{}; totalSize > retainedSize; {
		largest, _ := bySize.PopMax()
		key := largest.encodeEntryKey(largest.startOffset)
		entrySize := min(cmp.Or(uint64(len(rows.GetValue(key))), largest.getSize()), largest.getSize()) // A damaged queue must not stop the writer.
		removals, trimmedQueues[largest] = append(removals, clusterstate.Change{Table: clusterstate.Audit, Key: key}), true
		largest.startOffset, totalSize = largest.startOffset+entrySize, totalSize-entrySize
		bySize.Set(largest)
	}
	return removals, trimmedQueues
}

func (e Entry) encodeValue() string {
	if len(e.Change) > maxChangeSize {
		e.Change = strings.ToValidUTF8(e.Change[:maxChangeSize], "") + "..."
	}
	value := binary.AppendUvarint(nil, uint64(e.Time.UnixMilli()))
	return string(wire.AppendSized(wire.AppendSized(wire.AppendSized(value, e.Role), e.Name), e.Change))
}

// ListValues returns the input of ParseEntry for each entry in state, oldest first.
func ListValues(state *clusterstate.State) (values [][]byte) {
	rows := state.GetRows(clusterstate.Audit)
	var sorted []clusterstate.Change
	for key, value := range rows.ListFrom("") {
		if key[0]&queueFlag == 0 {
			sorted = append(sorted, clusterstate.Change{Key: key, Value: value, Version: rows.GetVersion(key)})
		}
	}
	slices.SortFunc(sorted, func(a, b clusterstate.Change) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(a.Key, b.Key))
	})
	for _, row := range sorted {
		values = append(values, []byte(row.Value))
	}
	return values
}

// ParseEntry decodes the value of a row.
func ParseEntry(value []byte) (Entry, error) {
	decoder := wire.NewDecoder(value, 0)
	entry := Entry{
		Time: time.UnixMilli(int64(decoder.ReadUvarint())).UTC(),
		Role: string(decoder.ReadSized()), Name: string(decoder.ReadSized()), Change: string(decoder.ReadSized()),
	}
	return entry, decoder.GetError()
}
