package opa

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// K833.
func TestRestartedOPADoesNotStandInForAnother(t *testing.T) {
	for _, fixedCount := range []int{-1, 2} {
		h := newHost()
		paused, restarted := h.startOPA(t), h.startOPA(t)
		h.restartAgent(fixedCount)
		paused.connectionID, restarted.connectionID = 0, 0
		h.saveWrite()
		for range 3 {
			restarted.catchUp(t)
			restarted.closeConnection()
			restarted = h.startOPA(t)
			h.advanceTime(time.Hour)
			require.False(t, h.isConfirmed())
		}
		paused.catchUp(t)
		restarted.catchUp(t)
		h.saveWrite()
		paused.catchUp(t)
		restarted.catchUp(t)
		require.Equal(t, 2, h.reportActivation().ConsumerCount)
		require.True(t, h.isConfirmed())
	}
}

func TestUncountedOPAReplacesNoneWhoseBundleIsValid(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		h := newHost()
		if h.startOPA(t).closeConnection(); restartsAgent {
			h.restartAgent(-1)
		}
		h.saveWrite()
		h.startOPA(t)
		require.False(t, h.isConfirmed())
		require.Contains(t, h.reportActivation().Problem, "may allow by its last bundle until")
		h.advanceTime(testValidity)
		require.True(t, h.isConfirmed())
	}
}

// K832.
func TestUnregisteredAgentServesOnlyOPAsThatHaveReported(t *testing.T) {
	h := newHost()
	older := new(*h.snapshot)
	h.saveWrite()
	persisting, empty := &modelOPA{host: h, persisted: h.startOPA(t).active}, &modelOPA{host: h}
	h.snapshot, older.IsRegistered = older, false
	h.restartAgent(-1)
	require.False(t, persisting.receiveResponse())
	require.False(t, empty.receiveResponse())
	empty.sendReport()
	empty.sendReport()
	require.False(t, persisting.receiveResponse(), "the report may be that of either OPA")
	persisting.sendReport()
	require.False(t, persisting.receiveResponse())
	h.saveWrite()
	persisting.catchUp(t)
	require.True(t, empty.receiveResponse())
}

func TestProbeOfAnOPAThatEndsDoesNotBlockTheNext(t *testing.T) {
	h := newHost()
	h.snapshot.IsRegistered = false
	h.restartAgent(-1)
	ended, opa := &modelOPA{host: h}, &modelOPA{host: h}
	require.False(t, ended.receiveResponse())
	require.False(t, opa.receiveResponse())
	opa.sendReport()
	require.False(t, opa.receiveResponse())
	h.advanceTime(unsettledPollTimeout)
	require.False(t, opa.receiveResponse())
	opa.sendReport()
	require.True(t, opa.receiveResponse())
}

// K885. OPA before 1.15 opens a connection for each poll, and leaves the earlier ones open.
func TestOPAThatRejectsItsFirstBundleCountsOnce(t *testing.T) {
	h := newHost()
	opa := &modelOPA{host: h}
	for index := range 10 {
		h.saveWrite()
		require.True(t, opa.receiveResponse())
		opa.connectionID = 0
		if index%2 == 0 { // The next poll overtakes the report.
			require.False(t, opa.receiveResponse())
		}
		opa.rejectBundle("syntax error")
		require.Equal(t, 1, h.reportActivation().ConsumerCount)
		require.False(t, h.isConfirmed())
	}
	h.saveWrite()
	opa.catchUp(t)
	require.True(t, h.isConfirmed())
}

func TestRepeatedRejectionDoesNotEndTheWaitForAnotherFirstBundle(t *testing.T) {
	h := newHost()
	slow, rejecting := &modelOPA{host: h}, &modelOPA{host: h}
	require.True(t, slow.receiveResponse())
	require.False(t, rejecting.receiveResponse())
	h.advanceTime(rejectionTimeout)
	require.False(t, rejecting.receiveResponse())
	h.reportActivation()
	require.True(t, rejecting.receiveResponse())
	rejecting.rejectBundle("syntax error")
	rejecting.sendReport()
	h.saveWrite()
	rejecting.catchUp(t)
	h.advanceTime(2 * vacancyTimeout)
	require.False(t, h.isConfirmed())
}

// K941.
func TestNewCallerGetsNoBundleWhileReadsAreRefused(t *testing.T) {
	h := newHost()
	for _, isAnonymous := range []bool{true, false} {
		p := &poll{connectionID: 1, isAnonymous: isAnonymous, isReadRefused: true, startTime: h.now}
		h.beginPoll(p)
		h.reportActivation()
		target, _, _ := h.answerPoll(p, h.now)
		require.Nil(t, target)
		p.isReadRefused = false
		target, _, _ = h.answerPoll(p, h.now)
		require.NotNil(t, target)
	}
}

// K943.
func TestCallerCannotDeriveTheRevisionOfAnOPAFromItsOwn(t *testing.T) {
	h := newHost()
	paused, forger := h.startOPA(t), h.startOPA(t)
	h.saveWrite()
	require.True(t, paused.receiveResponse())
	forger.catchUp(t)
	for distance := range uint64(100) {
		guess := paused.received.revision
		guess.consumerID = forger.active.consumerID - distance
		h.receiveReport(report{active: guess})
	}
	require.False(t, h.isConfirmed())
}

// The rest of K943. Nothing distinguishes such a caller from a restarted OPA.
func TestCallerThatPosesAsAnOPAReplacesNoDisconnectedOne(t *testing.T) {
	h := newHost()
	h.restartAgent(1)
	running := h.startOPA(t)
	running.closeConnection()
	h.saveWrite()
	h.startOPA(t)
	var err error
	if h.isConfirmed() && running.active.cursor < h.snapshot.Position.Cursor {
		err = errors.New("the write is confirmed without the running OPA")
	}
	knownbug.ExpectFailure(t, "K943", err, "confirmed without the running OPA")
}

// K1386.
func TestOPAThatRestartsWithAPersistedBundleAndRejectsTheNextCountsOnce(t *testing.T) {
	h := newHost()
	crashed := h.startOPA(t)
	h.restartAgent(-1)
	crashed.connectionID = 0
	crashed.beginPoll()
	crashed.closeConnection()
	restarted := &modelOPA{host: h, persisted: crashed.active}
	for range 4 {
		for !restarted.receiveResponse() {
			h.advanceTime(rejectionTimeout)
			h.reportActivation()
		}
		restarted.rejectBundle("undefined function")
		require.Equal(t, 1, GetExpectedCount(h.reportActivation().ConsumerCount))
	}
}
