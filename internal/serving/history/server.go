// Package history connects every node's clients to the voters' archives.
package history

import (
	"bytes"
	"context"
	"errors"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Server implements peerpb.HistoryServer on a voter. It reads one page at a time, and
// clients take turns, so all of them together occupy one CPU and one request of the disk (I12).
type Server struct {
	peerpb.UnimplementedHistoryServer
	peerpb.UnimplementedHistoryFilesServer
	saved   *store.Reader
	archive *archive.Archive
	turns   *admission.Pool
}

// NewServer returns the server of the archive that follows saved.
func NewServer(saved *store.Reader, changes *archive.Archive) *Server {
	return &Server{saved: saved, archive: changes, turns: admission.NewPool("reads of the archive", 1)}
}

// Register adds the History and HistoryFiles services to registrar.
func (s *Server) Register(registrar grpc.ServiceRegistrar) {
	peerpb.RegisterHistoryServer(registrar, s)
	peerpb.RegisterHistoryFilesServer(registrar, s)
}

// ReadArchive implements peerpb.HistoryServer.
func (s *Server) ReadArchive(ctx context.Context, request *peerpb.ArchiveQuery) (*peerpb.ArchivePage, error) {
	if err := s.checkCluster(request.ClusterId); err != nil {
		return nil, err
	}
	page, err := s.readPage(ctx, admission.Client(request.Client), decodeQuery(request))
	if err != nil {
		return nil, encodeError(err)
	}
	return encodePage(page), nil
}

func (s *Server) checkCluster(requestedID []byte) error {
	if clusterID := s.saved.GetHead().ClusterID; !bytes.Equal(requestedID, clusterID[:]) {
		return status.Errorf(codes.FailedPrecondition, "the query is for cluster %.32x, but this is cluster %v", requestedID, clusterID)
	}
	return nil
}

func encodeError(err error) error {
	switch {
	case err == nil:
		return nil
	case errors.Is(err, archive.ErrExpired):
		return status.Error(codes.OutOfRange, err.Error())
	case errors.Is(err, archive.ErrGap):
		return status.Error(codes.DataLoss, err.Error())
	case errors.Is(err, archive.ErrNotArchived):
		return status.Error(codes.NotFound, err.Error())
	default:
		return status.Error(codes.Unavailable, err.Error())
	}
}

func (s *Server) readPage(ctx context.Context, client admission.Client, query archive.Query) (archive.Page, error) {
	if err := s.archive.WaitForCursor(ctx, query.GetNextCursor()); err != nil {
		return archive.Page{}, err
	}
	turn, err := s.turns.Acquire(ctx, client, 1)
	if err != nil {
		return archive.Page{}, err
	}
	defer turn.Release()
	return s.archive.ReadPage(query)
}

func encodePosition(position archive.Position) *peerpb.ChangePosition {
	return &peerpb.ChangePosition{Cursor: position.Cursor, Index: position.Index}
}

func decodePosition(position *peerpb.ChangePosition) archive.Position {
	return archive.Position{Cursor: position.GetCursor(), Index: position.GetIndex()}
}

func encodeQuery(query archive.Query) *peerpb.ArchiveQuery {
	var subranges []*peerpb.ArchiveSubrange
	for _, keys := range query.Subranges {
		subranges = append(subranges, &peerpb.ArchiveSubrange{Key: keys.Key, KeyEnd: keys.End})
	}
	return &peerpb.ArchiveQuery{
		Key: query.Keys.Key, KeyEnd: query.Keys.End, Start: encodePosition(query.Start), End: encodePosition(query.End), IsDescending: query.IsDescending,
		Since: archive.EncodeTime(query.Since), Until: archive.EncodeTime(query.Until), Limit: uint32(query.Limit), UndoCursor: query.UndoCursor, Subranges: subranges,
	}
}

func decodeQuery(query *peerpb.ArchiveQuery) archive.Query {
	var subranges []kv.Range
	for _, keys := range query.Subranges {
		subranges = append(subranges, kv.Range{Key: keys.Key, End: keys.KeyEnd})
	}
	return archive.Query{
		Keys: kv.Range{Key: query.Key, End: query.KeyEnd}, Start: decodePosition(query.Start), End: decodePosition(query.End), IsDescending: query.IsDescending,
		Since: archive.DecodeTime(query.Since), Until: archive.DecodeTime(query.Until), Limit: int(query.Limit), UndoCursor: query.UndoCursor, Subranges: subranges,
	}
}

func encodePage(page archive.Page) *peerpb.ArchivePage {
	encoded := &peerpb.ArchivePage{Changes: make([]*peerpb.ArchivedChange, len(page.Changes)), Next: encodePosition(page.Next)}
	for i, change := range page.Changes {
		encoded.Changes[i] = &peerpb.ArchivedChange{
			Key: change.Key, Value: change.Value, IsDelete: change.IsDelete, Cursor: change.Cursor, Author: change.Author, Time: archive.EncodeTime(change.Time),
		}
	}
	return encoded
}

func decodePage(page *peerpb.ArchivePage) archive.Page {
	decoded := archive.Page{Changes: make([]archive.Change, len(page.Changes)), Next: decodePosition(page.Next)}
	for i, change := range page.Changes {
		decoded.Changes[i] = archive.Change{
			Key: change.Key, Value: change.Value, IsDelete: change.IsDelete, Cursor: change.Cursor, Author: change.Author, Time: archive.DecodeTime(change.Time),
		}
	}
	return decoded
}
