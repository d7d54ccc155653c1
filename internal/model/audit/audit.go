// Package audit keeps the latest changes of grants, revocations and settings in clusterstate.Audit.
//
// The key of a row is a Category and the complement of the big-endian offset at which the entry ends
// in the concatenation of all entries of that category. So the newest comes first, and no row holds a total.
package audit

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	// retainedSize is what each category keeps: about 10,000 changes of a service's grant.
	retainedSize = 2 << 20
	// maxChangeSize exceeds the quoted text of any edit that a manager may make.
	maxChangeSize = 512 << 10
)

// Category is a set of entries that displace only each other. Its values are part of the format.
type Category byte

// The categories.
const (
	RevocationsAndSettings Category = iota
	AdministratorGrants
	ManagerGrants
)

// Entry is one saved change.
type Entry struct {
	// Time is the writer's wall time, which is information only.
	Time   time.Time `json:"time"`
	Role   string    `json:"role"`
	Name   string    `json:"name"`
	Change string    `json:"change"`
}

func (c Category) encodeKey(endOffset uint64) string {
	return string(binary.BigEndian.AppendUint64([]byte{byte(c)}, ^endOffset))
}

// listRowsFrom iterates over the rows of c that end at or before endOffset, newest first.
func (c Category) listRowsFrom(state *clusterstate.State, endOffset uint64) iter.Seq2[string, string] {
	return func(yield func(key, value string) bool) {
		for key, value := range state.GetRows(clusterstate.Audit).ListFrom(c.encodeKey(endOffset)) {
			if Category(key[0]) != c || !yield(key, value) {
				return
			}
		}
	}
}

// ListChanges returns the changes that add entries to c in state, and remove its entries past retainedSize.
func (c Category) ListChanges(state *clusterstate.State, entries []Entry) (changes []clusterstate.Change) {
	var endOffset uint64
	for key := range c.listRowsFrom(state, ^uint64(0)) {
		endOffset = ^binary.BigEndian.Uint64([]byte(key[1:]))
		break
	}
	for _, entry := range entries {
		value := entry.encodeValue()
		endOffset += uint64(len(value))
		changes = append(changes, clusterstate.Change{Table: clusterstate.Audit, Key: c.encodeKey(endOffset), Value: value})
	}
	for key := range c.listRowsFrom(state, endOffset-min(endOffset, retainedSize)) {
		changes = append(changes, clusterstate.Change{Table: clusterstate.Audit, Key: key})
	}
	return changes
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
		sorted = append(sorted, clusterstate.Change{Key: key, Value: value, Version: rows.GetVersion(key)})
	}
	slices.SortFunc(sorted, func(a, b clusterstate.Change) int {
		return cmp.Or(cmp.Compare(a.Version, b.Version), cmp.Compare(b.Key, a.Key))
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
