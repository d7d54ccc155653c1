package opa

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/agent/delivery/deliverytest"
)

const testValidity = 30 * time.Second

// host runs a machine on a manual clock, beside a journal that saves each count at once.
type host struct {
	*machine
	now                        time.Time
	snapshot                   *delivery.Snapshot
	journalCount, savedCount   int
	lastConnectionID, runCount uint64
	// isCutOff keeps the journal from saving a count.
	isCutOff bool
	// isSavedCountLost is true from removeOutputDirectory until saveCount.
	isSavedCountLost bool
	options          Options
}

func newHost() *host {
	h := &host{now: time.Unix(1_000_000, 0), snapshot: deliverytest.ApplyWrite(nil, nil)}
	h.restartAgent(-1)
	return h
}

func (h *host) restartAgent(fixedCount int) {
	h.runCount++
	h.options = Options{
		Validity: testValidity, FixedCount: fixedCount, AllowStale: !h.snapshot.IsRegistered,
		LocalCount: h.savedCount, SaveLocalCount: h.saveCount, IsLocalCountLost: func() bool { return h.isSavedCountLost },
	}
	h.machine = newMachine(h.options, h.runCount, h.now)
	h.advanceTime(0)
}

func (h *host) saveCount(count int) error {
	h.savedCount, h.isSavedCountLost = count, false
	return nil
}

func (h *host) removeOutputDirectory() { h.savedCount, h.isSavedCountLost = 0, true }

// advanceTime also renews the mirror's lease.
func (h *host) advanceTime(duration time.Duration) {
	h.now, h.snapshot = h.now.Add(duration), new(*h.snapshot)
	h.snapshot.SafeTime = h.now
	h.setSnapshot(h.snapshot, h.journalCount)
}

func (h *host) saveWrite() {
	h.snapshot = deliverytest.ApplyWrite(h.snapshot, map[string]string{"a/b": "1"})
	h.advanceTime(minOfferInterval)
}

func (h *host) reportActivation() client.Activation {
	activation := h.takeActivation(h.now)
	h.saveLocalCount(h.options, h.now)
	if !h.isCutOff {
		h.journalCount = activation.ConsumerCount
	}
	h.advanceTime(0)
	return activation
}

func (h *host) isConfirmed() bool { return h.reportActivation().Position == h.snapshot.Position }

// modelOPA follows the download loop of OPA.
type modelOPA struct {
	host         *host
	connectionID uint64
	poll         *poll
	// received has not been activated or rejected yet.
	received *offer
	active   revision
	failure  string
	// persisted is active, and absent from the ETag. probeID is the ETag of the latest status 304.
	persisted revision
	probeID   uint64
	// label is the ID of its first connection.
	label        string
	responseTime time.Time
	isUnmodified bool
}

func (o *modelOPA) beginPoll() {
	if o.connectionID == 0 {
		o.host.lastConnectionID++
		o.connectionID = o.host.lastConnectionID
	}
	o.label = cmp.Or(o.label, fmt.Sprint(o.connectionID))
	o.poll = &poll{connectionID: o.connectionID, active: o.active, probeID: o.probeID, startTime: o.host.now}
	o.host.beginPoll(o.poll)
}

// receiveResponse reports whether a bundle has arrived.
func (o *modelOPA) receiveResponse() bool {
	if o.poll == nil {
		o.beginPoll()
		o.host.reportActivation()
	}
	target, isUnmodified, _ := o.host.answerPoll(o.poll, o.host.now)
	if target != nil {
		o.host.finishOffer(o.poll, target, nil, o.host.now)
		o.probeID = 0
	} else if isUnmodified {
		o.probeID = o.host.endPoll(o.poll, o.host.now)
	}
	if o.received = target; target != nil || isUnmodified {
		o.poll, o.responseTime, o.isUnmodified = nil, o.host.now, isUnmodified
	}
	return target != nil
}

func (o *modelOPA) activateBundle() { o.active, o.received, o.failure = o.received.revision, nil, "" }

func (o *modelOPA) sendReport() {
	o.host.receiveReport(report{label: o.label, active: cmp.Or(o.active, o.persisted), failure: o.failure, responseTime: o.responseTime, isUnmodified: o.isUnmodified})
}

func (o *modelOPA) catchUp(t require.TestingT) {
	require.True(t, o.receiveResponse())
	o.activateBundle()
	o.sendReport()
}

func (o *modelOPA) rejectBundle(failure string) {
	o.host.advanceTime(time.Nanosecond) // The time tells two rejections apart.
	o.received, o.failure, o.responseTime, o.isUnmodified = nil, failure, o.host.now, false
	o.sendReport()
}

func (o *modelOPA) closeConnection() {
	o.host.closeConnection(o.connectionID)
	o.connectionID, o.poll = 0, nil
}

func (h *host) startOPA(t require.TestingT) *modelOPA {
	started := &modelOPA{host: h}
	started.catchUp(t)
	return started
}

func TestOnlyAReportAcknowledges(t *testing.T) {
	h := newHost()
	require.True(t, h.isConfirmed(), "an agent without an OPA waits for none")
	opa := &modelOPA{host: h}
	require.True(t, opa.receiveResponse())
	h.saveWrite()
	require.False(t, h.isConfirmed(), "the first bundle is on its way, and lacks the write")
	opa.activateBundle()
	require.True(t, opa.receiveResponse())
	opa.activateBundle()
	require.False(t, opa.receiveResponse())
	require.False(t, h.isConfirmed())

	h.advanceTime(unsettledPollTimeout)
	require.False(t, opa.receiveResponse())
	require.Nil(t, opa.poll, "status 304 makes OPA repeat a lost report")
	opa.sendReport()
	require.True(t, h.isConfirmed())
}

// The first hazard of I19.
func TestOPAGetsNothingFromBeforeWhatItHas(t *testing.T) {
	h := newHost()
	older := h.snapshot
	h.saveWrite()
	opa := h.startOPA(t)
	persisted := opa.active
	h.snapshot, opa.connectionID = older, 0
	h.restartAgent(-1)
	require.False(t, opa.receiveResponse())
	h.receiveReport(report{active: persisted})
	restarted := &modelOPA{host: h}
	require.False(t, restarted.receiveResponse(), "with persist, a restarted OPA has a bundle and sends no ETag")
	h.saveWrite()
	require.True(t, opa.receiveResponse())
	require.True(t, restarted.receiveResponse())
}

func TestNewOPAWaitsUntilTheJournalCountsIt(t *testing.T) {
	h := newHost()
	opa := &modelOPA{host: h}
	opa.beginPoll()
	require.False(t, opa.receiveResponse())
	require.Equal(t, 1, h.reportActivation().ConsumerCount)
	require.True(t, opa.receiveResponse())
}

func TestRestartedAgentWaitsForEachOfItsOPAs(t *testing.T) {
	h := newHost()
	opas := []*modelOPA{h.startOPA(t), h.startOPA(t)}
	h.restartAgent(-1)
	for _, opa := range opas {
		opa.sendReport()
		require.False(t, h.isConfirmed())
		opa.connectionID = 0
		opa.catchUp(t)
	}
	require.True(t, h.isConfirmed())

	h.restartAgent(0)
	require.False(t, h.isConfirmed(), "the bundles of both OPAs are valid")
	h.advanceTime(2 * testValidity)
	require.True(t, h.isConfirmed(), "--opa-count overrides the journal")
}

func TestNewOPAReplacesOnlyOneThatHasDisconnected(t *testing.T) {
	h := newHost()
	paused := h.startOPA(t)
	h.saveWrite()
	second := h.startOPA(t)
	require.False(t, h.isConfirmed())
	paused.closeConnection()
	h.advanceTime(time.Hour)
	require.Contains(t, h.reportActivation().Problem, "expects 2")
	h.startOPA(t)
	require.False(t, h.isConfirmed(), "nothing shows that the second OPA has run beside the third")
	second.catchUp(t)
	require.True(t, h.isConfirmed())
}

func TestFixedCountForgetsAnOPAThatWasReplacedWhileItRan(t *testing.T) {
	h := newHost()
	h.restartAgent(1)
	require.False(t, h.isConfirmed())
	old, replacement := h.startOPA(t), h.startOPA(t)
	h.saveWrite()
	replacement.catchUp(t)
	h.advanceTime(2 * testValidity)
	require.False(t, h.isConfirmed())
	old.closeConnection()
	require.True(t, h.isConfirmed())
	replacement.catchUp(t)
	replacement.closeConnection()
	h.saveWrite()
	h.startOPA(t)
	require.True(t, h.isConfirmed(), "without a surplus, a restart of OPA delays nothing")
}

func TestRejectedSnapshotIsReportedAndNotRepeatedAtOnce(t *testing.T) {
	h := newHost()
	opa := &modelOPA{host: h}
	require.True(t, opa.receiveResponse())
	opa.rejectBundle("syntax error")
	h.advanceTime(retryDelay / 2)
	require.False(t, opa.receiveResponse())
	rejected := h.snapshot.Position
	require.Equal(t, client.Activation{RejectedPosition: rejected, Problem: "OPA has rejected the bundle: syntax error", ConsumerCount: 1}, h.reportActivation())

	h.saveWrite()
	require.Equal(t, rejected, h.reportActivation().RejectedPosition, "the new write may be the fix")
	opa.catchUp(t)
	require.Equal(t, client.Activation{Position: h.snapshot.Position, ConsumerCount: 1}, h.reportActivation())
}

func TestKeysWithoutABundleAreReported(t *testing.T) {
	h := newHost()
	opa := h.startOPA(t)
	h.saveWrite()
	opa.beginPoll()
	target, _, _ := h.answerPoll(opa.poll, h.now)
	h.finishOffer(opa.poll, target, errors.New("not JSON"), h.now)
	require.Equal(t, h.snapshot.Position, h.reportActivation().RejectedPosition)
	require.False(t, opa.receiveResponse())
}

func TestValidityFollowsTheSafeTimeAndTheStalenessBound(t *testing.T) {
	h := newHost()
	opa := h.startOPA(t)
	opa.beginPoll()
	h.now = h.now.Add(testValidity)
	require.False(t, opa.receiveResponse(), "an agent that is cut off renews nothing")
	h.advanceTime(0)
	require.True(t, opa.receiveResponse())
	require.Equal(t, h.now.Add(testValidity), opa.received.validUntil)
	opa.activateBundle()

	h.snapshot.StalenessBound = 5 * time.Second
	h.advanceTime(time.Second)
	require.True(t, opa.receiveResponse())
	require.Equal(t, h.now.Add(5*time.Second), opa.received.validUntil)
}

func TestNothingWaitsForACallerThatIsNoOPA(t *testing.T) {
	h := newHost()
	p := &poll{connectionID: 1, isAnonymous: true, startTime: h.now}
	h.beginPoll(p)
	target, _, _ := h.answerPoll(p, h.now)
	h.saveWrite()
	require.Equal(t, client.Activation{Position: h.snapshot.Position}, h.reportActivation())
	h.receiveReport(report{active: target.revision})
	require.False(t, h.isConfirmed(), "a caller that reports is an OPA")
}

// Processes restart, pause, disconnect and reject in any order.
func TestNoOPAEverEnforcesLessThanTheAgentHasAcknowledged(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newHost()
		var opas []*modelOPA
		for range rapid.IntRange(1, 3).Draw(t, "opaCount") {
			opas = append(opas, h.startOPA(t))
		}
		fixedCount := rapid.SampledFrom([]int{-1, len(opas)}).Draw(t, "fixedCount")
		var confirmedCursor uint64
		drawOPA := func() *modelOPA { return opas[rapid.IntRange(0, len(opas)-1).Draw(t, "opaIndex")] }
		runStep := func(t *rapid.T) {
			switch opa := drawOPA(); {
			case opa.received == nil:
				opa.receiveResponse()
			case rapid.IntRange(0, 3).Draw(t, "outcome") == 0:
				opa.received, opa.failure = nil, "rejected"
			default:
				require.GreaterOrEqual(t, opa.received.revision.cursor, opa.active.cursor)
				opa.activateBundle()
			}
		}
		t.Repeat(map[string]func(*rapid.T){
			"write": func(*rapid.T) { h.saveWrite() }, "wait": func(*rapid.T) { h.advanceTime(time.Second) },
			"step": runStep, "another step": runStep, "report": func(*rapid.T) { drawOPA().sendReport() },
			"outlast the validity": func(*rapid.T) { h.advanceTime(2 * testValidity) },
			"close connection":     func(*rapid.T) { drawOPA().closeConnection() },
			"restart OPA": func(*rapid.T) {
				opa := drawOPA()
				opa.closeConnection()
				*opa = modelOPA{host: h}
			},
			"restart agent": func(*rapid.T) {
				h.restartAgent(fixedCount)
				for _, opa := range opas {
					opa.connectionID, opa.poll = 0, nil
				}
			},
			"": func(t *rapid.T) {
				confirmedCursor = max(confirmedCursor, h.reportActivation().Position.Cursor)
				isBehind := func(opa *modelOPA) bool { return opa.active.cursor != 0 && opa.active.cursor < confirmedCursor }
				require.False(t, slices.ContainsFunc(opas, isBehind), fmt.Sprint("cursor ", confirmedCursor))
			},
		})
	})
}

func TestRevisionIsTheFirstOfSeveralETags(t *testing.T) {
	active := revision{cursor: 7, runID: 0xabc, consumerID: 0x1f, sequence: 12, clusterID: "4e-a1", validUntilMillis: 9}
	require.Equal(t, active, parseIfNoneMatch(`"`+active.String()+`", "6-abc-1f-11-4e-a1"`))
	require.Equal(t, revision{6, 0xabc, 0x1f, 11, "4e-a1", 0}, parseRevision("6-abc-1f-11-4e-a1"))
	require.Zero(t, parseIfNoneMatch(`"7-v1"`))
}

// K972. The proofs of a distant replica are over half as old as the bound.
func TestBundleThatIsAboutToExpireGetsEvenASmallExtension(t *testing.T) {
	h := newHost()
	h.snapshot.StalenessBound = time.Second
	opa := h.startOPA(t)
	renewProof := func(elapsed time.Duration) {
		h.now, h.snapshot = h.now.Add(elapsed), new(*h.snapshot)
		h.snapshot.SafeTime = h.snapshot.SafeTime.Add(100 * time.Millisecond)
		h.setSnapshot(h.snapshot, h.journalCount)
	}
	renewProof(200 * time.Millisecond)
	require.False(t, opa.receiveResponse())
	renewProof(600 * time.Millisecond)
	require.True(t, opa.receiveResponse())
}

// K1312.
func TestSnapshotWithoutASafeTimeReplacesNoValidBundle(t *testing.T) {
	for _, learnsSafeTime := range []bool{true, false} {
		h := newHost()
		opa := h.startOPA(t)
		h.restartAgent(1)
		opa.connectionID, opa.poll, h.snapshot.SafeTime = 0, nil, time.Time{}
		opa.beginPoll()
		target, _, retryTime := h.answerPoll(opa.poll, h.now)
		require.Nil(t, target)
		require.WithinDuration(t, h.now.Add(testValidity), retryTime, 0)
		if learnsSafeTime {
			h.advanceTime(time.Second)
		} else {
			h.now = retryTime
		}
		require.True(t, opa.receiveResponse())
	}
}
