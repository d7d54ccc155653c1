package backup

import (
	"bytes"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
)

func newPage(cursor uint64, records ...*api.Record) *api.ListResponse {
	return &api.ListResponse{Header: &api.Header{ClusterId: "cluster", Cursor: cursor}, Records: records}
}

func newRecord(key string, version uint64) *api.Record {
	return &api.Record{Key: []byte(key), Version: version, CreateVersion: version, PutCount: 1}
}

// encodeBackup puts the cluster state at cursor 5.
func encodeBackup(t *testing.T, version uint32, base, final *api.ListResponse) []byte {
	var file bytes.Buffer
	frames := newFrameWriter(&file, version)
	messages := []message{base, final, &api.GetClusterStateResponse{Header: newPage(5).Header}, &api.ExportRequestIDsResponse{}}
	for _, content := range messages[:min(version, batch.FormatVersion3)+1] {
		require.NoError(t, frames.writeFrame(content))
	}
	return file.Bytes()
}

func TestChangedFormatVersionIsDetected(t *testing.T) {
	page := newPage(5, newRecord("a", 2))
	for version := uint32(batch.FormatVersion1); version <= batch.FormatVersion3; version++ {
		for changedVersion := uint32(batch.FormatVersion1); changedVersion <= batch.LatestFormatVersion; changedVersion++ {
			file := encodeBackup(t, version, page, page)
			copy(file, formatFileHeader(changedVersion))
			_, err := Open(bytes.NewReader(file))
			require.Equal(t, version == changedVersion, err == nil, "version %d read as %d: %v", version, changedVersion, err)
		}
	}

	truncated := encodeBackup(t, batch.FormatVersion3, page, page)[:len(encodeBackup(t, batch.FormatVersion1, page, page))]
	copy(truncated, formatFileHeader(batch.FormatVersion1))
	_, err := Open(bytes.NewReader(truncated))
	require.ErrorContains(t, err, "corrupt in the frame")
}

func TestVerifyRefusesInconsistentContentWithValidChecksums(t *testing.T) {
	for expectedMessage, test := range map[string]struct{ base, final *api.ListResponse }{
		"lacks the value":    {newPage(4), newPage(5, newRecord("a", 2))},
		"expected version 2": {newPage(4, newRecord("a", 7)), newPage(5, newRecord("a", 2))},
		"mixes cursor 6":     {newPage(4), newPage(6)},
		`after key "b"`:      {newPage(4), newPage(5, newRecord("b", 5), newRecord("a", 5))},
		"above its cursor":   {newPage(4), newPage(5, newRecord("a", 6))},
	} {
		file := encodeBackup(t, batch.FormatVersion3, test.base, test.final)
		require.ErrorContains(t, Verify(bytes.NewReader(file)), expectedMessage)
	}
}

func TestVerifyChecksTheSnapshotAndTheTailAgainstTheDigest(t *testing.T) {
	newStoredRecord := func(key, value string, version uint64) []*api.BackupRecord {
		return []*api.BackupRecord{{Key: []byte(key), StoredValue: []byte(value), ValueSize: uint32(len(value)), Version: version, CreateVersion: version, PutCount: 1}}
	}
	snapshot := &api.BackupResponse{Snapshot: append(newStoredRecord("a", "allow", 2), newStoredRecord("b", "allow", 3)...)}
	put, deletion := &api.BackupResponse{Tail: newStoredRecord("a", "deny", 5)}, &api.BackupResponse{Tail: newStoredRecord("b", "", 0)}
	digest := kv.HashRecord([]byte("a"), kv.Metadata{}.ApplyPut(5, []byte("deny")))
	verifyResponses := func(responses ...*api.BackupResponse) error {
		var file bytes.Buffer
		frames := newFrameWriter(&file, batch.FormatVersion4)
		for _, response := range append(responses, &api.BackupResponse{Header: newPage(5).Header, End: &api.BackupEnd{RecordCount: 1, RecordDigest: digest}}) {
			require.NoError(t, writeResponse(frames, response))
		}
		require.NoError(t, frames.writeFrame(&api.ExportRequestIDsResponse{}))
		return Verify(bytes.NewReader(file.Bytes()))
	}
	require.NoError(t, verifyResponses(snapshot, put, deletion))
	require.NoError(t, verifyResponses(put, snapshot, deletion))
	require.ErrorContains(t, verifyResponses(snapshot, put), "but the cluster had 1")
	require.ErrorContains(t, verifyResponses(snapshot, deletion), "but the cluster had 1")
	require.ErrorContains(t, verifyResponses(snapshot, deletion, &api.BackupResponse{Tail: newStoredRecord("a", "DENY", 5)}), "but the cluster had 1")
}

// closedConnection is a file whose every read fails.
type closedConnection struct{}

var errClosedConnection = fmt.Errorf("read from the store: %w", io.EOF)

func (closedConnection) ReadAt([]byte, int64) (int, error) { return 0, errClosedConnection }

func TestFailedReadIsNotATruncatedBackup(t *testing.T) {
	require.ErrorIs(t, Verify(closedConnection{}), errClosedConnection)
}
