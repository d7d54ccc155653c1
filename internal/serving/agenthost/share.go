package agenthost

import (
	"fmt"
	"maps"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// maxOwnerAgentCount is the number of agents of one certificate name that a host takes.
	maxOwnerAgentCount = 10_000
	// An owner must leave free its own count divided by reserveDivisor, as in an admission.Pool.
	reserveDivisor = 8
	// maxAgentCount bounds the rows of one host, and so its reports.
	maxAgentCount = maxOwnerAgentCount + maxOwnerAgentCount/reserveDivisor
	// An owner's rows may add rowBytesPerSecond to the journal, after a burst that holds all the rows that it may have.
	rowBytesPerSecond = 256 << 10
	rowBurstTime      = 64 * time.Second
)

// ownerShares divides a host among the owners of its agents. The zero value is ready.
type ownerShares struct {
	rowCounts map[string]int
	// paidTimes has the time at which each owner's rate covers the rows that it has written.
	paidTimes map[string]time.Duration
}

func (o *ownerShares) addRowCount(key string, delta int) {
	if o.rowCounts == nil {
		o.rowCounts = map[string]int{}
	}
	owner, _ := peerpb.ParseAgentKey(key)
	if o.rowCounts[owner] += delta; o.rowCounts[owner] == 0 {
		delete(o.rowCounts, owner)
	}
}

func (o *ownerShares) recordWrite(key, value string, now time.Duration) {
	if o.paidTimes == nil {
		o.paidTimes = map[string]time.Duration{}
	}
	owner, _ := peerpb.ParseAgentKey(key)
	o.paidTimes[owner] = max(o.paidTimes[owner], now) + time.Duration(len(key)+len(value))*time.Second/rowBytesPerSecond
}

// mayWrite is false while an agent of owner must wait for a change of its row that it has asked for.
func (o *ownerShares) mayWrite(owner string, now time.Duration) bool {
	return o.paidTimes[owner] <= now+rowBurstTime
}

func (o *ownerShares) forgetPaidWrites(now time.Duration) {
	maps.DeleteFunc(o.paidTimes, func(_ string, paidTime time.Duration) bool { return paidTime <= now })
}

// checkAgentCount returns an error unless the host has room for the row of s.
func (h *Host) checkAgentCount(s *Session) error {
	count := h.hosted.Len() + len(h.pending)
	if count < maxOwnerAgentCount {
		return nil
	}
	_, replacesRow := h.hosted.Get(s.key)
	ownCount := h.shares.rowCounts[s.owner]
	for _, other := range h.pending {
		if other.owner == s.owner {
			ownCount, replacesRow = ownCount+1, replacesRow && other.key != s.key
		}
	}
	if !replacesRow && count+ownCount/reserveDivisor >= maxAgentCount {
		return fmt.Errorf("node %s has %d agents, which is near its limit, and %d of them have this certificate's name", h.options.Entry.Name, count, ownCount)
	}
	return nil
}
