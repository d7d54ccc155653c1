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
	// AllowStale is as in client.MirrorOptions.
	AllowStale bool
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
	machine          machine
	connectionIDs    map[net.Conn]uint64
	lastConnectionID uint64
}

type connectionKey struct{}

// NewServer returns a server that holds every poll until SetSnapshot.
func NewServer(options Options) *Server {
	s := &Server{options: options, encoderSlots: make(chan struct{}, maxEncoderCount), connectionIDs: map[net.Conn]uint64{}}
	s.machine = machine{runID: rand.Uint64()>>1 + 1, validity: options.Validity, fixedCount: options.FixedCount, allowStale: options.AllowStale}
	return s
}

// Register adds the routes to mux, and follows the connections of httpServer, whose ConnContext and ConnState must be set.
func (s *Server) Register(mux *http.ServeMux, httpServer *http.Server) {
	mux.HandleFunc("GET /opa/bundles/tidemark", s.serveBundle)
	mux.HandleFunc("POST /opa/status", s.serveStatus)
	mux.HandleFunc("POST /opa/status/", s.serveStatus)
	newContext, changeState := httpServer.ConnContext, httpServer.ConnState
	httpServer.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.lastConnectionID++
		s.connectionIDs[connection] = s.lastConnectionID
		return context.WithValue(newContext(ctx, connection), connectionKey{}, s.lastConnectionID)
	}
	httpServer.ConnState = func(connection net.Conn, state http.ConnState) {
		changeState(connection, state)
		if state == http.StateClosed {
			s.runStep(func(m *machine) {
				m.closeConnection(s.connectionIDs[connection])
				delete(s.connectionIDs, connection)
			})
		}
	}
}

func (s *Server) runStep(step func(*machine)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	step(&s.machine)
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
	return s.machine.takeActivation(time.Now())
}

// StopIfAllHaveLeft reports whether every OPA has closed its connection during a poll, as a process does that ends.
// If so, no OPA gets a bundle until the next SetSnapshot.
func (s *Server) StopIfAllHaveLeft() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.machine.haveAllLeft() {
		return false
	}
	s.machine.current = nil
	return true
}

func (s *Server) serveBundle(writer http.ResponseWriter, request *http.Request) {
	preferences := request.Header.Get("Prefer")
	p := &poll{
		connectionID: request.Context().Value(connectionKey{}).(uint64), active: parseIfNoneMatch(request.Header.Get("If-None-Match")),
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
		s.mutex.Lock()
		target, isUnmodified, retryTime := s.machine.answerPoll(p, now)
		s.mutex.Unlock()
		if target != nil || isUnmodified || !now.Before(deadline) {
			return target
		}
		if retryTime.IsZero() || deadline.Before(retryTime) {
			retryTime = deadline
		}
		syncutil.Wait(ctx, changed, retryTime.Sub(now))
	}
	s.runStep(func(m *machine) { m.abandonPoll(p) })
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
	Message        string
	Errors         []struct {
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
		received := report{label: fmt.Sprintf("%.40s", status.Labels.ID), active: parseRevision(state.ActiveRevision), failure: state.describeFailure()}
		if received.active != (revision{}) || state.ActiveRevision == "" && (name == "tidemark" || len(status.Bundles) == 1) {
			s.runStep(func(m *machine) { m.receiveReport(received) })
		}
	}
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
