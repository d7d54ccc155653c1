package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
)

// finalPageKeys is the most keys that one api.GetBatch may hold.
const finalPageKeys = 4096

const unprovenReason = "the node did not prove that it holds every saved write"

var errTrimmed = errors.New("the node no longer retains the backup's cursor: use a complete node nearby, or raise its retention")

// IsTrimmed reports whether err means that a backup outlasted the node's retained history.
func IsTrimmed(err error) bool {
	return errors.Is(err, errTrimmed) || status.Code(err) == codes.OutOfRange
}

// IsUnavailable reports whether err means that a node did not answer, or could not prove its answer.
func IsUnavailable(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

// Summary describes a backup.
type Summary struct {
	// Header is the state that the backup holds.
	Header      *api.Header
	RecordCount int
	// HasRequestIDs is false if the cluster's format version is too old for them, or no voter supplied them.
	HasRequestIDs bool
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
	// Timeout bounds the reading of each page.
	Timeout time.Duration
	// Progress receives the number of records in the base section so far.
	Progress func(recordCount int)
	// Spool, if set, makes Write follow the changes, so that it needs little retained history.
	Spool Spool
	// StreamSpoolDirectory is set instead of Spool if the output cannot be rewound. Write then keeps
	// encrypted temporary files there, and follows the changes only after its cursor was trimmed.
	StreamSpoolDirectory string
}

// Write writes a backup to output. Its cursor is the node's near the end of the copy.
func (s Source) Write(ctx context.Context, output io.Writer) (Summary, error) {
	initialState, err := s.getClusterState(ctx, s.newInitialOptions())
	if err != nil {
		return Summary{}, err
	}
	version := getFormatVersion(initialState)
	frames, copyRecords := newFrameWriter(output, version), s.copyInTwoPasses
	if s.Spool != nil {
		copyRecords = s.copyWithWatch
	} else if s.StreamSpoolDirectory != "" {
		copyRecords = s.copyToStream
	}
	summary, state, err := copyRecords(ctx, frames, version)
	if err != nil || state == nil {
		return summary, err
	}
	if state.Header.GetStaleReason() == unprovenReason {
		s.OmitsProof = true
		markUnproven(summary.Header)
	}
	if err := frames.writeFrame(state); err != nil || version < batch.FormatVersion3 {
		return summary, err
	}
	summary.HasRequestIDs, err = s.writeRequestIDs(ctx, frames, summary.Header)
	return summary, err
}

func markUnproven(header *api.Header) { header.Stale, header.StaleReason = true, unprovenReason }

// canRetryWithoutProof reports whether a read that failed with err may be repeated with OmitsProof.
func (s Source) canRetryWithoutProof(err error) bool {
	return s.AcceptsLostProof && !s.OmitsProof && IsUnavailable(err)
}

func (s Source) copyInTwoPasses(ctx context.Context, frames *frameWriter, version uint32) (Summary, *api.GetClusterStateResponse, error) {
	baseCursor, options, err := s.writeBaseSection(ctx, s.newInitialOptions(), func(page *api.ListResponse) error { return frames.writeFrame(page) })
	if err != nil {
		return Summary{}, nil, err
	}
	return s.runSecondPass(ctx, frames, version, baseCursor, options)
}

// runSecondPass chooses the backup's cursor, and writes the final section.
func (s Source) runSecondPass(ctx context.Context, frames *frameWriter, version uint32, baseCursor uint64, options *api.ReadOptions) (Summary, *api.GetClusterStateResponse, error) {
	state, err := s.readFinalState(ctx, options, version)
	if err != nil {
		return Summary{}, nil, err
	}
	summary, err := s.writeFinalSection(ctx, frames, baseCursor, options)
	return summary, state, err
}

// readFinalState sets options.AtCursor to the cursor of the state that it returns.
func (s Source) readFinalState(ctx context.Context, options *api.ReadOptions, version uint32) (*api.GetClusterStateResponse, error) {
	// A change of the cluster state has no cursor, so MinCursor does not keep this read from a node that lacks one.
	stateOptions := s.newReadOptions(options.ClusterId, !s.OmitsProof)
	stateOptions.MinCursor = options.MinCursor
	state, err := s.getClusterState(ctx, stateOptions)
	if s.canRetryWithoutProof(err) {
		stateOptions.Linearizable = false
		if state, err = s.getClusterState(ctx, stateOptions); state != nil {
			markUnproven(state.Header)
		}
	}
	if err != nil {
		return nil, err
	}
	if getFormatVersion(state) != version {
		return nil, errors.New("the cluster was upgraded during the backup; run it again")
	}
	options.AtCursor = state.GetHeader().GetCursor()
	return state, nil
}

func getFormatVersion(state *api.GetClusterStateResponse) uint32 {
	if state == nil {
		return batch.FormatVersion1
	}
	return cmp.Or(state.FormatVersion, batch.FormatVersion2)
}

func (s Source) newReadOptions(clusterID string, isLinearizable bool) *api.ReadOptions {
	return &api.ReadOptions{ClusterId: clusterID, Linearizable: isLinearizable, IgnoreStalenessBound: s.IgnoresStalenessBound}
}

func (s Source) newInitialOptions() *api.ReadOptions {
	return s.newReadOptions(s.ClusterID, !s.OmitsProof)
}

// getClusterState returns nil if the cluster has format version 1.
func (s Source) getClusterState(ctx context.Context, options *api.ReadOptions) (*api.GetClusterStateResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	state, err := s.Node.GetClusterState(ctx, &api.GetClusterStateRequest{Options: options})
	if status.Code(err) == codes.Unimplemented {
		return nil, nil
	}
	return state, err
}

func (s Source) listPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	page, err := s.Node.List(ctx, request)
	if err == nil && s.OmitsProof && !page.Header.Stale {
		markUnproven(page.Header)
	}
	return page, err
}

// writeBaseSection returns the cursor of the first page, and the options for the next read. Each read requires
// the cursor of the previous one, because a load balancer can send it to a node that lags.
func (s Source) writeBaseSection(ctx context.Context, firstOptions *api.ReadOptions, writePage func(*api.ListResponse) error) (baseCursor uint64, _ *api.ReadOptions, _ error) {
	request := &api.ListRequest{Options: firstOptions}
	for recordCount := 0; ; {
		page, err := s.listPage(ctx, request)
		if err != nil {
			return 0, nil, err
		}
		baseCursor = cmp.Or(baseCursor, page.Header.Cursor)
		request.Options = s.newReadOptions(page.Header.ClusterId, false)
		request.Options.MinCursor = page.Header.Cursor
		recordCount += len(page.Records)
		s.Progress(recordCount)
		if err := writePage(page); err != nil || len(page.NextKey) == 0 {
			return baseCursor, request.Options, err
		}
		request.StartKey = page.NextKey
	}
}

func (s Source) writeFinalSection(ctx context.Context, frames *frameWriter, baseCursor uint64, options *api.ReadOptions) (summary Summary, err error) {
	request := &api.ListRequest{KeysOnly: true, Limit: finalPageKeys, Options: options}
	writePage := func(page *api.ListResponse) error {
		summary.RecordCount += len(page.Records)
		return frames.writeFrame(page)
	}
	for {
		page, err := s.listPage(ctx, request)
		if err != nil {
			return summary, err
		}
		options.AtCursor = page.Header.Cursor
		summary.Header = page.Header
		if err := s.writeFinalPage(ctx, writePage, page, baseCursor, options); err != nil || len(page.NextKey) == 0 {
			return summary, err
		}
		request.StartKey = page.NextKey
	}
}

// writeFinalPage adds the values that are newer than baseCursor to a page of
// keys. It splits the page as the node splits those values, which bounds a frame.
func (s Source) writeFinalPage(ctx context.Context, writePage func(*api.ListResponse) error, page *api.ListResponse, baseCursor uint64, options *api.ReadOptions) error {
	request := &api.GetBatch{Options: options}
	var newIndexes []int
	for i, record := range page.Records {
		if record.Version > baseCursor {
			newIndexes = append(newIndexes, i)
			request.Keys = append(request.Keys, record.Key...)
			request.KeySizes = append(request.KeySizes, uint32(len(record.Key)))
		}
	}
	if len(newIndexes) == 0 {
		return writePage(page)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := callWithTimeout(s.Timeout, cancel, func() (api.Tidemark_StreamGetsClient, error) {
		stream, err := s.Node.StreamGets(ctx)
		if err == nil {
			_ = stream.Send(request) // Recv reports the cause of a failure.
		}
		return stream, err
	})
	if err != nil {
		return err
	}
	for start := 0; ; {
		result, err := callWithTimeout(s.Timeout, cancel, stream.Recv)
		if err != nil {
			return err
		}
		if result.Failed {
			return fmt.Errorf("read at cursor %d: %w", options.AtCursor, errTrimmed)
		}
		for i, size := range result.ValueSizes {
			page.Records[newIndexes[i]].Value, result.Values = result.Values[:size], result.Values[size:]
			page.Records[newIndexes[i]].Version = result.Versions[i]
		}
		if newIndexes = newIndexes[len(result.ValueSizes):]; len(newIndexes) == 0 {
			page.Records = dropExpired(page.Records[start:])
			return writePage(page)
		}
		end := newIndexes[0]
		if err := writePage(&api.ListResponse{Header: page.Header, Records: dropExpired(page.Records[start:end]), NextKey: page.Records[end].Key}); err != nil {
			return err
		}
		clear(page.Records[start:end])
		start = end
	}
}

// callWithTimeout bounds one step of the stream that cancel ends. The time between steps, which the output can take, does not count.
func callWithTimeout[Result any](timeout time.Duration, cancel context.CancelFunc, call func() (Result, error)) (Result, error) {
	timer := time.AfterFunc(timeout, cancel)
	result, err := call()
	if !timer.Stop() {
		err = status.Errorf(codes.DeadlineExceeded, "the node sent no values for %v", timeout)
	}
	return result, err
}

// dropExpired removes the records whose TTL passed between the list of their keys and the read of their values.
func dropExpired(records []*api.Record) []*api.Record {
	return slices.DeleteFunc(records, func(record *api.Record) bool { return record.Version == 0 })
}
