// Package audit keeps the latest changes of grants, revocations and settings in clusterstate.Audit.
package audit

import (
	"encoding/binary"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/wire"
)

const (
	maxEntryCount = 10_000
	// MaxChangeSize is the size at which Entry.Change is truncated.
	MaxChangeSize = 1 << 10
)

// Entry is one saved change. Its row has a big-endian sequence number as the key.
type Entry struct {
	// Time is the writer's wall time, which is information only.
	Time   time.Time `json:"time"`
	Role   string    `json:"role"`
	Name   string    `json:"name"`
	Change string    `json:"change"`
}

// ListChanges returns the changes that add e to state, and remove the oldest entry past the limit.
func (e Entry) ListChanges(state *clusterstate.State) []clusterstate.Change {
	rows, firstKey := state.GetRows(clusterstate.Audit), make([]byte, 8)
	for key := range rows.ListFrom("") {
		copy(firstKey, key)
		break
	}
	if len(e.Change) > MaxChangeSize {
		e.Change = strings.ToValidUTF8(e.Change[:MaxChangeSize], "") + "..."
	}
	key := binary.BigEndian.AppendUint64(nil, binary.BigEndian.Uint64(firstKey)+uint64(rows.GetCount()))
	value := binary.AppendUvarint(nil, uint64(e.Time.UnixMilli()))
	value = wire.AppendSized(wire.AppendSized(wire.AppendSized(value, e.Role), e.Name), e.Change)
	changes := []clusterstate.Change{{Table: clusterstate.Audit, Key: string(key), Value: string(value)}}
	if rows.GetCount() >= maxEntryCount {
		changes = append(changes, clusterstate.Change{Table: clusterstate.Audit, Key: string(firstKey)})
	}
	return changes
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
