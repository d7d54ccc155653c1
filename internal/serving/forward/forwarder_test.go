package forward

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// messageCollector is a Forwarding server that hands each message to the test.
type messageCollector struct {
	peerpb.UnimplementedForwardingServer
	messages chan *peerpb.ForwardRequest
}

func (c messageCollector) Forward(stream peerpb.Forwarding_ForwardServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		c.messages <- message
	}
}

// startWriter begins an epoch whose writer listens on a socket, and returns the messages that it receives.
func (c *testCluster) startWriter() <-chan *peerpb.ForwardRequest {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(c.t, err)
	server, collector := transport.NewServer(nil), messageCollector{messages: make(chan *peerpb.ForwardRequest, 100)}
	peerpb.RegisterForwardingServer(server, collector)
	go func() { assert.NoError(c.t, server.Serve(listener)) }()
	c.t.Cleanup(server.Stop)
	c.writerAddress = listener.Addr().String()
	c.startEpoch(false)
	return collector.messages
}

func (c *testCluster) startForwarder(ctx context.Context) *Forwarder {
	forwarder := New(Options{Store: c.store.Reader, Network: transport.Network{Dialer: &net.Dialer{}}, Clock: &clock.Manual{}, Logger: slog.Default()})
	var running sync.WaitGroup
	running.Go(func() { forwarder.Run(ctx) })
	c.t.Cleanup(running.Wait)
	return forwarder
}

// A read must not share a barrier that is already on its way: that one may be
// ordered before a write which another node acknowledged before the read began.
func TestBarrierWaitsForABatchAppendedAfterIt(t *testing.T) {
	cluster := newTestCluster(t)
	messages, forwarder := cluster.startWriter(), cluster.startForwarder(t.Context())
	startRead := func() <-chan uint64 {
		cursors := make(chan uint64, 1)
		go func() {
			cursor, err := forwarder.PassBarrier(t.Context())
			assert.NoError(t, err)
			cursors <- cursor
		}()
		return cursors
	}
	earlierRead := startRead()
	earlierBarrier := cluster.orderMessage(<-messages)
	_, otherNodesWrite := cluster.startSession(1, Request{Transaction: put})
	write := cluster.orderMessage(otherNodesWrite)

	laterRead := startRead()
	laterMessage := <-messages
	cluster.saveBatch(earlierBarrier)
	require.Equal(t, uint64(1), <-earlierRead)
	cluster.saveBatch(write)
	cluster.saveMessage(laterMessage)
	require.Equal(t, uint64(2), <-laterRead)
}

func TestWriteThatNoWriterHasSeenWaitsForTheNextOne(t *testing.T) {
	cluster := newTestCluster(t) // Its first writer has no address.
	results := make(chan Result, 1)
	cluster.startForwarder(t.Context()).Submit(Request{Transaction: put}, func(result Result) { results <- result })
	cluster.saveMessage(<-cluster.startWriter())
	require.Equal(t, Result{Outcome: Saved, Cursor: 2, HasMutations: true}, <-results)
}

func TestBusyForwarderSendsALoneWrite(t *testing.T) {
	cluster := newTestCluster(t)
	messages, forwarder := cluster.startWriter(), cluster.startForwarder(t.Context())
	for _, writeCount := range []int{busyPendingCount, 1, 1} {
		for range writeCount {
			forwarder.Submit(Request{Transaction: put}, func(Result) {})
		}
		for writeCount > 0 {
			writeCount -= len((<-messages).Writes)
		}
		require.Zero(t, writeCount)
	}
}

func TestStoppedForwarderAnswersEveryWrite(t *testing.T) {
	cluster := newTestCluster(t)
	ctx, stop := context.WithCancel(t.Context())
	messages, forwarder := cluster.startWriter(), cluster.startForwarder(ctx)
	go func() {
		<-messages
		stop()
	}()
	require.Equal(t, Result{Outcome: Unknown, Err: errStopped}, forwarder.Write(t.Context(), Request{Transaction: put}))
	require.Equal(t, Result{Outcome: Refused, Err: errStopped}, forwarder.Write(t.Context(), Request{Transaction: put}))
}

func TestBusyForwarderGathersSmallBulkWrites(t *testing.T) {
	forwarder := New(Options{Store: newTestCluster(t).store.Reader, Clock: &clock.Manual{}})
	session := forwarder.session
	submitWrites := func(writeCount, writeSize int) (isDue bool) {
		forwarder.mutex.Lock()
		defer forwarder.mutex.Unlock()
		for range writeCount {
			pending := newPendingRequest(Request{Transaction: put}, func(Result) {})
			pending.size = writeSize
			session.submitPending(pending, 0)
		}
		return forwarder.scheduleSend(bulkClass)
	}
	const writeSize = 1 << 10
	require.False(t, submitWrites(initialWindowSize/writeSize+1, writeSize))
	<-forwarder.sendable[bulkClass] // The timeout sends an incomplete message.

	require.False(t, submitWrites(maxMessageSize/writeSize-2, writeSize))
	require.True(t, submitWrites(1, writeSize))
}

// recordingDialer reports the address of each connection that it opens.
type recordingDialer chan string

func (d recordingDialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	d <- address
	return (&net.Dialer{}).DialContext(ctx, network, address)
}

func TestEmptyReplicaConnectsToTheWriterBeforeItHasAnIndex(t *testing.T) {
	empty, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}})
	require.NoError(t, err)
	cluster, dialed := newTestCluster(t), make(recordingDialer, 100)
	messages := cluster.startWriter()
	forwarder := New(Options{
		Store: empty.Reader, Network: transport.Network{Dialer: dialed}, Clock: &clock.Manual{}, Logger: slog.Default(),
	})
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { forwarder.Run(t.Context()) })
	running.Go(func() { _, _ = forwarder.PassBarrier(t.Context()) })
	forwarder.ExpectWriter(&peerpb.Peer{Address: cluster.writerAddress})
	require.Equal(t, cluster.writerAddress, <-dialed)

	batches, err := cluster.store.ReadBatches(0, readSize)
	require.NoError(t, err)
	for _, saved := range batches {
		require.NoError(t, empty.Apply(saved))
	}
	<-messages
	require.NotContains(t, drainChannel(dialed), cluster.writerAddress, "the barrier did not use the open connection")
}

func drainChannel(addresses chan string) (drained []string) {
	for len(addresses) > 0 {
		drained = append(drained, <-addresses)
	}
	return drained
}

func TestIdleForwarderAppliesAResendAfterAHandover(t *testing.T) {
	cluster, results := newTestCluster(t), make(chan Result, 1)
	messages, forwarder := cluster.startWriter(), cluster.startForwarder(t.Context())
	resend := Request{Transaction: put, ID: "request", FirstAttemptEpoch: cluster.store.GetHead().Epoch}
	cluster.startEpoch(true)
	forwarder.Submit(resend, func(result Result) { results <- result })
	cluster.saveMessage(<-messages)
	require.NoError(t, (<-results).Err)
}
