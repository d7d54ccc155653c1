package voter

import (
	"slices"
	"sync"
	"time"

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
	carrier := l.reportSchedule.selectCarrier(report, envelope.IsRedundant, now)
	if carrier == carrierNone || carrier == carrierDatagram && l.sendDatagram(report) {
		l.repeater.scheduleRepeat(report, maxReportGap)
		return
	}
	l.repeater.scheduleRepeat(report, firstRepeatDelay)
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
	mutex   sync.Mutex
	pending []pendingReport
}

// reportSource is one report stream. It implements datagram.MessageHandler.
type reportSource struct {
	voter      *Voter
	senderName string
	decode     func(*peerpb.VoterReport) (consensus.Message, error)
}

func (s *reportSource) AddMessage(encoded []byte) { s.voter.reportInbox.addReport(s, encoded) }

func (s *reportSource) HandleMessages() { s.voter.handleEvents() }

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
}

// takeReports appends the pending reports that pass the checks of their streams to accepted.
// It drops the others silently: each stream carries a report soon, and ends with the error.
func (i *reportInbox) takeReports(accepted []pendingReport) []pendingReport {
	start := len(accepted)
	i.mutex.Lock()
	accepted = append(accepted, i.pending...)
	i.pending = i.pending[:0]
	i.mutex.Unlock()
	taken, accepted := accepted[start:], accepted[:start]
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
