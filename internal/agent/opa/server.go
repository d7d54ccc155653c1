// Package opa serves the bundle and status APIs of Open Policy Agent, and finds what every OPA has activated (I19).
package opa

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// bundleContentType must be exact, or OPA ends its long polling.
	bundleContentType = "application/vnd.openpolicyagent.bundles"
	maxPollDuration   = 10 * time.Minute
	// firstPollTimeout covers the write that counts a new OPA, and is below the 10 s for which OPA waits.
	firstPollTimeout = 5 * time.Second
	maxReportSize    = 4 << 20
	// maxEncoderCount bounds the memory of the snapshots that are being encoded.
	maxEncoderCount = 2
)

var (
	waitPattern      = regexp.MustCompile(`\bwait=(\d{1,6})\b`)
	userAgentPattern = regexp.MustCompile(`^Open[ -]Policy[ -]Agent/`)
)

// Options configures a Server.
type Options struct {
	Prefixes []string
	// Validity is how long after its safe time a bundle satisfies the shipped rule.
	Validity time.Duration
	// FixedCount, unless negative, is the number of OPAs. By default it is the greatest number so far.
	FixedCount int
	// AllowStale lets a new OPA have a bundle before the journal counts it.
	AllowStale bool
	// SaveLocalCount durably stores the next process's LocalCount. If it is nil, AllowStale delays the first acknowledgement by Validity.
	SaveLocalCount func(count int) error
	LocalCount     int
	// IsLocalCountLost, unless nil, reports whether the storage lacks the latest count, or has never had one.
	IsLocalCountLost func() bool
	// IsReadRefused reports whether the agent refuses local reads.
	IsReadRefused func() bool
	// Changed is notified when the result of TakeActivation may have changed.
	Changed syncutil.Wakeup
}

// Server is safe for concurrent use.
type Server struct {
	options      Options
	encoderSlots chan struct{}
	// pollsChanged wakes the waiting polls.
	pollsChanged syncutil.Signal

	mutex            sync.Mutex
	machine          *machine
	connections      map[net.Conn]*connection
	lastConnectionID uint64
	// idleConnections holds those of OPAs, the longest idle first.
	idleConnections []*connection
}

// NewServer returns a server that holds every poll until SetSnapshot.
func NewServer(options Options) *Server {
	return &Server{
		options: options, encoderSlots: make(chan struct{}, maxEncoderCount), connections: map[net.Conn]*connection{},
		machine: newMachine(options, rand.Uint64()>>1+1, time.Now()),
	}
}

// Register adds the routes to mux, and follows the connections of httpServer, whose ConnContext and ConnState must be set.
func (s *Server) Register(mux *http.ServeMux, httpServer *http.Server) {
	mux.HandleFunc("GET /opa/bundles/tidemark", s.serveBundle)
	mux.HandleFunc("POST /opa/status", s.serveStatus)
	mux.HandleFunc("POST /opa/status/", s.serveStatus)
	s.followConnections(httpServer)
}

func (s *Server) runStep(step func(*machine)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	step(s.machine)
	s.options.Changed.Notify()
}

// SetSnapshot offers snapshot to every OPA. registeredCount is that of client.Mirror.GetRegisteredConsumerCount.
func (s *Server) SetSnapshot(snapshot *delivery.Snapshot, registeredCount int) {
	s.runStep(func(m *machine) { m.setSnapshot(snapshot, registeredCount) })
	s.pollsChanged.Broadcast()
}

// TakeActivation returns what all OPAs enforce, for client.Mirror.ReportActivation. It must follow SetSnapshot.
func (s *Server) TakeActivation() client.Activation {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now := time.Now()
	activation := s.machine.takeActivation(now)
	if s.machine.saveLocalCount(s.options, now) {
		s.pollsChanged.Broadcast()
	}
	return activation
}

// MayHaveOPA reports whether an OPA is expected, or has received a bundle from this process.
func (s *Server) MayHaveOPA() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.machine.expectedCount > 0 || s.machine.absentCount > 0 || s.machine.hasServedOPA
}

func (s *Server) serveBundle(writer http.ResponseWriter, request *http.Request) {
	preferences, etags := request.Header.Get("Prefer"), request.Header.Get("If-None-Match")
	p := &poll{
		connectionID: s.markConnection(request), active: parseIfNoneMatch(etags), probeID: parseProbeID(etags),
		isAnonymous: !userAgentPattern.MatchString(request.UserAgent()), startTime: time.Now(),
	}
	var isAccepted bool
	s.runStep(func(m *machine) { isAccepted = m.beginPoll(p) })
	if !isAccepted {
		http.Error(writer, fmt.Sprintf("the agent has %d OPAs already", maxConsumerCount), http.StatusTooManyRequests)
		return
	}
	deadline := p.startTime.Add(getPollTimeout(p, preferences))
	for {
		target := s.waitForOffer(request.Context(), p, deadline)
		if target == nil {
			s.runStep(func(m *machine) {
				if probeID := m.endPoll(p, time.Now()); probeID != 0 {
					writer.Header().Set("ETag", fmt.Sprintf(probeFormat, probeID))
				}
			})
			writer.WriteHeader(http.StatusNotModified) // After any error status, OPA would back off for up to 2 minutes.
			return
		}
		encoded, err := s.encodeOffer(target)
		s.runStep(func(m *machine) { m.finishOffer(p, target, err, time.Now()) })
		if err != nil && p.isAnonymous {
			http.Error(writer, encodingFailurePrefix+err.Error(), http.StatusConflict)
			return
		}
		if err == nil {
			writeBundle(writer, target, encoded)
			return
		}
	}
}

// getPollTimeout lets even a poll without a wait have a bundle that is about to be due.
func getPollTimeout(p *poll, preferences string) time.Duration {
	if match := waitPattern.FindStringSubmatch(preferences); match != nil {
		seconds, _ := strconv.Atoi(match[1]) // The pattern admits only numbers.
		return min(time.Duration(seconds)*time.Second+minOfferInterval, maxPollDuration)
	}
	if p.active == (revision{}) {
		return firstPollTimeout
	}
	return minOfferInterval
}

// waitForOffer returns nil if p must end without a bundle.
func (s *Server) waitForOffer(ctx context.Context, p *poll, deadline time.Time) *offer {
	for ctx.Err() == nil {
		changed, now := s.pollsChanged.GetChannel(), time.Now()
		wasAssigned := p.consumer != nil
		p.isReadRefused = s.options.IsReadRefused()
		s.mutex.Lock()
		target, isUnmodified, retryTime := s.machine.answerPoll(p, now)
		s.mutex.Unlock()
		if !wasAssigned { // The journal may have to count another OPA.
			s.options.Changed.Notify()
		}
		if target != nil || isUnmodified || !now.Before(deadline) {
			return target
		}
		if retryTime.IsZero() || deadline.Before(retryTime) {
			retryTime = deadline
		}
		syncutil.Wait(ctx, changed, retryTime.Sub(now))
	}
	return nil
}

func (s *Server) encodeOffer(target *offer) ([]byte, error) {
	s.encoderSlots <- struct{}{}
	defer func() { <-s.encoderSlots }()
	return encodeBundle(target, s.options.Prefixes)
}

func writeBundle(writer http.ResponseWriter, target *offer, archive []byte) {
	writer.Header().Set("Content-Type", bundleContentType)
	writer.Header().Set("Content-Length", strconv.Itoa(len(archive)))
	writer.Header().Set("ETag", `"`+target.revision.String()+`"`)
	_, _ = writer.Write(archive) // The next poll shows whether it has arrived.
}

// statusRequest is the part of OPA's status report that the agent reads.
type statusRequest struct {
	Labels  struct{ ID string }
	Bundles map[string]bundleStatus
}

type bundleStatus struct {
	ActiveRevision string `json:"active_revision"`
	// Each response sets LastRequest. One without an error copies it to LastSuccessfulRequest, and one with a bundle also to LastSuccessfulDownload.
	LastRequest            time.Time `json:"last_request"`
	LastSuccessfulRequest  time.Time `json:"last_successful_request"`
	LastSuccessfulDownload time.Time `json:"last_successful_download"`
	Message                string
	Errors                 []struct {
		Message  string
		Location struct {
			File string
			Row  int
		}
	}
}

func (s *Server) serveStatus(writer http.ResponseWriter, request *http.Request) {
	var status statusRequest
	if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxReportSize)).Decode(&status); err != nil {
		http.Error(writer, "decode the status report: "+err.Error(), http.StatusBadRequest)
		return
	}
	for name, state := range status.Bundles {
		received := report{
			label: fmt.Sprintf("%.40s", status.Labels.ID), active: parseRevision(state.ActiveRevision), failure: state.describeFailure(),
			responseTime: state.LastRequest, isUnmodified: state.LastRequest.Equal(state.LastSuccessfulRequest) && !state.LastRequest.Equal(state.LastSuccessfulDownload),
		}
		if received.active != (revision{}) || state.ActiveRevision == "" && (name == "tidemark" || len(status.Bundles) == 1) {
			s.runStep(func(m *machine) { m.receiveReport(received) })
		}
	}
	connectionID := s.markConnection(request)
	s.runStep(func(m *machine) { m.reuseConnection(connectionID, time.Now()) })
	s.pollsChanged.Broadcast()
}

// describeFailure returns "" unless OPA has received a bundle and refused it.
func (s bundleStatus) describeFailure() string {
	switch {
	case strings.HasPrefix(s.Message, "request failed"):
		return ""
	case len(s.Errors) > 0:
		first := s.Errors[0]
		return fmt.Sprintf("%.100s:%d: %.200s", first.Location.File, first.Location.Row, first.Message)
	default:
		return fmt.Sprintf("%.300s", s.Message)
	}
}
