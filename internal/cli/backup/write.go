package backup

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/dosmark/tidemark/api"
)

// finalPageKeys is the most keys that one api.GetBatch may hold.
const finalPageKeys = 4096

// Summary describes a backup.
type Summary struct {
	// Header is the state that the backup holds.
	Header      *api.Header
	RecordCount int
}

// Source is the node that a backup is read from.
type Source struct {
	Node api.TidemarkClient
	// ClusterID, if set, must be the node's.
	ClusterID string
	// AllowsStale omits the proof that the node holds every write that was saved before the backup began.
	AllowsStale bool
	// Timeout bounds the reading of each page.
	Timeout time.Duration
	// Progress receives the number of records in the base section so far.
	Progress func(recordCount int)
}

// Write writes a backup to output. Its cursor is the node's near the end of the copy.
func (s Source) Write(ctx context.Context, output io.Writer) (Summary, error) {
	if _, err := io.WriteString(output, fileHeader); err != nil {
		return Summary{}, err
	}
	frames := &frameWriter{output: output}
	base, err := s.writeBaseSection(ctx, frames)
	if err != nil {
		return Summary{}, err
	}
	return s.writeFinalSection(ctx, frames, base)
}

func (s Source) listPage(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	return s.Node.List(ctx, request)
}

// writeBaseSection returns the header of the first page.
func (s Source) writeBaseSection(ctx context.Context, frames *frameWriter) (base *api.Header, err error) {
	request := &api.ListRequest{Options: &api.ReadOptions{ClusterId: s.ClusterID, Linearizable: !s.AllowsStale}}
	for recordCount := 0; ; {
		page, err := s.listPage(ctx, request)
		if err != nil {
			return nil, err
		}
		if base == nil {
			base = page.Header
			request.Options = &api.ReadOptions{ClusterId: base.ClusterId, MinCursor: base.Cursor}
		}
		recordCount += len(page.Records)
		s.Progress(recordCount)
		if err := frames.writePage(page); err != nil || len(page.NextKey) == 0 {
			return base, err
		}
		request.StartKey = page.NextKey
	}
}

func (s Source) writeFinalSection(ctx context.Context, frames *frameWriter, base *api.Header) (summary Summary, err error) {
	options := &api.ReadOptions{ClusterId: base.ClusterId, MinCursor: base.Cursor}
	request := &api.ListRequest{KeysOnly: true, Limit: finalPageKeys, Options: options}
	for {
		page, err := s.listPage(ctx, request)
		if err != nil {
			return summary, err
		}
		options.AtCursor = page.Header.Cursor
		summary = Summary{Header: page.Header, RecordCount: summary.RecordCount + len(page.Records)}
		if err := s.writeFinalPage(ctx, frames, page, base.Cursor, options); err != nil || len(page.NextKey) == 0 {
			return summary, err
		}
		request.StartKey = page.NextKey
	}
}

// writeFinalPage adds the values that are newer than baseCursor to a page of
// keys. It splits the page as the node splits those values, which bounds a frame.
func (s Source) writeFinalPage(ctx context.Context, frames *frameWriter, page *api.ListResponse, baseCursor uint64, options *api.ReadOptions) error {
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
		return frames.writePage(page)
	}
	ctx, cancel := context.WithTimeout(ctx, s.Timeout)
	defer cancel()
	stream, err := s.Node.StreamGets(ctx)
	if err != nil {
		return err
	}
	_ = stream.Send(request) // Recv reports the cause of a failure.
	for start := 0; ; {
		result, err := stream.Recv()
		if err != nil {
			return err
		}
		if result.Failed {
			return fmt.Errorf("the node can no longer read at cursor %d: use a complete node nearby, or raise its retention", options.AtCursor)
		}
		for i, size := range result.ValueSizes {
			page.Records[newIndexes[i]].Value, result.Values = result.Values[:size], result.Values[size:]
		}
		if newIndexes = newIndexes[len(result.ValueSizes):]; len(newIndexes) == 0 {
			page.Records = page.Records[start:]
			return frames.writePage(page)
		}
		end := newIndexes[0]
		if err := frames.writePage(&api.ListResponse{Header: page.Header, Records: page.Records[start:end], NextKey: page.Records[end].Key}); err != nil {
			return err
		}
		clear(page.Records[start:end])
		start = end
	}
}
