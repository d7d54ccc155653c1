package sequencer

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestAuditEntryDecodesBinarySettings(t *testing.T) {
	update := peerpb.NewStateUpdate(store.NewPurgeRow(238), lease.Downtime{Total: 60_000, Epoch: 1}.EncodeRow())
	require.Equal(t, []string{"purge of the history through cursor 238; resumption of TTLs, with a total downtime of 60000 ms"}, describeChanges(nil, update))
}
