package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// K835.
func TestRestoreNeitherReturnsAnEndedKeyNorExtendsATTL(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	builder := recordset.NewBuilder(recordset.Set{})
	builder.PutRecord(&recordset.Record{Key: "running", Version: 1})
	previous := Tracker{
		snapshot: Snapshot{Records: builder.Build(), Generation: 1},
		hasTTL:   map[string]bool{"running": true}, expiryTimes: map[string]time.Time{"running": now.Add(time.Minute)},
	}
	tracker := Tracker{hasTTL: map[string]bool{}, isWithheld: map[string]bool{}, expiryTimes: map[string]time.Time{}}
	for _, key := range []string{"ended", "running"} {
		tracker.scheduleExpiry(key, tracker.inheritExpiry(&previous, &recordset.Record{Key: key, Version: 1}, now))
	}
	snapshot, nextExpiry := tracker.OmitExpiredKeys(now)
	require.Equal(t, []string{"ended"}, tracker.omittedKeys)
	require.Equal(t, "ended", snapshot.WithheldKey)
	require.Equal(t, now.Add(time.Minute), nextExpiry)
}

// The mirror lets a position stand for the later ones with the same records, and resuming the TTLs changes no record.
func TestSnapshotThatWithholdsAKeyStandsForNoPosition(t *testing.T) {
	withholding := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 1, Cursor: 1}, Generation: 1, WithheldKey: "ban"}
	resumed := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 2, Cursor: 1}, Generation: 2}
	require.Zero(t, resumed.GetPositionOf(withholding))
	require.Equal(t, resumed.Position, resumed.GetPositionOf(resumed))
}
