package agenthost

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/mirroring"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	maxNameSize    = 255
	maxProblemSize = 300
)

// Stream is implemented by *mirroring.Subscription.
type Stream interface {
	// HasCommit reports whether the stream has sent a commit, and its caller may still read its prefixes.
	HasCommit() bool
	// ListPrefixes returns the stream's prefixes in order.
	ListPrefixes() [][]byte
	// GetLastChangeIndex returns the index of the latest step that may have changed the stream's keys.
	GetLastChangeIndex() uint64
	// RequestResponse makes the stream send a response soon, to which its caller adds the result of TakeStatus.
	RequestResponse()
}

// Session is the part of one stream that concerns an agent. The host's mutex guards its fields.
type Session struct {
	host   *Host
	stream Stream
	owner  string
	status atomic.Pointer[api.AgentStatus]

	// key and entry are the row that the latest registration asks for, without the host's owner and any former prefixes.
	key   string
	entry *peerpb.AgentEntry
	// hasProcessSecret is true if the registration has proven that it is from the process that chose entry.ProcessId.
	hasProcessSecret bool
	// row is nil unless a step has had that registration, and no later step lacks it. registrationIndex is the first such step.
	row               *hostedRow
	registrationIndex uint64
	// hasFormerPrefixes is true if row has more than the stream's prefixes.
	hasFormerPrefixes bool

	// These are from the latest report.
	activated       position
	rejectedIndex   uint64
	problem         string
	consumerCount   *uint32
	isDeregistering bool
	isClosed        bool
}

// NewSession returns the session of a stream, which costs nothing until its first report. The caller must close it before the stream.
// owner is the peerpb.FormatOwner of the stream's caller.
func (h *Host) NewSession(stream Stream, owner string) *Session {
	return &Session{host: h, stream: stream, owner: owner}
}

// Receive processes a report, which may be nil. An error wraps mirroring.ErrInvalid, and must end the stream.
func (s *Session) Receive(report *api.AgentReport) error {
	if report == nil {
		return nil
	}
	h := s.host
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.isClosed {
		return nil
	}
	if report.Registration != nil {
		if err := s.beginRegistration(report.Registration); err != nil {
			return fmt.Errorf("%w: %w", mirroring.ErrInvalid, err)
		}
	}
	activated := position{report.Activated.GetIndex(), report.Activated.GetCursor()}
	problem := strings.Clone(strings.ToValidUTF8(report.Problem[:min(len(report.Problem), maxProblemSize)], ""))
	isRegression := activated.index < s.activated.index
	hasNews := isRegression || problem != s.problem || report.RejectedIndex != s.rejectedIndex || report.Deregister
	s.activated, s.rejectedIndex, s.problem, s.isDeregistering = activated, report.RejectedIndex, problem, report.Deregister
	s.consumerCount = report.ConsumerCount
	if s.row == nil {
		return nil
	}
	s.row.reportTime = h.options.Clock.GetElapsed()
	if isRegression { // The agent has found a consumer with an earlier state.
		s.row.confirmed = position{}
	}
	if hasNews || s.row.isListed || s.hasOtherConsumerCount() {
		h.hasNews = true
		h.options.NotifyAdvance()
	}
	return nil
}

func validateRegistration(registration *api.AgentRegistration) error {
	name := registration.Name
	switch {
	case name == "" || len(name) > maxNameSize || !utf8.ValidString(name) || strings.ContainsFunc(name, unicode.IsControl):
		return fmt.Errorf("the agent's name is %.64q, expected 1 to %d bytes of UTF-8 without control characters", name, maxNameSize)
	case registration.ProcessId == 0 || registration.Sequence == 0:
		return errors.New("the agent's process_id and sequence must not be 0")
	}
	return nil
}

func (s *Session) beginRegistration(registration *api.AgentRegistration) error {
	if err := validateRegistration(registration); err != nil {
		return err
	}
	h, key := s.host, peerpb.FormatAgentKey(s.owner, registration.Name, registration.DirectoryId)
	if s.row != nil {
		return errors.New("the stream has a registered agent already")
	}
	s.detach()
	s.hasProcessSecret = identity.DeriveProcessID(registration.ProcessSecret) == registration.ProcessId
	h.lastSerial++
	own := h.options.Entry
	s.key, s.entry = key, &peerpb.AgentEntry{
		Prefixes: s.stream.ListPrefixes(), ProcessId: registration.ProcessId, Sequence: registration.Sequence, RivalId: registration.RivalId,
		HostId: own.MemberId, HostName: own.Name, Region: own.Region, Serial: h.lastSerial,
	}
	switch err := h.checkAgentCount(s); {
	case !s.stream.HasCommit():
		s.refuseRegistration("the stream has had no commit, or has lost a grant")
	case err != nil:
		s.refuseRegistration(err.Error())
	default:
		h.pending = append(h.pending, s)
		h.options.NotifyAdvance()
		h.options.NotifyUpdate()
	}
	return nil
}

func (s *Session) sendStatus(status *api.AgentStatus) {
	status.Sequence = s.entry.Sequence
	s.status.Store(status)
	s.stream.RequestResponse()
}

// TakeStatus returns the latest status that it has not returned yet, or nil.
func (s *Session) TakeStatus() *api.AgentStatus { return s.status.Swap(nil) }

// observeRow follows each change of row.
func (s *Session) observeRow() {
	s.hasFormerPrefixes = !slices.EqualFunc(peerpb.DecodeAgentEntry(s.row.value).Prefixes, s.entry.Prefixes, bytes.Equal)
	s.sendStatus(&api.AgentStatus{State: api.AgentState_AGENT_STATE_REGISTERED, Index: s.registrationIndex, ConsumerCount: s.row.ConsumerCount})
}

func (s *Session) refuseRegistration(reason string) {
	s.sendStatus(&api.AgentStatus{State: api.AgentState_AGENT_STATE_REFUSED, Reason: reason})
}

// loseRow tells the agent that its row has become successor. s and successor may be nil.
func (s *Session) loseRow(successor *peerpb.AgentEntry) {
	if s == nil {
		return
	}
	s.row = nil
	status := &api.AgentStatus{State: api.AgentState_AGENT_STATE_LOST}
	if successor == nil && s.isDeregistering {
		status.State = api.AgentState_AGENT_STATE_DEREGISTERED
	} else if successor.GetProcessId() != s.entry.ProcessId {
		status.OtherProcessId, status.IsContested = successor.GetProcessId(), successor.GetRivalId() == s.entry.ProcessId
	}
	s.sendStatus(status)
}

// Close leaves the row, which from now on lags at the position that it has confirmed.
func (s *Session) Close() {
	s.host.mutex.Lock()
	defer s.host.mutex.Unlock()
	s.isClosed = true
	s.detach()
}

func (s *Session) detach() {
	if s.row != nil {
		s.row.session, s.row, s.host.hasNews = nil, nil, true
	} else if s.entry != nil {
		s.host.removePending(func(other *Session) bool { return other == s })
	}
}

func (h *Host) removePending(isSelected func(*Session) bool) {
	h.pending = slices.DeleteFunc(h.pending, isSelected)
}
