// Package congestion paces all sessions to one peer, by priority, at a rate that
// it adapts to their acknowledgements. It has no I/O and no clock.
//
// A path has two budgets, which both start at full rate. The reserved one is
// sized for the journal at peak load, and shrinks only if the link cannot carry
// the journal alone. The elastic one carries bulk transfers and the rest of the
// journal, and during a bulk transfer shrinks as soon as a queue forms.
// A reduction drains the path's own queue, so the delay and loss that remain have
// another cause, and are then ignored.
// See journal/congestion-control.md.
package congestion

import (
	"sync"
	"time"
)

// Class is the priority of a session.
type Class uint8

// The classes, from the highest priority.
const (
	Control Class = iota
	Journal
	Bulk
)

// Budget names the share of a path's rate that a packet was charged to.
type Budget uint8

const (
	reserved Budget = iota
	elastic
	budgetCount
)

// Rates are in bytes per second.
const (
	maxReservedRate    = 16e6
	initialElasticRate = 32e6
	maxElasticRate     = 2e9
	minRate            = 128e3
)

const (
	// journalOverdraftSize is how far the journal may overdraw the elastic budget.
	// Bulk sessions wait for a positive balance, so they get only what the journal leaves.
	journalOverdraftSize = 16 << 10
	// bulkShare of the journal's bytes is granted to bulk sessions, so that an import cannot starve a join.
	bulkShare         = 1.0 / 16
	maxBulkCreditSize = 32 << 10
	// A blocked session retries within these bounds. The lower one lets it send several datagrams in one system call.
	minRetryDelay = 500 * time.Microsecond
	maxRetryDelay = 10 * time.Millisecond
)

// Path is the state that the sessions to one peer share. Its methods may be called concurrently.
type Path struct {
	mutex          sync.Mutex
	budgets        [budgetCount]tokenBucket
	bulkCreditSize float64
	controller
}

// NewPath returns a path at full rate.
func NewPath() *Path {
	p := &Path{}
	p.budgets[reserved] = newTokenBucket(maxReservedRate)
	p.budgets[elastic] = newTokenBucket(initialElasticRate)
	return p
}

// ReserveBytes charges a packet to a budget. If retryDelay is not 0, it has charged nothing, and the packet must wait.
func (p *Path) ReserveBytes(class Class, size int, now time.Duration) (budget Budget, retryDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	reservedDelay := p.budgets[reserved].getDelay(0, now)
	switch class {
	case Control:
	case Journal:
		if reservedDelay > 0 {
			budget, retryDelay = elastic, min(reservedDelay, p.budgets[elastic].getDelay(journalOverdraftSize, now))
		}
		if retryDelay == 0 {
			p.bulkCreditSize = min(p.bulkCreditSize+bulkShare*float64(size), maxBulkCreditSize)
		}
	case Bulk:
		p.sample.hasBulk = true
		if budget, retryDelay = elastic, p.budgets[elastic].getDelay(0, now); retryDelay > 0 && p.bulkCreditSize > 0 {
			budget, retryDelay = reserved, 0
			p.bulkCreditSize -= float64(size)
		}
	}
	if retryDelay > 0 {
		return budget, min(max(retryDelay, minRetryDelay), maxRetryDelay)
	}
	p.budgets[budget].balance -= float64(size)
	p.sample.sentSizes[budget] += float64(size)
	return budget, 0
}

func (p *Path) isJournalLimited() bool { return p.budgets[reserved].rate < maxReservedRate }

func (p *Path) getRate() float64 { return p.budgets[reserved].rate + p.budgets[elastic].rate }

// Status describes a path.
type Status struct {
	// Rate is the pacer's limit in bytes per second.
	Rate float64
	// LossRate is the fraction of datagrams that are lost without congestion.
	LossRate  float64
	RoundTrip time.Duration
	// IsFlapping is true if the path has recently lost more consecutive packets
	// than parity restores. Only then are copies of whole messages worth their bytes.
	IsFlapping bool
}

// GetStatus returns the path's current estimates.
func (p *Path) GetStatus(now time.Duration) Status {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return Status{Rate: p.getRate(), LossRate: p.lossRate, RoundTrip: p.roundTrip, IsFlapping: p.isFlapping(now)}
}
