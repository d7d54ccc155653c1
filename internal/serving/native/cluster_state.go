package native

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
)

// Backup implements api.TidemarkServer.
func (s *Server) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	converted := service.BackupRequest{
		ReadOptions: convertReadOptions(request.Options), ProofTimeout: time.Duration(request.ProofTimeoutMs) * time.Millisecond, IsForJournal: request.ForJournal,
	}
	state, err := s.service.ExportBackup(stream.Context(), converted, func(page *service.BackupPage) error { return stream.Send(convertBackupPage(page)) })
	if err != nil {
		return server.ConvertReadError(err)
	}
	head := state.Head
	end := &api.BackupEnd{
		RecordCount: uint64(head.KeyCount), RecordDigest: head.Digest - head.State.GetDigest(),
		State: state.Rows, UptimeNs: uint64(head.Uptime), FormatVersion: head.FormatVersion, MaxChangeTimeNs: head.MaxChangeTime,
	}
	if request.ForJournal {
		end.JournalStart = &api.JournalStart{Position: batch.AppendPosition(nil, head.Position), TimeNs: state.Time.UnixNano(), PurgeCursor: state.StartPurgeCursor}
	}
	return stream.Send(&api.BackupResponse{Header: convertHeader(state.Header), End: end})
}

// StreamJournal implements api.TidemarkServer.
func (s *Server) StreamJournal(request *api.StreamJournalRequest, stream api.Tidemark_StreamJournalServer) error {
	position, err := batch.ParsePosition(request.Position)
	if err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return server.ConvertReadError(s.service.StreamJournal(stream.Context(), request.ClusterId, position, func(batches []batch.Batch, purgeCursor uint64) error {
		response := &api.StreamJournalResponse{PurgeCursor: purgeCursor}
		for _, saved := range batches {
			response.Batches = append(response.Batches, saved.GetBytes())
		}
		return stream.Send(response)
	}))
}

func convertBackupPage(page *service.BackupPage) *api.BackupResponse {
	records := make([]*api.BackupRecord, len(page.Records))
	for i, record := range page.Records {
		records[i] = &api.BackupRecord{
			Key: record.Key, StoredValue: record.Value, ValueSize: uint32(record.ValueSize),
			Version: record.Version, CreateVersion: record.CreateVersion, PutCount: record.PutCount, Lease: record.Lease,
		}
	}
	if page.IsTail {
		return &api.BackupResponse{Header: convertHeader(page.Header), Tail: records}
	}
	return &api.BackupResponse{Header: convertHeader(page.Header), Snapshot: records}
}

// GetClusterState implements api.TidemarkServer. It serves the previous release's backups while a cluster can return to that release.
// That command takes Unimplemented for a cluster without such state, and would omit it.
func (s *Server) GetClusterState(ctx context.Context, request *api.GetClusterStateRequest) (*api.GetClusterStateResponse, error) {
	state, err := s.service.ExportCheckedClusterState(ctx, convertReadOptions(request.Options), func(head *store.Head) error {
		if head.GetFeatures().HasStreamedBackups {
			return status.Errorf(codes.FailedPrecondition, "this tidemark command cannot back up a cluster of format version %d; upgrade it", head.FormatVersion)
		}
		return nil
	})
	if err != nil {
		return nil, server.ConvertReadError(err)
	}
	head := state.Head
	return &api.GetClusterStateResponse{Header: convertHeader(state.Header), State: state.Rows, UptimeNs: uint64(head.Uptime), FormatVersion: head.FormatVersion}, nil
}

// ExportRequestIDs implements api.TidemarkServer.
func (s *Server) ExportRequestIDs(request *api.ExportRequestIDsRequest, stream api.Tidemark_ExportRequestIDsServer) error {
	chunks, voterAddresses, err := s.service.ExportRequestIDs(stream.Context(), convertReadOptions(request.Options))
	if err != nil {
		return server.ConvertReadError(err)
	}
	if chunks == nil {
		return stream.Send(&api.ExportRequestIDsResponse{VoterAddresses: voterAddresses})
	}
	for chunk := range chunks {
		if err := stream.Send(&api.ExportRequestIDsResponse{Chunk: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// backupPageLimit is the limit with which a backup lists the keys at its cursor.
const backupPageLimit = 4096

// refuseIncompleteBackup fails a backup by release 0.1.0, which would omit the cluster state. That release
// does not identify itself, so this recognizes its first list of keys. Later ones give that list a cursor.
func (s *Server) refuseIncompleteBackup(request *api.ListRequest) error {
	options := request.Options
	listsAllKeys := request.KeysOnly && request.Limit == backupPageLimit && len(request.Prefix) == 0 && len(request.StartKey) == 0
	isBackup := listsAllKeys && options.GetClusterId() != "" && options.GetMinCursor() != 0
	if !isBackup || options.GetAtCursor() != 0 {
		return nil
	}
	return status.Errorf(codes.InvalidArgument, "a backup by release 0.1.0 would lack this cluster's grants, revocations and leases, so upgrade the tidemark "+
		"command; any other program avoids this refusal with a limit other than %d", backupPageLimit)
}
