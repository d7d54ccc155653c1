package native

import (
	"cmp"
	"errors"
	"io"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// writeStream is the state of one StreamWrites call. No goroutine waits for a
// single write: the forwarder calls addResult, and the handler sends what has accumulated.
//
// The handler submits nothing while Send blocks, so the results of a client
// that does not read are bounded by the forwarder's queue.
type writeStream struct {
	service *service.Service
	stream  api.Tidemark_StreamWritesServer
	// caller is empty once it has been sent.
	caller         string
	submittedCount uint64
	answeredCount  uint64
	// declineError is set once a write has found the node not serving.
	declineError error
	resultsReady syncutil.Wakeup

	mutex   sync.Mutex
	results []sequencedResult
}

type sequencedResult struct {
	sequence uint64
	forward.Result
}

// StreamWrites implements api.TidemarkServer.
func (s *Server) StreamWrites(stream api.Tidemark_StreamWritesServer) error {
	if err := s.service.CheckServing(); err != nil {
		return server.ConvertReadError(err)
	}
	writes := &writeStream{service: s.service, stream: stream, caller: s.service.DescribeCaller(stream.Context()), resultsReady: syncutil.NewWakeup()}
	return server.ConvertReadError(writes.serveRequests())
}

// serveRequests returns when the stream fails, or when every submitted write is
// answered after the client has closed its side, the service has stopped or a write was declined.
func (w *writeStream) serveRequests() error {
	defer w.service.StartHeartbeats(w.stream.Context(), w.resultsReady.Notify)()
	requests, stopped := server.StartReceiving(w.stream), w.service.GetStopChannel()
	err := w.sendResults()
	for err == nil && (requests != nil || w.answeredCount < w.submittedCount) {
		select {
		case request := <-requests:
			switch {
			case errors.Is(request.Err, io.EOF):
				requests = nil
			case request.Err != nil:
				err = request.Err
			default:
				w.submitWrites(request.Message.Writes)
				request.Release()
			}
		case <-stopped:
			requests, stopped = nil, nil
		case <-w.resultsReady:
			err = w.sendResults()
		case <-w.stream.Context().Done():
			err = w.stream.Context().Err()
		}
		if w.declineError != nil { // The client resends that write only after the end of the stream.
			requests = nil
		}
	}
	return cmp.Or(err, w.declineError, w.service.CheckServing())
}

func (w *writeStream) submitWrites(requests []*api.TransactRequest) {
	for _, request := range requests {
		sequence := w.submittedCount
		w.submittedCount++
		write, err := convertWrite(request)
		if err != nil {
			w.addResult(sequence, forward.Result{Outcome: forward.Refused, Err: err})
			continue
		}
		w.service.SubmitWrite(w.stream.Context(), write, func(result forward.Result) { w.addResult(sequence, result) })
	}
}

func (w *writeStream) addResult(sequence uint64, result forward.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.results = append(w.results, sequencedResult{sequence, result})
	if len(w.results) == 1 {
		w.resultsReady.Notify()
	}
}

func (w *writeStream) sendResults() error {
	w.mutex.Lock()
	results := w.results
	w.results = nil
	w.mutex.Unlock()

	w.answeredCount += uint64(len(results))
	// A refusal would be final. If the stream ends without a result instead, the client tries another node.
	isDeclined := func(result sequencedResult) bool { return errors.Is(result.Err, service.ErrUnavailable) }
	if index := slices.IndexFunc(results, isDeclined); index >= 0 {
		w.declineError = results[index].Err
	}
	results = slices.DeleteFunc(results, isDeclined)
	header := w.service.GetHeader()
	response := &api.WriteResultBatch{
		Header:    convertHeader(header),
		Epoch:     header.Epoch,
		Caller:    w.caller,
		Sequences: make([]uint64, len(results)),
		Results:   make([]*api.WriteResponse, len(results)),
	}
	w.caller = ""
	for i, result := range results {
		response.Sequences[i], response.Results[i] = result.sequence, convertResult(result.Result)
	}
	return w.stream.Send(response)
}
