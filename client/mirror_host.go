package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"time"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// surrenderTimeout bounds the wait for a node to end a stream that the Mirror has closed.
	surrenderTimeout = time.Second
	// mirrorBufferSize replaces gRPC's socket buffers. Requests are small, and TLS has a read buffer of its own.
	mirrorBufferSize = 4 << 10
	// maxSubscribeResponseSize exceeds a response with the largest record.
	maxSubscribeResponseSize = 8 << 20
)

// mirrorHost implements mirror.Host with one connection for each stream. The caller of each method holds Mirror.mutex.
type mirrorHost struct {
	mirror    *Mirror
	tlsConfig *tls.Config
	calls     map[mirror.StreamID]*subscribeCall
	receivers sync.WaitGroup
}

type subscribeCall struct {
	cancel context.CancelFunc
	// stream is nil until the first response. Then only the holder of Mirror.mutex sends on it.
	stream api.Tidemark_SubscribeClient
}

func (h *mirrorHost) PublishState(state *mirror.State) {
	h.mirror.state.Store(state)
	h.mirror.changed.Broadcast()
}

func (h *mirrorHost) OpenStream(id mirror.StreamID, address string, request *api.SubscribeRequest) {
	ctx, cancel := context.WithCancel(context.Background())
	call := &subscribeCall{cancel: cancel}
	h.calls[id] = call
	h.receivers.Go(func() {
		defer cancel()
		err := h.followStream(ctx, address, request, func(stream api.Tidemark_SubscribeClient, response *api.SubscribeResponse) {
			h.mirror.runStep(func(now time.Duration) {
				call.stream = stream
				h.mirror.machine.ReceiveResponse(id, response, now)
			})
		})
		h.mirror.runStep(func(now time.Duration) { h.mirror.machine.EndStream(id, convertStatus(err), now) })
	})
}

// followStream passes each response to handle, and returns why the stream has ended.
func (h *mirrorHost) followStream(ctx context.Context, address string, request *api.SubscribeRequest, handle func(api.Tidemark_SubscribeClient, *api.SubscribeResponse)) error {
	channel, err := rpc.NewClient(address, dialer.DialContext, maxSubscribeResponseSize,
		grpc.WithTransportCredentials(rpc.NewCredentials(h.tlsConfig)), grpc.WithWriteBufferSize(mirrorBufferSize), grpc.WithReadBufferSize(mirrorBufferSize))
	if err != nil {
		return err
	}
	defer channel.Close()
	stream, err := api.NewTidemarkClient(channel).Subscribe(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(request) // Recv returns the cause of a failure.
	for {
		response, err := stream.Recv()
		if errors.Is(err, io.EOF) {
			return errors.New("the node ended the stream")
		} else if err != nil {
			return err
		}
		handle(stream, response)
	}
}

// SendRequest does not block: the requests within the machine's silence timeout are far smaller than gRPC's buffer.
func (h *mirrorHost) SendRequest(id mirror.StreamID, request *api.SubscribeRequest) {
	_ = h.calls[id].stream.Send(request) // Recv returns the cause of a failure.
}

func (h *mirrorHost) CloseStream(id mirror.StreamID) {
	call := h.calls[id]
	delete(h.calls, id)
	if call.stream == nil {
		call.cancel()
		return
	}
	_ = call.stream.CloseSend() // It always returns nil.
	time.AfterFunc(surrenderTimeout, call.cancel)
}
