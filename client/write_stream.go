package client

import (
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
)

const (
	// nginxStreamSize is below the default of client_max_body_size, which nginx applies to a whole stream.
	nginxStreamSize = 1000 << 10
	// maxWriteStreamCount such streams buffer as much on a node as the window of one unlimited stream.
	maxWriteStreamCount = 16
)

// getMaxStreamSize returns the bytes that a client may send on one stream like this one, which has received a message.
func getMaxStreamSize(stream api.Tidemark_StreamWritesClient) int {
	header, _ := stream.Header()
	if slices.ContainsFunc(header.Get("server"), func(name string) bool { return strings.HasPrefix(name, "nginx") }) {
		return nginxStreamSize
	}
	return math.MaxInt
}

// carryWrites sends the queued writes and receives their results, until the session ends.
func (s *session) carryWrites(queue *writeQueue) {
	c := s.writeConnection
	var callbackMutex sync.Mutex
	var receivers errgroup.Group
	receivers.SetLimit(maxWriteStreamCount)
	defer func() { _ = receivers.Wait() }()
	startReceiving := func(stream api.Tidemark_StreamWritesClient, firstSequence uint64) {
		receivers.Go(func() error {
			err := s.receiveMessages(c, stream, silenceTimeout, func(message *api.WriteResultBatch) error {
				callbackMutex.Lock()
				defer callbackMutex.Unlock()
				return queue.handleResults(s, message, firstSequence)
			})
			if err != nil {
				s.endSession(err)
			}
			return nil
		})
	}
	stream, sentSize, maxSize := c.stream, 0, getMaxStreamSize(c.stream)
	startReceiving(stream, 0)
	if s.firstSearch != nil {
		<-s.firstSearch.Done()
	}
	var clusterID string
	if maxSize != math.MaxInt { // A further stream can reach another cluster, and gets writes before its first header.
		clusterID = s.clusterID
	}
	for sequence := uint64(0); s.ctx.Err() == nil; {
		batch, size := queue.takeBatch(c.epoch.Load(), clusterID, c.caller)
		if len(batch.Writes) == 0 {
			select {
			case <-queue.hasUnsent:
			case <-s.ctx.Done():
			}
			continue
		}
		if sentSize > 0 && size > maxSize-sentSize {
			if stream != c.stream { // The first stream stays open, as the probe of the connection.
				_ = stream.CloseSend()
			}
			var err error
			if stream, err = c.stub.StreamWrites(s.ctx); err != nil {
				s.endSession(convertStatus(err))
				return
			}
			sentSize = 0
			startReceiving(stream, sequence)
		}
		sentSize, sequence = sentSize+size, sequence+uint64(len(batch.Writes))
		if stream.Send(batch) != nil {
			return // Recv reports the cause.
		}
	}
}
