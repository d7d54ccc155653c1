package mirroring

import (
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	minAuditInterval = 30 * time.Second
	// auditTimePerRecord, for each mirror of the node, keeps all audits together at 100,000 records a second.
	auditTimePerRecord = 10 * time.Microsecond
)

// audit compares a mirror's digest with a scan of the store, which shares nothing with the path of the changes (I8).
type audit struct {
	dueTime time.Duration
	// scan is nil between audits. The goroutine that takes the responses owns its content.
	scan     *prefixScan
	expected digest
}

// delayAudit adds an offset of up to the interval, so that mirrors which have started together are not audited together.
func (s *Subscription) delayAudit(latest digest, now time.Duration) {
	workCount := latest.recordCount + uint64(len(s.interests)*prefixCost/recordCost)
	interval := max(minAuditInterval, time.Duration(workCount)*time.Duration(s.hub.stats.StreamCount)*auditTimePerRecord)
	s.audit = audit{dueTime: now + interval + (now%time.Millisecond)*(interval/time.Millisecond)}
}

// planAudit begins an audit if one is due.
func (s *Subscription) planAudit(applied position, reported *api.MirrorDigest, now time.Duration) {
	if reported != nil && now >= s.audit.dueTime && s.audit.scan == nil && s.snapshot == nil && !s.needsSnapshot && applied.cursor != 0 {
		s.audit.scan = &prefixScan{interests: s.interests, cursor: applied.cursor}
		s.audit.expected = digest{reported.RecordCount, reported.Checksum}
		s.wake()
	}
}

// continueAudit gives up if the cursor is trimmed. The next audit has a later one.
func (s *Subscription) continueAudit(scan *prefixScan) *Response {
	cost, err := scan.visitRecords(s.hub.options.Store, func(kv.Record, int) bool { return true })

	now := s.hub.lock()
	defer s.hub.unlock()
	if s.audit.scan == scan && (err != nil || scan.isDone()) {
		if err == nil && scan.digest != s.audit.expected {
			s.hub.stats.DigestMismatchCount++
			s.dropBacklog()
			s.baseCursor = 0
		}
		s.delayAudit(scan.digest, now)
	}
	return &Response{IsEmpty: true, BulkCost: cost}
}
