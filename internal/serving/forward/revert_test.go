package forward

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// The writer is reverted to before its sync failed, and the sync then succeeds.
func TestWriteIsNotRefusedWhileARevertedWriterCanSaveIt(t *testing.T) {
	for _, request := range []Request{{Transaction: put}, {Transaction: put, ID: "request", IsFirstAttempt: true}} {
		cluster := newTestCluster(t)
		session, message := cluster.startSession(1, request)
		sealed := cluster.orderMessage(message)
		session.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{sealed}, "sync failed")[0])
		require.Empty(t, cluster.readResults(session))
		cluster.saveBatch(sealed)
		cluster.requireResult(session, Saved, nil)

		session.Submit(Request{Transaction: put}, nil, time.Second)
		require.NotNil(t, session.TakeMessage(time.Second), "the epoch continues")
	}
}

func TestResendToARevertedWriterIsAppliedOnce(t *testing.T) {
	cluster := newTestCluster(t)
	head := cluster.store.GetHead()
	session, message := cluster.startSession(1, Request{Transaction: put})
	savedBranch := cluster.orderMessage(message)
	cluster.writer = sequencer.New(cluster.store.Reader, head.ClusterID, head.Epoch, head.Position)
	session.ResendAll()
	session.ObserveRefusal(sequencer.BuildRefusals([]batch.Batch{cluster.orderMessage(session.TakeMessage(0))}, "sync failed")[0])

	cluster.saveBatch(savedBranch)
	cluster.startEpoch(true)
	cluster.requireResult(session, Saved, nil)
	require.Nil(t, session.TakeMessage(0))
	require.Equal(t, head.Cursor+1, cluster.getCursor())
}

// A reverted node assigns sequence numbers again, and then reads the results of the requests that had them before.
func TestRevertedSessionTakesNoResultOfAForgottenRequest(t *testing.T) {
	barrier, write := Request{}, Request{Transaction: txn.New(txn.NewPut([]byte("other"), nil))}
	for _, request := range []Request{barrier, write} {
		cluster := newTestCluster(t)
		original, reverted := NewSession(1), NewSession(1)
		original.Features.HasWriteNonces, reverted.Features.HasWriteNonces = true, true
		original.SkipTo(cluster.store.GetHead().Position)
		reverted.SkipTo(cluster.store.GetHead().Position)
		original.Submit(Request{Transaction: put}, nil, time.Second)
		cluster.saveMessage(original.TakeMessage(time.Second))
		cluster.requireResult(original, Saved, nil)

		reverted.Submit(request, nil, time.Second+time.Nanosecond)
		require.NotNil(t, reverted.TakeMessage(time.Second))
		require.Empty(t, cluster.readResults(reverted))
	}
}

// Both sessions hold the request at the snapshot. The reverted one then reaches neither the writer nor the journal.
func TestRevertedNodeDoesNotRefuseAWriteThatItHasForwarded(t *testing.T) {
	cluster := newTestCluster(t)
	original, reverted := NewSession(1), NewSession(1)
	for _, session := range []*Session{original, reverted} {
		session.SkipTo(cluster.store.GetHead().Position)
		session.Submit(Request{Transaction: put, ID: "request", IsFirstAttempt: true}, nil, 0)
	}
	cluster.saveMessage(original.TakeMessage(0))
	cluster.requireResult(original, Saved, nil)

	reverted.Tick(SendTimeout)
	completions := reverted.TakeCompletions()
	require.Len(t, completions, 1)
	var err error
	if result := completions[0].Result; result.Outcome == Refused {
		err = fmt.Errorf("a saved write is reported as refused: %w", result.Err)
	}
	knownbug.ExpectFailure(t, "K490", err, "reported as refused")
}

func TestNewGenerationOfTheMachineStartsANewSession(t *testing.T) {
	cluster := newTestCluster(t)
	forwarder := New(Options{Store: cluster.store.Reader, Clock: &clock.Manual{}})
	forwarder.vmCounter = make(vmgeneration.Counter, vmgeneration.GenerationOffset+8)
	var result Result
	forwarder.Submit(Request{Transaction: put}, func(answer Result) { result = answer })
	previousID := forwarder.session.id

	forwarder.vmCounter[vmgeneration.GenerationOffset]++
	forwarder.Submit(Request{Transaction: put}, func(Result) {})
	require.Equal(t, Result{Outcome: Unknown, Err: ErrResultMissed}, result)
	require.NotEqual(t, previousID, forwarder.session.id)
	require.Equal(t, 1, forwarder.GetPendingCount())
}

func TestCallFromBeforeARestoreIsNotForwarded(t *testing.T) {
	forwarder := New(Options{Store: newTestCluster(t).store.Reader, Clock: &clock.Manual{}})
	var result Result
	forwarder.Submit(Request{Transaction: put, IsOutdated: func() bool { return true }}, func(answer Result) { result = answer })
	require.Equal(t, Result{Outcome: Unknown, Err: vmgeneration.ErrRestored}, result)
	require.Nil(t, forwarder.session.TakeMessage(0))
}
