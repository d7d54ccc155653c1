package forward

import (
	"crypto/rand"
	"net"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// baselessWriter reports whether each message has a delta, and ends the stream if so.
type baselessWriter struct {
	peerpb.UnimplementedForwardingServer
	hasDelta chan bool
}

func (w baselessWriter) Forward(stream peerpb.Forwarding_ForwardServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		hasDelta := slices.ContainsFunc(message.Writes[0].EncodedValues, func(value *peerpb.EncodedValue) bool { return value.BaseVersion != 0 })
		if w.hasDelta <- hasDelta; hasDelta {
			return status.Error(codes.Unavailable, batch.ErrBaseMissing.Error())
		}
	}
}

type fullRights struct{}

func (fullRights) CanRead(kv.Range) bool { return true }

// K1002.
func TestNodeSuspendsItsDeltasAfterTheWriterLackedABase(t *testing.T) {
	cluster, writer := newTestCluster(t), baselessWriter{hasDelta: make(chan bool, 100)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer(nil)
	peerpb.RegisterForwardingServer(server, writer)
	go func() { assert.NoError(t, server.Serve(listener)) }()
	t.Cleanup(server.Stop)
	cluster.writerAddress = listener.Addr().String()
	cluster.startEpoch(false)

	value := make([]byte, 15<<10)
	_, _ = rand.Read(value) // It never fails.
	request := Request{Transaction: txn.New(txn.NewPut([]byte("key"), value)), Rights: fullRights{}}
	_, message := cluster.startSession(1, request)
	cluster.saveMessage(message)

	forwarder := cluster.startForwarder(t.Context())
	forwarder.Submit(request, func(Result) {})
	require.True(t, <-writer.hasDelta)
	require.False(t, <-writer.hasDelta, "the resend")
	forwarder.Submit(request, func(Result) {})
	require.False(t, <-writer.hasDelta)

	forwarder.updateSession(func(session *Session) { session.CancelAll(ErrUnavailable) })
	forwarder.options.Clock.(*clock.Manual).Advance(deltaSuspension)
	forwarder.Submit(request, func(Result) {})
	require.True(t, <-writer.hasDelta)
}
