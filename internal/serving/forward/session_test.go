package forward

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// testCluster is a real sequencer and store with a journal that every batch reaches at once.
type testCluster struct {
	t      *testing.T
	store  *store.Store
	writer *sequencer.Sequencer
	// writerAddress is announced by the next epoch-start batch.
	writerAddress string
}

func newTestCluster(t *testing.T) *testCluster {
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}, TrackRequests: true})
	require.NoError(t, err)
	cluster := &testCluster{t: t, store: saved}
	cluster.startEpoch(false)
	return cluster
}

func (c *testCluster) startEpoch(planned bool) {
	head := c.store.GetHead()
	membership := &batch.Membership{Voters: []batch.Voter{{Name: "writer", Address: c.writerAddress}}, EpochCause: &batch.EpochCause{Planned: planned, Reason: "test"}}
	if planned {
		membership.PlannedSinceEpoch = head.Epoch
	}
	start := batch.BuildControl(batchtest.ClusterID, head.Position, head.Epoch+1, membership)
	c.saveBatch(start)
	c.writer = sequencer.New(c.store.Reader, batchtest.ClusterID, start.GetEpoch(), start.GetPosition())
}

func (c *testCluster) saveBatch(sealed batch.Batch) { require.NoError(c.t, c.store.Apply(sealed)) }

func (c *testCluster) orderMessage(message *peerpb.ForwardRequest) batch.Batch {
	require.NoError(c.t, c.writer.Add(sequencer.Request{ForwardRequest: message}, c.saveBatch))
	return c.writer.Seal(nil)
}

func (c *testCluster) saveMessage(message *peerpb.ForwardRequest) {
	c.saveBatch(c.orderMessage(message))
}

func (c *testCluster) getCursor() uint64 { return c.store.GetHead().Cursor }

// startSession returns a session that holds request, and the message that it sent.
func (c *testCluster) startSession(id uint64, request Request) (*Session, *peerpb.ForwardRequest) {
	session := NewSession(id)
	session.SkipTo(c.store.GetHead().Position)
	request.FingerprintKey = txn.GetFingerprintKey(c.store.GetHead().State)
	session.Submit(request, nil, 0)
	return session, session.TakeMessage(0)
}

// readResults gives session the journal and returns what it completed.
func (c *testCluster) readResults(session *Session) (results []Result) {
	batches, err := c.store.ReadBatches(session.GetApplied().Index, readSize)
	require.NoError(c.t, err)
	for _, saved := range batches {
		session.ObserveBatch(saved, 0)
	}
	for _, completion := range session.TakeCompletions() {
		results = append(results, completion.Result)
	}
	return results
}

func (c *testCluster) requireResult(session *Session, outcome Outcome, cause error) Result {
	c.t.Helper()
	results := c.readResults(session)
	require.Len(c.t, results, 1)
	require.Equal(c.t, outcome, results[0].Outcome)
	require.ErrorIs(c.t, results[0].Err, cause)
	return results[0]
}

var put = txn.New(txn.NewPut([]byte("k"), []byte("v")))

func TestLostForwardIsResentAndAppliedOnce(t *testing.T) {
	cluster := newTestCluster(t)
	session, delayed := cluster.startSession(1, Request{Transaction: put})
	session.Tick(resendIntervals[liveClass])
	cluster.saveMessage(session.TakeMessage(resendIntervals[liveClass]))
	session.ResendAll()
	cluster.saveMessage(session.TakeMessage(resendIntervals[liveClass]))
	cluster.saveMessage(delayed)
	require.Equal(t, Result{Outcome: Saved, Cursor: 2, HasMutations: true}, cluster.requireResult(session, Saved, nil))
	require.Equal(t, uint64(2), cluster.getCursor())
}

func TestFailoverRefusesWhatTheOldEpochDidNotSave(t *testing.T) {
	cluster := newTestCluster(t)
	session, delayed := cluster.startSession(1, Request{Transaction: put})
	cluster.startEpoch(false)
	cluster.requireResult(session, Refused, ErrWriterChanged)
	cluster.saveMessage(delayed)
	require.Equal(t, uint64(1), cluster.getCursor())
}

func TestHandoverResendsWritesAndFailoverResendsBarriers(t *testing.T) {
	for planned, request := range map[bool]Request{true: {Transaction: put}, false: {}} {
		cluster := newTestCluster(t)
		session, _ := cluster.startSession(1, request)
		cluster.startEpoch(planned)
		require.Empty(t, cluster.readResults(session))
		cluster.saveMessage(session.TakeMessage(0))
		cluster.requireResult(session, Saved, nil)
	}
}

func TestForwarderThatSkippedItsWriteReportsUnknown(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Transaction: put})
	cluster.saveMessage(message)
	session.SkipTo(cluster.store.GetHead().Position)
	cluster.startEpoch(false)
	cluster.requireResult(session, Unknown, ErrResultMissed)
}

func TestRefusedRetryClosesTheIDForAWaitingAttempt(t *testing.T) {
	cluster := newTestCluster(t)
	retrying, message := cluster.startSession(2, Request{Transaction: put, ID: "request"})
	retrying.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(message)}, "sync failed")[0])
	cluster.startEpoch(false)
	require.Empty(t, cluster.readResults(retrying), "only a saved record may refuse a retry")
	cluster.saveMessage(retrying.TakeMessage(0))
	cluster.requireResult(retrying, Refused, ErrRequestClosed)

	waiting, firstAttempt := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
	cluster.saveMessage(firstAttempt)
	cluster.requireResult(waiting, Refused, ErrRequestClosed)
	require.Equal(t, uint64(1), cluster.getCursor())
}

func TestRefusedFirstAttemptClosesItsID(t *testing.T) {
	for _, cause := range []error{ErrStorageFailed, ErrWriterChanged} {
		cluster := newTestCluster(t)
		first, message := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
		if errors.Is(cause, ErrStorageFailed) {
			first.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(message)}, "sync failed")[0])
		}
		cluster.startEpoch(false)
		require.Empty(t, cluster.readResults(first), "a repeat through another node could still be saved")
		closing := first.TakeMessage(0)
		require.NotNil(t, closing)
		cluster.saveMessage(closing)
		require.False(t, cluster.requireResult(first, Refused, cause).IsIDOpen)
		require.Zero(t, first.GetPendingCount())

		repeating, message := cluster.startSession(2, Request{Transaction: put, ID: "request"})
		cluster.saveMessage(message)
		cluster.requireResult(repeating, Refused, ErrRequestClosed)
	}
}

func TestFirstAttemptReportsARepeatThatOvertookItsClose(t *testing.T) {
	cluster := newTestCluster(t)
	_, firstWrite := cluster.startSession(3, Request{Transaction: put, ID: "creates the fingerprint key"})
	cluster.saveMessage(firstWrite)
	first, _ := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
	cluster.startEpoch(false)
	require.Empty(t, cluster.readResults(first))
	_, repeat := cluster.startSession(2, Request{Transaction: put, ID: "request"})
	cluster.saveMessage(repeat)
	cluster.saveMessage(first.TakeMessage(0))
	cluster.requireResult(first, Saved, nil)
}

func TestCloseOfARefusedIDOutlastsItsRequest(t *testing.T) {
	for name, interrupt := range map[string]func(*Session){
		"timeout": func(session *Session) {
			for now := time.Second; now < 3*ResultTimeout; now += time.Second {
				session.Submit(Request{}, func(Result) {}, now-ResultTimeout)
				session.Tick(now)
			}
			session.completions = slices.DeleteFunc(session.completions, func(c Completion) bool { return errors.Is(c.Result.Err, ErrUnavailable) })
		},
		"cancellation": func(session *Session) { session.Cancel(1, ErrUnavailable) },
		"skipped batches": func(session *Session) {
			session.TakeMessage(0)
			session.SkipTo(session.GetApplied())
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newTestCluster(t)
			first, _ := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
			cluster.startEpoch(false)
			require.Empty(t, cluster.readResults(first))
			interrupt(first)
			require.True(t, cluster.requireResult(first, Refused, ErrWriterChanged).IsIDOpen)
			require.LessOrEqual(t, len(first.window), int(ResultTimeout/time.Second), "the close pins the window")
			cluster.saveMessage(first.TakeMessage(0))
			require.Empty(t, cluster.readResults(first))
			require.Zero(t, first.GetPendingCount())
			require.Empty(t, first.closeCounts)

			repeating, message := cluster.startSession(2, Request{Transaction: put, ID: "request"})
			cluster.saveMessage(message)
			cluster.requireResult(repeating, Refused, ErrRequestClosed)
		})
	}
}

func TestRepeatDoesNotOvertakeTheCloseOfItsSession(t *testing.T) {
	cluster := newTestCluster(t)
	session, _ := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
	cluster.startEpoch(false)
	require.Empty(t, cluster.readResults(session))
	session.Submit(Request{Transaction: put, ID: "request"}, nil, ResultTimeout)
	session.Tick(ResultTimeout)
	cluster.requireResult(session, Refused, ErrWriterChanged)
	cluster.saveMessage(session.TakeMessage(ResultTimeout))
	cluster.requireResult(session, Refused, ErrRequestClosed)
}

// The node of the first attempt is gone, so nothing else closes the ID.
func TestResendIsAppliedOnlyIfNoWriterHasFailedSinceItsFirstAttempt(t *testing.T) {
	for name, testCase := range map[string]struct {
		arePlanned              []bool
		isSkipped, isFirstSaved bool
		outcome                 Outcome
		cause                   error
	}{
		"same epoch":             {outcome: Saved},
		"handovers":              {arePlanned: []bool{true, true}, outcome: Saved},
		"failure":                {arePlanned: []bool{false}, outcome: Refused, cause: ErrRequestClosed},
		"failure, then handover": {arePlanned: []bool{false, true}, outcome: Refused, cause: ErrRequestClosed},
		"skipped failure":        {arePlanned: []bool{false, true}, isSkipped: true, outcome: Refused, cause: ErrRequestClosed},
		"failure after the save": {arePlanned: []bool{false}, isFirstSaved: true, outcome: Saved},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, session := newTestCluster(t), NewSession(2)
			session.SkipTo(cluster.store.GetHead().Position)
			resend := Request{Transaction: put, ID: "request", FirstAttemptEpoch: session.GetApplied().Epoch}
			if _, message := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true}); testCase.isFirstSaved {
				cluster.saveMessage(message)
			}
			for _, isPlanned := range testCase.arePlanned {
				cluster.startEpoch(isPlanned)
			}
			if testCase.isSkipped {
				session.SkipTo(cluster.store.GetHead().Position)
			}
			require.Empty(t, cluster.readResults(session))
			resend.FingerprintKey = txn.GetFingerprintKey(cluster.store.GetHead().State)
			session.Submit(resend, nil, 0)
			cluster.saveMessage(session.TakeMessage(0))
			cluster.requireResult(session, testCase.outcome, testCase.cause)
		})
	}
}

func TestRetryAfterFailoverReturnsTheFirstResult(t *testing.T) {
	cluster := newTestCluster(t)
	_, firstAttempt := cluster.startSession(1, Request{Transaction: put, ID: "request", IsFirstAttempt: true})
	cluster.saveMessage(firstAttempt)
	retrying, _ := cluster.startSession(2, Request{Transaction: put, ID: "request", RetryAfterCursor: 1})
	cluster.startEpoch(false)
	require.Empty(t, cluster.readResults(retrying))
	cluster.saveMessage(retrying.TakeMessage(0))
	require.Equal(t, Result{Outcome: Saved, Cursor: 2}, cluster.requireResult(retrying, Saved, nil))
}

func TestFailedSyncRefusesOnlyTheWritesOfItsEpoch(t *testing.T) {
	cluster := newTestCluster(t)
	refused, message := cluster.startSession(1, Request{Transaction: put})
	resent, otherMessage := cluster.startSession(2, Request{Transaction: put})
	refusals := sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(message), cluster.orderMessage(otherMessage)}, "sync failed")
	refused.ObserveRefusal(refusals[0])

	cluster.startEpoch(true)
	cluster.requireResult(refused, Refused, ErrStorageFailed)
	require.Empty(t, cluster.readResults(resent))
	cluster.saveMessage(resent.TakeMessage(0))
	resent.ObserveRefusal(refusals[1])
	cluster.requireResult(resent, Saved, nil)
}

func TestAbandonedRequestIsRefusedOnlyIfNoAttemptCanBeOrdered(t *testing.T) {
	cluster := newTestCluster(t)
	session, _ := cluster.startSession(1, Request{Transaction: put})
	session.Tick(SendTimeout)
	require.Empty(t, cluster.readResults(session))
	session.Tick(ResultTimeout)
	cluster.requireResult(session, Unknown, ErrUnavailable)

	for expected, request := range map[Outcome]Request{Refused: {Transaction: put}, Unknown: {Transaction: put, ID: "request"}} {
		session.Submit(request, nil, time.Minute)
		session.Tick(time.Minute + SendTimeout)
		cluster.requireResult(session, expected, ErrUnavailable)
		session.Cancel(session.Submit(request, nil, time.Minute), context.Canceled)
		cluster.requireResult(session, expected, context.Canceled)
	}
	require.Nil(t, session.TakeMessage(time.Minute))
}

func TestOnlyOwnRequestsAdvanceTheResultTime(t *testing.T) {
	cluster := newTestCluster(t)
	session, message := cluster.startSession(1, Request{Transaction: put})
	_, otherMessage := cluster.startSession(2, Request{Transaction: put})
	session.CancelAll(context.Canceled)
	cluster.saveMessage(message)
	cluster.saveMessage(otherMessage)
	batches, err := cluster.store.ReadBatches(session.GetApplied().Index, readSize)
	require.NoError(t, err)
	require.Len(t, batches, 2)
	session.ObserveBatch(batches[0], time.Second)
	session.ObserveBatch(batches[1], time.Minute)
	require.Equal(t, time.Second, session.resultTime)
}

func TestOtherClientsAndBarriersPassAHeavyClient(t *testing.T) {
	session := NewSession(1)
	submitPut := func(clientName string, valueSize int) uint64 {
		return session.Submit(Request{Transaction: txn.New(txn.NewPut([]byte("k"), make([]byte, valueSize))), Client: identity.Client{Name: clientName}}, nil, 0)
	}
	for range 2 * initialWindowSize / 10_000 {
		submitPut("heavy", 10_000)
	}
	barrier, small := session.Submit(Request{}, nil, 0), submitPut("light", 100)
	control, live := session.TakeMessage(1).Writes, session.TakeMessage(1).Writes
	require.Equal(t, []uint64{barrier, small}, []uint64{control[0].Sequence, live[0].Sequence})
	require.LessOrEqual(t, session.sendQueues[liveClass].GetLength(), session.sendQueues[bulkClass].GetLength())
	require.Equal(t, liveClass, session.findRequest(submitPut("light", 200_000)).class)
	require.Equal(t, bulkClass, session.findRequest(submitPut("light", 200_000)).class)
	for range 2 * initialWindowSize / kv.MaxValueSize {
		submitPut("light", kv.MaxValueSize)
	}
	require.Equal(t, liveClass, session.findRequest(submitPut("light", 100)).class)

	session.CancelAll(context.Canceled)
	require.Empty(t, session.pendingSizes)
}

// A voter of release 0.2.0 can call an epoch planned although a sync failed before it.
func TestRetryWhoseSyncFailedIsNotResentInAPlannedEpoch(t *testing.T) {
	cluster := newTestCluster(t)
	retrying, message := cluster.startSession(1, Request{Transaction: put, ID: "request"})
	retrying.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(message)}, "sync failed")[0])
	cluster.startEpoch(true)
	require.Empty(t, cluster.readResults(retrying))
	cluster.saveMessage(retrying.TakeMessage(0))
	cluster.requireResult(retrying, Refused, ErrRequestClosed)
}

func TestRetryIsNotResentAfterAnUnplannedEpoch(t *testing.T) {
	cluster := newTestCluster(t)
	retrying, _ := cluster.startSession(1, Request{Transaction: put, ID: "request"})
	cluster.startEpoch(false)
	require.Empty(t, cluster.readResults(retrying))
	cluster.saveMessage(retrying.TakeMessage(0))
	cluster.requireResult(retrying, Refused, ErrRequestClosed)
}

func TestWriteAfterARefusalWaitsForTheNextEpoch(t *testing.T) {
	cluster := newTestCluster(t)
	request := Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil))}
	session, message := cluster.startSession(1, request)
	session.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(message)}, "test")[0])

	session.Submit(request, nil, 0)
	require.Nil(t, session.TakeMessage(0))
	cluster.startEpoch(false)
	cluster.requireResult(session, Refused, ErrStorageFailed)
	cluster.saveMessage(session.TakeMessage(0))
	require.Equal(t, Saved, cluster.readResults(session)[0].Outcome)
}
