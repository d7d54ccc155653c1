package voter

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// Under load a voter reports each batch to every other voter. Most of those reports travel as single datagrams, because
// the next one replaces a lost one sooner than parity would. The stream carries the others; see journal/event-loop.md.
const (
	// maxReportGap is how soon a report must follow its predecessor to be a datagram.
	// The stream repeats a datagram that has had no successor for as long.
	maxReportGap = 10 * time.Millisecond
	// maxStreamPause is the longest time without a report on the stream, which alone detects that UDP does not pass.
	maxStreamPause = consensus.ReportInterval - maxReportGap
	// redundantReportInterval separates the reports that reach a voter after its quorum's. When a voter of that
	// quorum fails, it delays writes by at most that much more, and only for a round trip.
	redundantReportInterval = 9 * time.Millisecond
)

// reportCarrier is how one report travels.
type reportCarrier int

const (
	carrierStream reportCarrier = iota
	carrierDatagram
	// carrierNone leaves the report to its successor, or to the stream if it gets none.
	carrierNone
)

// reportSchedule chooses the carrier of each report to one peer.
type reportSchedule struct {
	// previous is the report at reportTime, or nil. The latest one that was sent is from sendTime.
	previous                         *consensus.Report
	reportTime, sendTime, streamTime time.Duration
}

func (s *reportSchedule) selectCarrier(report *consensus.Report, isRedundant bool, now time.Duration) reportCarrier {
	isRoutine := s.previous != nil && report.DiffersOnlyInProgress(s.previous) && now < s.reportTime+maxReportGap
	s.previous, s.reportTime = report, now
	switch {
	case !isRoutine || now >= s.streamTime+maxStreamPause:
		s.sendTime, s.streamTime = now, now
		return carrierStream
	case isRedundant && now < s.sendTime+redundantReportInterval:
		return carrierNone
	default:
		s.sendTime = now
		return carrierDatagram
	}
}

// sendReport sends the report of envelope as a datagram at once, queues it for the stream, or waits for its successor.
func (l *link) sendReport(envelope consensus.Envelope, now time.Duration) {
	report := envelope.Message.(*consensus.Report)
	l.latestReport.Store(report)
	carrier := l.reportSchedule.selectCarrier(report, envelope.IsRedundant, now)
	if carrier == carrierNone || carrier == carrierDatagram && l.sendDatagram(report) {
		l.repeatTimer.Reset(maxReportGap)
		return
	}
	l.repeatTimer.Stop()
	tryReceive(l.reports)
	trySend(l.reports, report)
}

func (l *link) sendDatagram(report *consensus.Report) (isSent bool) {
	conn := l.reportConn.Load()
	if conn == nil {
		return false
	}
	encoded, err := encodeReport(report).MarshalVT()
	return err == nil && conn.SendMessage(encoded)
}

// reportInbox holds the latest datagram of each report stream until the next cycle.
type reportInbox struct {
	hasReports syncutil.Wakeup

	mutex   sync.Mutex
	pending []pendingReport
}

// reportSource is one report stream.
type reportSource struct {
	senderName string
	decode     func(*peerpb.VoterReport) (consensus.Message, error)
}

type pendingReport struct {
	source  *reportSource
	encoded []byte
	// message is nil until encoded has been decoded and accepted.
	message consensus.Message
}

func (i *reportInbox) addReport(source *reportSource, encoded []byte) {
	i.mutex.Lock()
	i.pending = slices.DeleteFunc(i.pending, func(report pendingReport) bool { return report.source == source })
	i.pending = append(i.pending, pendingReport{source: source, encoded: slices.Clone(encoded)})
	i.mutex.Unlock()
	i.hasReports.Notify()
}

// takeReports returns the pending reports that pass the checks of their streams, and takes over the storage of spare.
// It drops the others silently: each stream carries a report soon, and ends with the error.
func (i *reportInbox) takeReports(spare []pendingReport) []pendingReport {
	i.mutex.Lock()
	taken := i.pending
	i.pending = spare[:0]
	i.mutex.Unlock()
	accepted := taken[:0]
	for _, report := range taken {
		var decoded peerpb.VoterReport
		err := decoded.UnmarshalVT(report.encoded)
		if err == nil {
			report.message, err = report.source.decode(&decoded)
		}
		if err == nil {
			accepted = append(accepted, report)
		}
	}
	return accepted
}

// runReportInbox gives the core all reports that have arrived together in one cycle.
func (v *Voter) runReportInbox(ctx context.Context) {
	var reports []pendingReport
	for v.reportInbox.hasReports.Wait(ctx) {
		reports = v.reportInbox.takeReports(reports)
		v.runCycle(func(core *Core) {
			for _, report := range reports {
				// A late datagram must not undo Disconnect, which saves the wait for a timeout.
				if v.inboundCounts[report.source.senderName] > 0 {
					core.Receive(report.message)
				}
			}
		})
	}
}
