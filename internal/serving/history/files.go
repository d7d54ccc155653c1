package history

import (
	"context"
	"fmt"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// listTimeout is the delay that a paused voter adds to each round of copies.
	listTimeout = 5 * time.Second
	// chunkTimeout allows a path of 1 Mbit/s. It doubles with each timeout, up to maxChunkTimeoutShift times, so that a narrower path works too.
	chunkTimeout         = 20 * time.Second
	maxChunkTimeoutShift = 4
)

// ListFiles implements peerpb.HistoryFilesServer.
func (s *Server) ListFiles(ctx context.Context, request *peerpb.ListHistoryFilesRequest) (*peerpb.HistoryListing, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	spans := make([]archive.Span, len(request.Spans))
	for i, span := range request.Spans {
		spans[i] = decodeSpan(span)
	}
	listing, err := s.archive.ListFiles(ctx, spans)
	encoded := &peerpb.HistoryListing{
		PurgeCursor: listing.PurgeCursor, StartCursor: listing.StartCursor, Pending: encodeSpan(listing.Pending), Backlog: listing.Backlog, IsArchiving: listing.IsArchiving,
		IsComplete: listing.IsComplete, Required: peerpb.EncodeHistoryExtent(listing.Required),
	}
	for _, file := range listing.Files {
		encoded.Files = append(encoded.Files, &peerpb.ListedHistoryFile{Footer: file.Footer, IsDamaged: file.IsDamaged})
	}
	return encoded, encodeError(err)
}

// ReadFile implements peerpb.HistoryFilesServer.
func (s *Server) ReadFile(ctx context.Context, request *peerpb.HistoryFileRequest) (*peerpb.HistoryFileChunk, error) {
	data, err := s.archive.ReadFile(ctx, request.Footer, request.Offset)
	return &peerpb.HistoryFileChunk{Data: data}, encodeError(err)
}

// ReportDamage implements peerpb.HistoryFilesServer.
func (s *Server) ReportDamage(ctx context.Context, request *peerpb.HistoryFileRequest) (*peerpb.ReportDamageResponse, error) {
	return &peerpb.ReportDamageResponse{}, encodeError(s.archive.ReportDamage(ctx, request.Footer))
}

func encodeSpan(span archive.Span) *peerpb.CursorSpan {
	return &peerpb.CursorSpan{AfterCursor: span.AfterCursor, LastCursor: span.LastCursor}
}

func decodeSpan(span *peerpb.CursorSpan) archive.Span {
	return archive.Span{AfterCursor: span.GetAfterCursor(), LastCursor: span.GetLastCursor()}
}

// ListSources returns the other voters' archives, from the nearest.
func (f *Fetcher) ListSources() (sources []archive.Source) {
	for _, voter := range f.listVoters(f.saved.GetHead().Membership) {
		if voter.Address != f.address {
			sources = append(sources, remoteArchive{f, voter})
		}
	}
	return sources
}

// FetchCoverage calls archive.FetchCoverage for the voter with name. It returns nil if there is none.
func (f *Fetcher) FetchCoverage(ctx context.Context, name string) *coverage.Summary {
	for _, voter := range f.listVoters(f.saved.GetHead().Membership) {
		if voter.Name == name {
			return archive.FetchCoverage(ctx, remoteArchive{f, voter})
		}
	}
	return nil
}

// remoteArchive implements archive.Source.
type remoteArchive struct {
	fetcher *Fetcher
	voter   *peerpb.Peer
}

func (r remoteArchive) ListFiles(ctx context.Context, spans []archive.Span) (archive.Listing, error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	request := &peerpb.ListHistoryFilesRequest{ClusterId: r.fetcher.saved.GetHead().ClusterID[:]}
	for _, span := range spans {
		request.Spans = append(request.Spans, encodeSpan(span))
	}
	var encoded *peerpb.HistoryListing
	err := r.fetcher.pool.UseConnection(r.voter.Address, func(connection *grpc.ClientConn) (err error) {
		encoded, err = peerpb.NewHistoryFilesClient(connection).ListFiles(ctx, request)
		return err
	})
	if err != nil {
		return archive.Listing{}, err
	}
	listing := archive.Listing{
		PurgeCursor: encoded.PurgeCursor, StartCursor: encoded.StartCursor, Pending: decodeSpan(encoded.Pending), Backlog: encoded.Backlog, IsArchiving: encoded.IsArchiving,
		IsComplete: encoded.IsComplete, Required: peerpb.DecodeHistoryExtent(encoded.Required),
	}
	for _, file := range encoded.Files {
		listing.Files = append(listing.Files, archive.ListedFile{Footer: file.Footer, IsDamaged: file.IsDamaged})
	}
	return listing, nil
}

func (r remoteArchive) ReadFile(ctx context.Context, footer []byte, offset uint64) ([]byte, error) {
	shift, startTime := r.fetcher.chunkTimeoutShift.Load(), time.Now()
	ctx, cancel := context.WithTimeout(ctx, chunkTimeout<<shift)
	defer cancel()
	var chunk *peerpb.HistoryFileChunk
	err := r.fetcher.pool.UseTarget(newBulkTarget(r.voter), func(connection *grpc.ClientConn) (err error) {
		chunk, err = peerpb.NewHistoryFilesClient(connection).ReadFile(ctx, &peerpb.HistoryFileRequest{Footer: footer, Offset: offset})
		return err
	})
	switch code := status.Code(err); {
	case code == codes.NotFound:
		err = fmt.Errorf("%w: %w", archive.ErrNotArchived, err)
	case code == codes.DeadlineExceeded:
		r.fetcher.chunkTimeoutShift.Store(min(shift+1, maxChunkTimeoutShift))
	case err == nil && len(chunk.Data) == archive.ChunkSize && time.Since(startTime) < chunkTimeout/4:
		r.fetcher.chunkTimeoutShift.Store(0)
	}
	return chunk.GetData(), err
}

func (r remoteArchive) ReportDamage(ctx context.Context, footer []byte) error {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	return r.fetcher.pool.UseConnection(r.voter.Address, func(connection *grpc.ClientConn) error {
		_, err := peerpb.NewHistoryFilesClient(connection).ReportDamage(ctx, &peerpb.HistoryFileRequest{Footer: footer})
		return err
	})
}
