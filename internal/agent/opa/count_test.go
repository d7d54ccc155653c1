package opa

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

// reconnectOPA delivers the current snapshot over a new connection.
func reconnectOPA(t *testing.T, opa *modelOPA) {
	opa.connectionID, opa.poll = 0, nil
	opa.catchUp(t)
}

// K1120.
func TestReplacedOPADoesNotConfirmForItsSuccessor(t *testing.T) {
	for _, restartsAgent := range []bool{false, true} {
		h := newHost()
		h.restartAgent(1)
		old, replacement := h.startOPA(t), h.startOPA(t)
		if replacement.closeConnection(); restartsAgent {
			h.restartAgent(1)
		}
		h.saveWrite()
		reconnectOPA(t, old)
		require.False(t, h.isConfirmed())
		reconnectOPA(t, replacement)
		require.True(t, h.isConfirmed())
	}
}

// K1121.
func TestRepeatedRestartsForgetNoOPAWithAValidBundle(t *testing.T) {
	h := newHost()
	h.startOPA(t)
	h.restartAgent(-1)
	second := h.startOPA(t)
	for range 3 {
		h.restartAgent(-1)
		h.saveWrite()
		reconnectOPA(t, second)
		require.False(t, h.isConfirmed())
	}
	h.advanceTime(testValidity)
	require.True(t, h.isConfirmed())
	require.Equal(t, 1, h.journalCount)
}

// K1210.
func TestForgottenOPADoesNotConfirmForItsSuccessor(t *testing.T) {
	h := newHost()
	forgotten := h.startOPA(t)
	forgotten.closeConnection()
	h.advanceTime(2 * testValidity)
	h.startOPA(t)
	require.True(t, h.isConfirmed())
	h.restartAgent(-1)
	h.saveWrite()
	reconnectOPA(t, forgotten)
	require.False(t, h.isConfirmed())
	h.advanceTime(testValidity)
	require.True(t, h.isConfirmed())
}

// K1126.
func TestOPAThatStartsDuringAnOutageOutlastsARestart(t *testing.T) {
	h := newHost()
	h.allowStale, h.isCutOff = true, true
	opa := h.startOPA(t)
	h.restartAgent(-1)
	h.isCutOff = false
	h.saveWrite()
	require.False(t, h.isConfirmed())
	reconnectOPA(t, opa)
	require.True(t, h.isConfirmed())
	require.Zero(t, h.savedCount, "the journal has the count")
}

// restartCutOff starts a process that does not know the journal's count, and returns the function that lets it read that count.
func (h *host) restartCutOff() (readCount func()) {
	journalCount := h.journalCount
	h.isCutOff, h.journalCount, h.snapshot.IsRegistered = true, 0, false
	h.restartAgent(-1)
	return func() {
		h.isCutOff, h.journalCount = false, journalCount
		h.advanceTime(0)
	}
}

// startProbedOPA starts an OPA beside an agent that is not registered.
func (h *host) startProbedOPA(t *testing.T) *modelOPA {
	opa := &modelOPA{host: h}
	require.False(t, opa.receiveResponse())
	opa.sendReport()
	opa.catchUp(t)
	return opa
}

// K1314 with one restart, and K1311 with more.
func TestOPAThatStartsDuringAnOutageDoesNotConfirmForAnEarlierOne(t *testing.T) {
	for restartCount := 1; restartCount <= 3; restartCount++ {
		t.Run(strconv.Itoa(restartCount), func(t *testing.T) {
			h := newHost()
			h.startOPA(t)
			h.saveWrite()
			readCount := h.restartCutOff()
			second := h.startProbedOPA(t)
			for range restartCount - 1 {
				h.restartCutOff()
				reconnectOPA(t, second)
			}
			h.reportActivation()
			readCount()
			require.False(t, h.isConfirmed(), "the records have not reached the registration")
			h.snapshot.IsRegistered = true
			h.advanceTime(0)
			require.False(t, h.isConfirmed())
			h.advanceTime(testValidity + time.Second)
			require.True(t, h.isConfirmed())
			require.True(t, h.isConfirmed())
			require.Equal(t, 1, h.journalCount)
			require.Zero(t, h.savedCount)
		})
	}
}

// K1126.
func TestStaleAgentWithoutADataDirectoryWaitsForUnknownOPAs(t *testing.T) {
	h := newHost()
	h.allowStale, h.hasLocalCount = true, false
	require.False(t, h.isConfirmed())
	h.advanceTime(testValidity + time.Second)
	require.True(t, h.isConfirmed())
}

func TestNewOPAWaitsWhileALowerCountIsInFlight(t *testing.T) {
	h := newHost()
	h.restartAgent(1)
	h.startOPA(t)
	h.startOPA(t).closeConnection()
	h.advanceTime(2 * testValidity)
	h.isCutOff = true
	require.Equal(t, 1, h.reportActivation().ConsumerCount)
	opa := &modelOPA{host: h}
	require.False(t, opa.receiveResponse())
	h.isCutOff = false
	require.Equal(t, 1, h.reportActivation().ConsumerCount)
	require.False(t, opa.receiveResponse())
	require.Equal(t, 2, h.reportActivation().ConsumerCount)
	require.True(t, opa.receiveResponse())
}

// Any number of OPAs start, pause and disconnect, while the agent restarts and the journal lags.
func TestNoValidBundleIsOlderThanWhatTheAgentHasAcknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHost()
		opas, allowsStale := []*modelOPA{{host: h}, {host: h}, {host: h}}, rapid.Bool().Draw(t, "allowsStale")
		h.allowStale = allowsStale
		drawOPA := func() *modelOPA { return opas[rapid.IntRange(0, len(opas)-1).Draw(t, "opaIndex")] }
		updateOPA := func(*rapid.T) {
			if opa := drawOPA(); opa.receiveResponse() {
				opa.activateBundle()
				opa.sendReport()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) { h.saveWrite() }, "wait": func(*rapid.T) { h.advanceTime(testValidity * 2 / 3) },
			"update": updateOPA, "another update": updateOPA,
			"toggle the outage": func(*rapid.T) { h.isCutOff = !h.isCutOff },
			"close connection":  func(*rapid.T) { drawOPA().closeConnection() },
			"restart agent": func(*rapid.T) {
				h.restartAgent(-1)
				h.allowStale = allowsStale
				for _, opa := range opas {
					opa.connectionID, opa.poll = 0, nil
				}
			},
			"": func(t *rapid.T) {
				cursor := h.reportActivation().Position.Cursor
				for _, opa := range opas {
					if opa.active.validUntilMillis > h.now.UnixMilli() {
						require.GreaterOrEqual(t, opa.active.cursor, cursor)
					}
				}
			},
		})
	})
}

// K1211.
func TestRestoreForgetsNoOPA(t *testing.T) {
	h := newHost()
	backupCount := h.journalCount
	h.startOPA(t)
	h.journalCount = backupCount
	h.restartAgent(-1)
	h.saveWrite()
	var err error
	if h.isConfirmed() {
		err = errors.New("the write is confirmed without the OPA")
	}
	knownbug.ExpectFailure(t, "K1211", err, "confirmed without the OPA")
}

// K1410.
func TestRunningAgentSavesALostCountAgain(t *testing.T) {
	h := newHost()
	h.allowStale, h.isCutOff = true, true
	h.startOPA(t)
	h.removeOutputDirectory()
	h.reportActivation()
	h.restartAgent(-1)
	h.isCutOff = false
	h.saveWrite()
	require.False(t, h.isConfirmed())
}

// K1410.
func TestAgentThatStartsWithoutItsCountWaitsForTheExpiry(t *testing.T) {
	h := newHost()
	first := h.startOPA(t)
	h.allowStale, h.isCutOff = true, true
	h.startOPA(t)
	h.removeOutputDirectory()
	h.isCutOff = false
	for range 2 {
		h.restartAgent(-1)
		h.saveWrite()
		reconnectOPA(t, first)
		require.False(t, h.isConfirmed())
	}
	h.advanceTime(testValidity + time.Second)
	require.True(t, h.isConfirmed())

	h.reportActivation()
	h.saveWrite()
	first.catchUp(t)
	h.restartAgent(-1)
	reconnectOPA(t, first)
	require.True(t, h.isConfirmed(), "the next process finds a count")
}

// K1410. The start is equal to the agent's first, which must not delay confirmations.
func TestRemovalOfTheOutputDirectoryOfAStoppedAgentForgetsNoFirstOPA(t *testing.T) {
	h := newHost()
	h.allowStale, h.isCutOff = true, true
	h.startOPA(t)
	h.removeOutputDirectory()
	h.restartAgent(-1)
	h.isCutOff = false
	h.saveWrite()
	var err error
	if h.isConfirmed() {
		err = errors.New("the write is confirmed without the OPA")
	}
	knownbug.ExpectFailure(t, "K1410", err, "confirmed without the OPA")
}

// K1380. An agent of 0.4.0 takes the journal's count for the number of OPAs.
func TestEarlierReleaseCanReadTheCountAfterARestartOfOPA(t *testing.T) {
	h := newHost()
	h.startOPA(t).closeConnection()
	h.startOPA(t)
	var err error
	if h.reportActivation(); h.journalCount > 2 {
		err = errors.New("the count exceeds the 2 OPAs that have run")
	}
	knownbug.ExpectFailure(t, "K1380", err, "exceeds")
}
