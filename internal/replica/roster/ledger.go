package roster

import (
	"encoding/binary"
	"maps"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// heartbeatInterval is how often the writer requests reports for the voters.
	heartbeatInterval = time.Second
	// SilenceTimeout is how long a member may go without a report before it counts as silent.
	SilenceTimeout = 3 * heartbeatInterval
	memberIDSize   = 8
)

// Ledger holds the latest position that each member has reported to this node.
// The zero value is ready to use. It is not safe for concurrent use.
type Ledger struct {
	records map[uint64]*ledgerRecord
	// entries is the decoded form of rows.
	rows    *clusterstate.Rows
	entries []Entry
}

type ledgerRecord struct {
	index, cursor uint64
	// A parent repeats the last report of a child that is paused, so reportTime can be later than advanceTime.
	reportTime, advanceTime time.Duration
	// listedIn is the latest roster that was seen to hold the member.
	listedIn *clusterstate.Rows
}

// ObserveReport records the positions in report.
func (l *Ledger) ObserveReport(report *peerpb.FleetReport, now time.Duration) {
	for _, position := range report.Positions {
		for ids := position.MemberIds; len(ids) >= memberIDSize; ids = ids[memberIDSize:] {
			record := l.getOrAddRecord(binary.LittleEndian.Uint64(ids), now)
			if record.reportTime = now; position.Index > record.index {
				record.index, record.cursor, record.advanceTime = position.Index, position.Cursor, now
			}
		}
	}
}

func (l *Ledger) getOrAddRecord(memberID uint64, now time.Duration) *ledgerRecord {
	record := l.records[memberID]
	if record == nil {
		if l.records == nil {
			l.records = map[uint64]*ledgerRecord{}
		}
		record = &ledgerRecord{reportTime: now, advanceTime: now}
		l.records[memberID] = record
	}
	return record
}

// ObserveRoster returns the entries of rows, which the caller must not modify. It starts
// the silence of new members, and forgets former ones. A report can precede its member's entry.
func (l *Ledger) ObserveRoster(rows *clusterstate.Rows, now time.Duration) []Entry {
	if rows != l.rows {
		l.rows, l.entries = rows, ListEntries(rows)
		for _, entry := range l.entries {
			l.getOrAddRecord(entry.MemberId, now).listedIn = rows
		}
		maps.DeleteFunc(l.records, func(_ uint64, record *ledgerRecord) bool {
			return record.listedIn != rows && now-record.reportTime > SilenceTimeout
		})
	}
	return l.entries
}

// ListMembers describes each member of the roster in rows.
func (l *Ledger) ListMembers(rows *clusterstate.Rows, now time.Duration) (members []*peerpb.FleetMember) {
	for _, entry := range l.ObserveRoster(rows, now) {
		record := l.records[entry.MemberId]
		silence := now - record.advanceTime
		if entry.ServesStale { // It advances only when a confirmation makes it sync.
			silence = now - record.reportTime
		}
		members = append(members, &peerpb.FleetMember{Entry: entry.RosterEntry, ConfirmedCursor: record.cursor, SilenceNanos: int64(silence)})
	}
	return members
}
