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

// K835. The suspended value is "allow" at version 1.
func TestConsumersRetainTheirValueOfASuspendedKeyUntilItsDeadline(t *testing.T) {
	now := time.Unix(1_000_000, 0)
	deadline := now.Add(time.Minute)
	for name, testCase := range map[string]struct {
		delivered   recordset.Record
		isRestarted bool
	}{
		"rollback":               {recordset.Record{Value: []byte("deny"), Version: 2}, false},
		"rollback of a TTL":      {recordset.Record{Value: []byte("deny"), Version: 2, TTLDeadline: deadline.UnixMilli()}, false},
		"overwrite":              {recordset.Record{Value: []byte("deny")}, true},
		"restart":                {recordset.Record{Value: []byte("allow"), TTLDeadline: deadline.UnixMilli()}, true},
		"restart, deadline lost": {recordset.Record{Value: []byte("allow")}, true},
	} {
		t.Run(name, func(t *testing.T) {
			delivered, previous := &testCase.delivered, Tracker{}
			delivered.Key = "grant"
			tracker := Tracker{
				hasTTL: map[string]bool{}, isWithheld: map[string]bool{}, expiryTimes: map[string]time.Time{}, retainedRecords: map[string]*recordset.Record{},
				ReadInherited: func(string) *recordset.Record { return delivered },
			}
			if !testCase.isRestarted {
				builder := recordset.NewBuilder(recordset.Set{})
				builder.PutRecord(delivered)
				previous.snapshot = Snapshot{Records: builder.Build(), Generation: 1}
			}
			tracker.scheduleExpiry("grant", tracker.inheritExpiry(&previous, &recordset.Record{Key: "grant", Value: []byte("allow"), Version: 1}, now))
			snapshot, _ := tracker.OmitExpiredKeys(now)
			require.Equal(t, delivered, snapshot.Records.GetRecord("grant"))
			require.Equal(t, "grant", snapshot.WithheldKey)
			if snapshot, _ = tracker.OmitExpiredKeys(deadline); delivered.TTLDeadline == 0 {
				require.Nil(t, snapshot)
				return
			}
			require.Nil(t, snapshot.Records.GetRecord("grant"))
			require.Equal(t, "grant", snapshot.WithheldKey)
		})
	}
}

// K834.
func TestRestoredRecordInheritsItsDeadline(t *testing.T) {
	builder, record := recordset.NewBuilder(recordset.Set{}), &recordset.Record{Key: "ban", Version: 1}
	builder.PutRecord(&recordset.Record{Key: "ban", Version: 1, TTLDeadline: 2000})
	new(Tracker).inheritExpiry(&Tracker{snapshot: Snapshot{Records: builder.Build(), Generation: 1}}, record, time.UnixMilli(1000))
	require.EqualValues(t, 2000, record.TTLDeadline)
}

// The mirror lets a position stand for the later ones with the same records, and resuming the TTLs changes no record.
func TestSnapshotThatWithholdsAKeyStandsForNoPosition(t *testing.T) {
	withholding := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 1, Cursor: 1}, Generation: 1, WithheldKey: "ban"}
	resumed := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 2, Cursor: 1}, Generation: 2}
	require.Zero(t, resumed.GetPositionOf(withholding))
	require.Equal(t, resumed.Position, resumed.GetPositionOf(resumed))
}
