package requests

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/store/deque"
)

// RetentionDuration is the uptime for which a Retained table keeps an ID.
const RetentionDuration = 24 * time.Hour

const unretainedExpirySetting = "unretained-request-id-expiry"

// NewUnretainedExpiryRow returns the setting for an upgrade at uptime from format version 1, whose IDs are in no Retained table.
func NewUnretainedExpiryRow(uptime time.Duration) clusterstate.Change {
	expiry := binary.AppendUvarint(nil, uint64(uptime+RetentionDuration))
	return clusterstate.Change{Table: clusterstate.Settings, Key: unretainedExpirySetting, Value: string(expiry)}
}

// GetUnretainedExpiry returns the uptime until which a client may repeat an ID from format version 1, or 0.
func GetUnretainedExpiry(state *clusterstate.State) time.Duration {
	nanoseconds, _ := binary.Uvarint([]byte(state.GetRows(clusterstate.Settings).GetValue(unretainedExpirySetting)))
	return time.Duration(nanoseconds)
}

// Retention says until which uptime an ID is kept, and against whose quota it counts.
type Retention struct {
	Expiry     time.Duration
	AuthorHash uint32
}

// NewRetention returns the retention of an ID that author used at uptime.
func NewRetention(uptime time.Duration, author []byte) Retention {
	return Retention{Expiry: uptime + RetentionDuration, AuthorHash: hashAuthor(author)}
}

func hashAuthor(author []byte) uint32 { return uint32(xxh3.Hash(author)) }

// Retained holds the IDs that came without a cursor. The writer could not tell
// that such an ID was evicted, so only time removes one. It is not synchronized.
type Retained struct {
	table *Table
	// retentions is parallel to table.entries.
	retentions    deque.Deque[Retention]
	countByAuthor map[uint32]int
	// IncompleteUntil is the uptime until which IDs may be absent, after a snapshot that left them out.
	IncompleteUntil time.Duration
}

// Usage describes a Retained table for one author.
type Usage struct {
	TotalCount, AuthorCount int
	IncompleteUntil         time.Duration
}

// NewRetained returns an empty table. The writer bounds its size.
func NewRetained() *Retained {
	return &Retained{table: NewTable(math.MaxInt), countByAuthor: map[uint32]int{}}
}

// Add adds an entry that expires no earlier than the others.
func (r *Retained) Add(entry Entry, retention Retention) {
	r.table.addEntry(entry)
	r.retentions.Append(retention)
	r.countByAuthor[retention.AuthorHash]++
}

// RemoveExpired removes the entries that expired before uptime.
func (r *Retained) RemoveExpired(uptime time.Duration) {
	for r.retentions.GetLength() > 0 {
		oldest := r.retentions.Get(r.retentions.GetStart())
		if oldest.Expiry >= uptime {
			return
		}
		if r.countByAuthor[oldest.AuthorHash]--; r.countByAuthor[oldest.AuthorHash] == 0 {
			delete(r.countByAuthor, oldest.AuthorHash)
		}
		r.retentions.RemoveFirst()
		r.table.removeOldest()
	}
}

// Lookup returns the result of id, if the table holds it.
func (r *Retained) Lookup(id batch.RequestID) (batch.RequestResult, bool) { return r.table.Lookup(id) }

// SetNumbers is Table.SetNumbers.
func (r *Retained) SetNumbers(id batch.RequestID, numbers batch.Numbers) {
	r.table.SetNumbers(id, numbers)
}

// GetNumbers is Table.GetNumbers.
func (r *Retained) GetNumbers(id batch.RequestID) batch.Numbers { return r.table.GetNumbers(id) }

// GetUsage returns the table's usage by all authors and by one.
func (r *Retained) GetUsage(author []byte) Usage {
	return Usage{TotalCount: r.table.GetLength(), AuthorCount: r.countByAuthor[hashAuthor(author)], IncompleteUntil: r.IncompleteUntil}
}

// GetEnd returns the sequence number of the next entry.
func (r *Retained) GetEnd() uint64 { return r.table.GetEnd() }

// VisitEntries is Table.VisitEntries with the retention of each entry.
func (r *Retained) VisitEntries(start, end uint64, maxCount int, visit func(*Entry, Retention)) (next uint64) {
	next = max(start, r.retentions.GetStart())
	return r.table.VisitEntries(start, end, maxCount, func(entry *Entry) {
		visit(entry, *r.retentions.Get(next))
		next++
	})
}
