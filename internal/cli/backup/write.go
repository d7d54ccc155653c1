package backup

import (
	"bufio"
	"context"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
)

const unprovenReason = "the node did not prove that it holds every request ID"

const outputBufferSize = 64 << 10

// ErrEarlierRelease reports a node without the method Backup. It satisfies IsUnavailable, since another node may be upgraded.
var ErrEarlierRelease = status.Error(codes.Unavailable, "the node runs an earlier release; name an upgraded node, or use the tidemark command of the node's release")

// IsUnavailable reports whether err means that a node did not answer, or could not prove its answer.
func IsUnavailable(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

// Summary describes a backup.
type Summary struct {
	// Header is the state that the backup holds.
	Header      *api.Header
	RecordCount int
	// HasRequestIDs is false if the backup's format version is too old for them, or no voter supplied them.
	HasRequestIDs bool
	// JournalStart is nil unless Source.IsForJournal has asked for it.
	JournalStart *api.JournalStart
}

// Source is the node that a backup is read from.
type Source struct {
	Node api.TidemarkClient
	// CallVoter calls call with the voter at address. It is needed only if Node is a replica.
	CallVoter func(address string, call func(api.TidemarkClient) error) error
	// ClusterID, if set, must be the node's.
	ClusterID string
	// OmitsProof omits the proof that the node holds every write that was saved before the backup began.
	// The summary is then marked stale.
	OmitsProof bool
	// AcceptsLostProof makes a backup whose first read was proved continue without proof if a later one is unavailable.
	// The summary is then marked stale.
	AcceptsLostProof bool
	// IgnoresStalenessBound sets the read option of that name.
	IgnoresStalenessBound bool
	// IsForJournal takes a backup that the batches of StreamJournal can continue.
	IsForJournal bool
	// Timeout bounds the reading of each page.
	Timeout time.Duration
	// Progress receives the number of records in the snapshot so far.
	Progress func(recordCount int)
}

// Write writes a backup to output. Its cursor is the node's near the end of the copy.
func (s Source) Write(ctx context.Context, output io.Writer) (Summary, error) {
	buffered := bufio.NewWriterSize(output, outputBufferSize)
	frames := newFrameWriter(buffered, latestFileVersion)
	summary, err := s.copyStream(ctx, frames)
	if err != nil {
		return summary, err
	}
	s.OmitsProof = s.OmitsProof || s.AcceptsLostProof && summary.Header.Stale
	summary.HasRequestIDs, err = s.writeRequestIDs(ctx, frames, summary.Header)
	if err != nil {
		return summary, err
	}
	return summary, buffered.Flush()
}

// FetchPosition returns the newest batch of a node whose status lacks it. It reads and discards a whole backup, without a proof.
func (s Source) FetchPosition(ctx context.Context) (batch.Position, error) {
	s.OmitsProof, s.IgnoresStalenessBound, s.IsForJournal = true, true, true
	summary, err := s.copyStream(ctx, newFrameWriter(bufio.NewWriter(io.Discard), latestFileVersion))
	if err != nil {
		return batch.Position{}, err
	}
	return batch.ParsePosition(summary.JournalStart.GetPosition())
}

// copyStream needs only one call, so a load balancer cannot spread the backup over several nodes.
func (s Source) copyStream(ctx context.Context, frames *frameWriter) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &api.BackupRequest{Options: s.newReadOptions(s.ClusterID, !s.OmitsProof), ForJournal: s.IsForJournal}
	if s.AcceptsLostProof {
		request.ProofTimeoutMs = uint32(s.Timeout.Milliseconds() / 2)
	}
	stream, err := callWithTimeout(s.Timeout, cancel, func() (api.Tidemark_BackupClient, error) { return s.Node.Backup(ctx, request) })
	if err != nil {
		return Summary{}, err
	}
	for recordCount := 0; ; {
		response, err := callWithTimeout(s.Timeout, cancel, stream.Recv)
		if status.Code(err) == codes.Unimplemented {
			return Summary{}, ErrEarlierRelease
		} else if err != nil {
			return Summary{}, err
		}
		if err := writeResponse(frames, response); err != nil {
			return Summary{}, err
		}
		if response.End != nil {
			return Summary{Header: response.Header, RecordCount: int(response.End.RecordCount), JournalStart: response.End.JournalStart}, nil
		}
		recordCount += len(response.Snapshot)
		s.Progress(recordCount)
	}
}

// writeResponse gives each record of the tail a frame, because a restore reads them in another order.
func writeResponse(frames *frameWriter, response *api.BackupResponse) error {
	err := frames.writeFrame(&api.BackupResponse{Header: response.Header, Snapshot: response.Snapshot, End: response.End})
	for i := 0; i < len(response.Tail) && err == nil; i++ {
		err = frames.writeFrame(&api.BackupResponse{Tail: response.Tail[i : i+1]})
	}
	return err
}

func (s Source) newReadOptions(clusterID string, isLinearizable bool) *api.ReadOptions {
	return &api.ReadOptions{ClusterId: clusterID, Linearizable: isLinearizable, IgnoreStalenessBound: s.IgnoresStalenessBound}
}

// callWithTimeout bounds one step of the stream that cancel ends. The time between steps, which the output can take, does not count.
func callWithTimeout[Result any](timeout time.Duration, cancel context.CancelFunc, call func() (Result, error)) (Result, error) {
	timer := time.AfterFunc(timeout, cancel)
	result, err := call()
	if !timer.Stop() {
		err = status.Errorf(codes.DeadlineExceeded, "the node sent nothing for %v", timeout)
	}
	return result, err
}
