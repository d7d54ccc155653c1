package backup

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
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
	for version := uint32(batch.FormatVersion1); version <= batch.LatestFormatVersion; version++ {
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
		file := encodeBackup(t, batch.LatestFormatVersion, test.base, test.final)
		require.ErrorContains(t, Verify(bytes.NewReader(file)), expectedMessage)
	}
}
