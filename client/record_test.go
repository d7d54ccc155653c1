package client

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
)

// An agent marks a temporary key without naming its lease.
func TestRecordWithAnUnnamedLeaseIsTemporary(t *testing.T) {
	require.True(t, decodeRecord(&api.Record{Lease: new(int64(0))}).HasLease)
	require.False(t, decodeRecord(&api.Record{}).HasLease)
	require.False(t, decodeRecord(nil).HasLease)
}
