package mirroring

import (
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

// maxResponseSize bounds the records of a response, unless it has only one.
const maxResponseSize = 64 << 10

// Response is an api.SubscribeResponse whose records other mirrors may share.
type Response struct {
	// Message has every field but the records.
	Message api.SubscribeResponse
	// Records holds the encoding of that field, in parts.
	Records []*admission.SharedBuffer
	// IsEmpty marks a response that must not be sent. It only accounts for work.
	IsEmpty bool
	// IsLast says that the next call would return nil, so the caller may wait for Caller.Notify without it.
	IsLast bool
	// BulkCost is the work of a snapshot or an audit that has gone into the response, in the unit of admission.BulkWork.
	BulkCost int
}

// DecodeMessage returns the message that the mirror receives.
func (r *Response) DecodeMessage() (*api.SubscribeResponse, error) {
	data, err := r.Message.MarshalVT()
	if err != nil {
		return nil, err
	}
	for _, part := range r.Records {
		data = append(data, part.Data...)
	}
	message := new(api.SubscribeResponse)
	return message, message.UnmarshalVT(data)
}

// TakeResponse returns the next response, or nil until the next Caller.Notify. After a response, call it again once that
// is sent. After a *MissingValuesError, call it again once the store has those values. Any other error ends the stream, io.EOF with success.
func (s *Subscription) TakeResponse() (*Response, error) {
	empty := new(Response) // An allocation can wait for the garbage collector, which must not happen under the mutex.
	now := s.hub.lock()
	s.isWoken = false
	if s.isSending() && s.isStarted && s.needsSnapshot && s.snapshot == nil {
		s.hub.requestSnapshot(s, now)
	}
	err, reading, auditing := s.err, s.snapshot, s.audit.scan
	var response *Response
	var changes []*change
	if err == nil && reading == nil && s.hasNews(now) {
		response = empty
		changes = s.fillResponse(&response.Message, now)
		response.IsLast = auditing == nil && !s.hasNews(now)
	}
	s.hub.unlock()

	switch {
	case reading != nil:
		return s.continueSnapshot(reading)
	case response == nil && auditing != nil:
		return s.continueAudit(auditing), nil
	}
	for _, sent := range changes {
		encoded, err := sent.getEncoding(s.hub.options.Store, s.acceptsDeltas)
		if err != nil {
			return nil, err
		}
		response.Records = append(response.Records, encoded)
	}
	return response, err
}

func (s *Subscription) hasNews(now time.Duration) bool {
	current := s.hub.current
	switch {
	case s.heartbeat.owesResponse, s.owesDenial, s.moveReason != "":
		return true
	case !s.isStarted:
		return false
	case s.staleReason != current.serving.StaleReason, s.staleCount < current.getStaleCount():
		return true
	}
	return !s.needsSnapshot && (len(s.backlog.runs) > 0 || s.heartbeat.owesRenewal || s.committed.version != current.version || s.owesAcknowledgeRequest(now))
}

func (s *Subscription) fillResponse(message *api.SubscribeResponse, now time.Duration) (changes []*change) {
	s.addNotices(message)
	if s.needsSnapshot {
		return nil
	}
	changes, end := s.takeChanges()
	if end != nil {
		s.addCommit(message, end, now)
	}
	return changes
}

// addNotices also reports a stale period that has ended since the previous response (I9).
func (s *Subscription) addNotices(message *api.SubscribeResponse) {
	serving := s.hub.current.serving
	message.StaleReason = serving.StaleReason
	if s.staleCount < s.hub.current.getStaleCount() {
		s.staleCount = serving.Liveness.StaleCount
		if serving.IsLive() {
			message.StaleReason = serving.Liveness.LastStaleReason
		}
	}
	s.staleReason, s.heartbeat.owesResponse = message.StaleReason, false
	message.MoveReason, s.moveReason = s.moveReason, ""
	if s.owesDenial {
		message.Denial, message.DenialIndex, s.owesDenial = s.denial.Error(), s.denialIndex, false
	}
}

// addCommit requires that message completes the mirror's keys as of end.
func (s *Subscription) addCommit(message *api.SubscribeResponse, end *step, now time.Duration) {
	endsSnapshot := message.Digest != nil
	message.Commit = end.getPosition().encode()
	if endsSnapshot || end.bounds != s.committed.bounds {
		message.Bounds = s.selectBounds(end)
	}
	if endsSnapshot || s.heartbeat.owesRenewal || end.version != s.committed.version {
		message.Renewal = s.grantRenewal(end, now)
	}
	s.committed, s.baseCursor = end, end.head.Cursor
	if s.owesAcknowledgeRequest(now) {
		message.Acknowledge, s.progress.requestedIndex = true, end.head.Index
	}
}
