package forward

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const importValueSize = 16 << 10

// startImport returns a session in which one client has 64 MiB of puts pending.
func (c *testCluster) startImport() *Session {
	session, transaction := NewSession(1), txn.New(txn.NewPut([]byte("key"), make([]byte, importValueSize)))
	session.SkipTo(c.store.GetHead().Position)
	for range 64 << 20 / importValueSize {
		session.Submit(Request{Transaction: transaction}, func(Result) {}, 0)
	}
	return session
}

func takeAllMessages(session *Session, class writeClass) (messages []*peerpb.ForwardRequest, size int) {
	for {
		message := session.takeClassMessage(class, 1)
		if message == nil {
			return messages, size
		}
		messages = append(messages, message)
		size += len(message.Writes) * importValueSize
	}
}

func TestKeepAlivePassesItsClientsImport(t *testing.T) {
	session := newTestCluster(t).startImport()
	takeAllMessages(session, liveClass)
	for !session.windows[liveClass].isFull(1) { // Other clients fill what the import has left of the live window.
		session.Submit(Request{Transaction: txn.New(txn.NewPut([]byte("key"), nil)), Client: identity.Client{Name: "other"}}, func(Result) {}, 0)
		takeAllMessages(session, liveClass)
	}
	session.Submit(Request{Lease: &peerpb.LeaseRequest{Action: peerpb.LeaseAction_LEASE_ACTION_RENEW, Id: 1}}, func(Result) {}, 0)
	message := session.TakeMessage(1)
	require.Len(t, message.Writes, 1)
	require.NotNil(t, message.Writes[0].GetLease())
}

func TestBulkWritesInFlightFollowWhatWasSavedRecently(t *testing.T) {
	cluster := newTestCluster(t)
	session := cluster.startImport()
	messages, size := takeAllMessages(session, bulkClass)
	require.InEpsilon(t, initialWindowSize, size, 0.01)

	session.ResendAll()
	_, size = takeAllMessages(session, bulkClass)
	require.InEpsilon(t, initialWindowSize, size, 0.01, "a full window must not block the copies that replace its own")

	for _, message := range messages {
		sealed := cluster.orderMessage(message)
		cluster.saveBatch(sealed)
		session.ObserveBatch(sealed, 100*time.Millisecond)
	}
	session.ResendAll()
	_, size = takeAllMessages(session, bulkClass)
	require.Greater(t, size, initialWindowSize)
}

func TestTransactionsThatWaitForScansLeaveTheLiveWindowOpen(t *testing.T) {
	session, scan := NewSession(1), txn.New(txn.NewPut([]byte("key"), make([]byte, importValueSize)))
	scan.Conditions = []*txn.Condition{txn.NewUnchangedCondition(kv.Range{Key: []byte("a"), End: []byte("z")}, 1, 0)}
	for index := range 2 * initialWindowSize / importValueSize {
		session.Submit(Request{Transaction: scan, Client: identity.Client{Name: strconv.Itoa(index % 4)}}, func(Result) {}, 0)
	}
	takeAllMessages(session, liveClass)
	sequence := session.Submit(Request{Transaction: put}, func(Result) {}, 0)
	messages, _ := takeAllMessages(session, liveClass)
	require.Len(t, messages, 1)
	require.Equal(t, sequence, messages[0].Writes[0].Sequence)
}

func TestBarriersPassABacklogOfSmallWrites(t *testing.T) {
	const count = 10
	session := NewSession(1)
	for range count {
		session.Submit(Request{Transaction: put, Client: identity.Client{Name: "writer"}}, nil, 0)
		session.Submit(Request{}, nil, 0)
	}
	for _, write := range session.TakeMessage(1).Writes[:count] {
		require.True(t, write.GetBarrier())
	}
}

func TestWriteBehindArrivingResultsIsNotResent(t *testing.T) {
	interval := resendIntervals[liveClass]
	pending := &pendingRequest{sendTime: 2}
	window := sendWindow{resultTime: interval, resultSendTime: 1}
	require.False(t, window.isOverdue(pending, interval+2))
	require.True(t, window.isOverdue(pending, 2*interval))
	window.resultSendTime = 3
	require.True(t, window.isOverdue(pending, interval+2), "a later write has passed it")
}

func TestOnlyAGrowingBacklogIsOverload(t *testing.T) {
	for _, test := range []struct {
		name         string
		pendingSizes []int
		isOverload   bool
	}{
		{"fixed amount in flight", []int{100, 98, 101, 99, 102, 100, 103}, false},
		{"two bursts", []int{100, 90, 200, 190, 180, 170, 160}, false},
		{"open loop", []int{100, 103, 106, 109, 112, 115, 118}, true},
	} {
		var detector overloadDetector
		var isOverload bool
		for tick, size := range test.pendingSizes {
			isOverload = detector.observeBacklog(true, size, time.Duration(tick)*tickInterval)
		}
		require.Equal(t, test.isOverload, isOverload, test.name)
	}
}

func TestWriteIsRefusedBeforeItCouldOnlyBecomeUnknown(t *testing.T) {
	session := newTestCluster(t).startImport()
	takeAllMessages(session, liveClass)
	takeAllMessages(session, bulkClass)
	session.ShedLoad(ResultTimeout - minResultTime - 1)
	require.Empty(t, session.TakeCompletions())
	session.ShedLoad(ResultTimeout - minResultTime)
	require.InEpsilon(t, 2*initialWindowSize/importValueSize, session.GetPendingCount(), 0.01, "a write that was sent cannot be refused")
	for _, completion := range session.TakeCompletions() {
		require.Equal(t, Result{Outcome: Refused, Err: ErrBacklog}, completion.Result)
	}
	require.Zero(t, session.sendQueues[bulkClass].GetLength())
}

func TestProgressIsReportedOnlyWhileTheJournalIsBusy(t *testing.T) {
	var meter activityMeter
	total, now := int64(100*busySize), time.Second
	observeFor := func(duration time.Duration, rate int64) (isBusy bool) {
		for endTime := now + duration; now < endTime; now += tickInterval {
			total += rate / int64(time.Second/tickInterval)
			isBusy = meter.observeTotal(total, now)
		}
		return isBusy
	}
	require.False(t, observeFor(tickInterval, 0), "what the store wrote earlier does not count")
	require.False(t, observeFor(time.Minute, busySize/4))
	require.True(t, observeFor(time.Second, 2*busySize))
	require.False(t, observeFor(2*reportDuration, 0))
}

func TestIdleWindowForgetsItsSize(t *testing.T) {
	const measuredSize, resultTime = 4 * initialWindowSize, time.Second
	for idleDuration, expectedSize := range map[time.Duration]float64{probePeriod - 1: measuredSize, probePeriod: initialWindowSize} {
		session := NewSession(1)
		session.windows[bulkClass] = sendWindow{size: measuredSize, resultTime: resultTime}
		session.Submit(Request{Transaction: put}, nil, resultTime+idleDuration)
		require.InDelta(t, expectedSize, session.windows[bulkClass].size, 0, idleDuration)
	}
}
