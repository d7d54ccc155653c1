package voter

import (
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// BaseTimeout bounds the wait for a base while the store stands still. The base is saved, but
	// another node may learn that first. The timeout is below the writer's for a retransmission.
	BaseTimeout = 400 * time.Millisecond
	// maxBaseWait replaces it while the store advances. Whole values would only slow a voter that is behind.
	maxBaseWait = 5 * BaseTimeout
)

// errBaseMissing ends a stream, so that its sender repeats the rest with whole values.
var errBaseMissing = status.Error(codes.Unavailable, batch.ErrBaseMissing.Error())

// readBase implements batch.BaseReader. It must not run under the voter's lock, which an apply needs.
func (v *Voter) readBase(base *compression.Base, key []byte, version uint64) error {
	var timeout <-chan time.Time
	var startTime time.Time
	var headCursor uint64
	for {
		changed := v.options.Store.GetChangeChannel()
		err := v.options.Store.ReadBase(base, key, version)
		if !errors.Is(err, store.ErrFutureCursor) {
			return err
		}
		if timeout == nil {
			startTime = time.Now()
		}
		if cursor := v.options.Store.GetHead().Cursor; timeout == nil || cursor > headCursor {
			headCursor, timeout = cursor, time.After(min(BaseTimeout, maxBaseWait-time.Since(startTime)))
		}
		select {
		case <-changed:
		case <-timeout:
			return err
		}
	}
}

// submitAppend passes message to the core after the earlier ones in pipeline. Only then does it wait for a base, which may lie in those.
func (v *Voter) submitAppend(pipeline *syncutil.Pipeline, message *peerpb.VoterAppend) error {
	unpacker := batch.NewUnpackerForRelay(message.Batch)
	task := v.options.Store.NewUnpackTask(unpacker)
	task.Commit = func() error { return v.receiveMessage(decodeAppend(message, unpacker, v.readBase)) }
	return pipeline.Submit(task)
}

// convertDecodeError returns the status that ends a stream whose message could not be decoded.
func (v *Voter) convertDecodeError(err error) error {
	if !errors.Is(err, batch.ErrBaseMissing) {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	v.options.Logger.Info("asking a node for whole values", "error", err)
	return errBaseMissing
}

// DeltaSender selects the form of the batches for one follower. It is for one goroutine.
type DeltaSender struct {
	backoff   batch.DeltaBackoff
	sentIndex uint64
}

// PackBatch sends no delta during an election, in which the recipient may be unable to learn that the base is saved.
func (s *DeltaSender) PackBatch(message *consensus.Append) []byte {
	index := message.Batch.GetIndex()
	s.sentIndex = max(s.sentIndex, index)
	if message.Epoch == consensus.NoWriterEpoch || !s.backoff.AllowsDeltas(index) {
		return message.Batch.PackWhole()
	}
	return message.Batch.Pack()
}

// RecordMissingBase makes the retransmission of any batch that was sent so far whole.
func (s *DeltaSender) RecordMissingBase() { s.backoff.RecordMissingBase(s.sentIndex) }

// canRead reports whether the saved grants let client read key. Every client may without TLS.
func (v *Voter) canRead(client identity.Client, key []byte) bool {
	if v.options.Permissions == nil {
		return true
	}
	rights := v.options.Permissions.GetPolicy().GetRights(client)
	return rights.CheckRead(kv.Range{Key: key}) == nil
}
