package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/mirror"
)

// surrenderTimeout bounds the wait for a node to end a stream that the Mirror has closed.
const surrenderTimeout = time.Second

const minProgressInterval = 500 * time.Millisecond

// mirrorHost implements mirror.Host with one connection for each stream. The caller of each method holds Mirror.mutex.
type mirrorHost struct {
	mirror    *Mirror
	tlsConfig *tls.Config
	calls     map[mirror.StreamID]*subscribeCall
	receivers sync.WaitGroup
	endpoints []string
	// dialedEndpoints holds those to which a stream has been opened.
	dialedEndpoints map[string]bool
}

type subscribeCall struct {
	cancel context.CancelFunc
	// stream is nil until the first response. Then only the holder of Mirror.mutex sends on it.
	stream subscribeStream
}

func (h *mirrorHost) PublishState(state *mirror.State) {
	h.mirror.state.Store(state)
	h.mirror.changed.Broadcast()
}

func (h *mirrorHost) OpenStream(id mirror.StreamID, address string, request *api.SubscribeRequest) {
	if h.dialedEndpoints[address] {
		dialer.ReportFailure(address) // The previous stream has not sufficed, so this one tries the name's next IP address.
	} else if slices.Contains(h.endpoints, address) {
		h.dialedEndpoints[address] = true
	}
	ctx, cancel := context.WithCancel(context.Background())
	call := &subscribeCall{cancel: cancel}
	h.calls[id] = call
	h.receivers.Go(func() {
		defer cancel()
		err := h.followStream(ctx, address, request, h.newReadObserver(id), func(stream subscribeStream, response *api.SubscribeResponse) {
			h.mirror.runStep(func(now time.Duration) {
				call.stream = stream
				h.mirror.machine.ReceiveResponse(id, response, now)
			})
		})
		h.mirror.runStep(func(now time.Duration) { h.mirror.machine.EndStream(id, convertStatus(err), now) })
	})
}

// newReadObserver reports each progressSize of a stream's data, but at most once in minProgressInterval.
func (h *mirrorHost) newReadObserver(id mirror.StreamID) func(size int) {
	var mutex sync.Mutex
	var unreportedSize int
	var reportTime time.Time
	return func(size int) {
		mutex.Lock()
		defer mutex.Unlock()
		if unreportedSize += size; unreportedSize >= progressSize && time.Since(reportTime) >= minProgressInterval {
			unreportedSize, reportTime = 0, time.Now()
			h.mirror.runStep(func(now time.Duration) { h.mirror.machine.ObserveProgress(id, now) })
		}
	}
}

// followStream passes each response to handle, and returns why the stream has ended.
func (h *mirrorHost) followStream(ctx context.Context, address string, request *api.SubscribeRequest, onRead func(size int), handle func(subscribeStream, *api.SubscribeResponse)) error {
	stream, closeStream, err := openSubscribeStream(ctx, address, h.tlsConfig, onRead)
	if err != nil {
		return err
	}
	defer closeStream()
	_ = stream.SendMsg(request) // RecvMsg returns the cause of a failure.
	for {
		response := new(api.SubscribeResponse)
		err := stream.RecvMsg(response)
		if errors.Is(err, io.EOF) {
			return errors.New("the node ended the stream")
		} else if err != nil {
			return err
		}
		handle(stream, response)
	}
}

// SendRequest does not block: the requests within the machine's silence timeout are far smaller than the buffer of gRPC or of a socket.
func (h *mirrorHost) SendRequest(id mirror.StreamID, request *api.SubscribeRequest) {
	_ = h.calls[id].stream.SendMsg(request) // RecvMsg returns the cause of a failure.
}

func (h *mirrorHost) CloseStream(id mirror.StreamID) {
	call := h.calls[id]
	delete(h.calls, id)
	if call.stream == nil {
		call.cancel()
		return
	}
	_ = call.stream.CloseSend() // The stream ends after surrenderTimeout in any case.
	time.AfterFunc(surrenderTimeout, call.cancel)
}
