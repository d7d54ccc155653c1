package delivery

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

var startTime = time.Unix(1_000_000, 0)

// fakeView has the remaining TTL of each key whose TTL is known, which is 0 for a permanent one.
type fakeView map[string]time.Duration

func (fakeView) Get(string) (client.Record, error) { return client.Record{}, nil }

func (v fakeView) GetTTL(key string) (time.Duration, bool, error) {
	if remainingTTL, isKnown := v[key]; isKnown {
		return remainingTTL, remainingTTL != expired, nil
	}
	return 0, false, client.ErrTTLUnknown
}

// expired in a fakeView is a TTL that has ended.
const expired = -time.Second

func (v fakeView) CheckExpiry(key string, _ client.View) (bool, error) {
	remainingTTL, _, err := v.GetTTL(key)
	return remainingTTL == expired, err
}

// earlierPrefix marks the entry of a fakeView for the replaced records of a key.
const earlierPrefix = "earlier "

func (v fakeView) HasExpired(key string, _ client.View) bool { return v[earlierPrefix+key] == expired }

func newPut(key, value string, version uint64) client.Event {
	return client.Event{Key: key, Value: []byte(value), Cursor: version}
}

// applyFirstView applies the first view of a cluster at startTime.
func applyFirstView(tracker *Tracker, view fakeView, events ...client.Event) {
	tracker.applyEvents(view, events, true, startTime)
}

// K835.
func TestRestoreNeitherReturnsAnEndedKeyNorExtendsATTL(t *testing.T) {
	var tracker Tracker
	applyFirstView(&tracker, fakeView{"running": time.Minute}, newPut("running", "", 1))
	tracker.snapshot.Records.GetRecord("running").TTLDeadline += time.Hour.Milliseconds() // The expiry must come from the monotonic clock.
	applyFirstView(&tracker, nil, newPut("ended", "", 1), newPut("running", "", 1))
	require.Nil(t, tracker.snapshot.Records.GetRecord("ended"))
	require.Equal(t, []string{"ended"}, tracker.omittedKeys)
	require.Equal(t, "ended", tracker.snapshot.WithheldKey)
	_, nextExpiry := tracker.OmitExpiredKeys(startTime)
	require.Equal(t, startTime.Add(time.Minute), nextExpiry)
}

// K1069. Behind a long round trip, the view cannot tell the TTL of a key that was put just now.
func TestWithheldKeyLeavesEarlierWritesConfirmed(t *testing.T) {
	var tracker Tracker
	newPosition := func(index uint64) client.MirrorPosition {
		return client.MirrorPosition{ClusterID: "cluster", Index: index, Cursor: index}
	}
	applyPut := func(view fakeView, key string, index uint64, isFirstView bool) {
		tracker.applyEvents(view, []client.Event{newPut(key, "", index)}, isFirstView, startTime)
		tracker.snapshot.Position = newPosition(index)
	}
	getActivation := func(elapsed time.Duration) client.Activation {
		return tracker.snapshot.LimitActivation(client.Activation{Position: tracker.snapshot.Position}, startTime.Add(elapsed))
	}
	applyPut(fakeView{"policy": 0}, "policy", 1, true)
	for index, key := range []string{"second", "first", "second"} {
		applyPut(nil, key, uint64(index+2), false)
		require.Equal(t, newPosition(1), tracker.snapshot.GetPositionOf(&tracker.snapshot))
		require.Equal(t, client.Activation{Position: newPosition(1)}, getActivation(0))
	}
	tracker.applyEvents(fakeView{"second": expired}, nil, false, startTime)
	require.Equal(t, client.Activation{Position: newPosition(2)}, getActivation(0))
	rejection := getActivation(withholdingTimeout)
	require.Zero(t, rejection.Position)
	require.Equal(t, newPosition(4), rejection.RejectedPosition)
	require.Contains(t, rejection.Problem, `"first" is not delivered`)

	applyPut(nil, "first", 5, true) // A restore.
	require.Zero(t, tracker.snapshot.GetPositionOf(&tracker.snapshot))
	require.Zero(t, getActivation(0).Position)
	require.Equal(t, newPosition(5), getActivation(0).RejectedPosition)
	applyPut(fakeView{"first": time.Hour}, "first", 6, false)
	require.Equal(t, client.Activation{Position: newPosition(6)}, getActivation(withholdingTimeout))
}

// K1069. Each put replaces the record before a view has shown its TTL. In a suspension, the earlier records have no known end either.
func TestContinuouslyPutKeyFailsNoConfirmation(t *testing.T) {
	for _, isSuspended := range []bool{false, true} {
		var tracker Tracker
		applyFirstView(&tracker, fakeView{"policy": 0}, newPut("policy", "", 1), newPut("heartbeat", "", 1))
		view, now := fakeView{"policy": 0}, startTime
		if !isSuspended {
			view[earlierPrefix+"heartbeat"] = expired
		}
		for index := uint64(1); index <= 10; index++ {
			now = now.Add(time.Second)
			tracker.snapshot.Position = client.MirrorPosition{ClusterID: "cluster", Index: index, Cursor: index}
			tracker.applyEvents(view, []client.Event{newPut("heartbeat", "", index+1)}, false, now)
			tracker.advanceSafeTime(now)
		}
		snapshot := tracker.snapshot
		activation := snapshot.LimitActivation(client.Activation{Position: snapshot.Position}, now)
		if isSuspended {
			require.Contains(t, activation.Problem, "is not delivered")
			require.Zero(t, snapshot.SafeTime)
			require.True(t, snapshot.HasUnknownTTL)
			continue
		}
		require.Equal(t, client.Activation{Position: client.MirrorPosition{ClusterID: "cluster", Index: 9, Cursor: 9}}, activation)
		require.Nil(t, snapshot.Records.GetRecord("heartbeat"))
		require.Equal(t, now.Add(-2*time.Second), snapshot.SafeTime)
		require.False(t, snapshot.HasUnknownTTL)
	}
}

// K1086 and K1087. In each view, the TTL of another key is unknown.
func TestSteadyExpiriesHoldBackNeitherTheSafeTimeNorTheFirstFiles(t *testing.T) {
	var tracker Tracker
	view, puts := fakeView{}, []client.Event{newPut("0", "", 1)}
	for index := 1; index <= 9; index++ {
		view[strconv.Itoa(index)], puts = time.Duration(index)*time.Second, append(puts, newPut(strconv.Itoa(index), "", 1))
	}
	applyFirstView(&tracker, view, puts...)
	tracker.advanceSafeTime(startTime)
	require.True(t, tracker.snapshot.HasUnknownTTL)
	require.Zero(t, tracker.snapshot.SafeTime)
	for index := 1; index <= 9; index++ {
		now := startTime.Add(time.Duration(index) * time.Second)
		tracker.applyEvents(fakeView{strconv.Itoa(index - 1): expired}, nil, false, now)
		tracker.advanceSafeTime(now)
		require.False(t, tracker.snapshot.HasUnknownTTL)
		require.Equal(t, now.Add(-time.Second), tracker.snapshot.SafeTime)
	}
	safeTime, now := tracker.snapshot.SafeTime, startTime.Add(time.Hour)
	tracker.applyEvents(fakeView{}, nil, false, now)
	tracker.advanceSafeTime(now)
	require.Equal(t, safeTime, tracker.snapshot.SafeTime, "a TTL that stays unknown ends the validity")
}

// K1071 and K1072. After a step of the wall clock, TTLDeadline differs from the expiry time by that step.
func TestStepOfTheWallClockMovesNoExpiry(t *testing.T) {
	for _, step := range []time.Duration{-2 * time.Hour, 2 * time.Hour} {
		for _, restoredVersions := range [][]uint64{nil, {1}, {2}, {2, 3}, {2, 1}} {
			var tracker Tracker
			applyFirstView(&tracker, fakeView{"ban": time.Hour}, newPut("ban", "", 1))
			tracker.snapshot.Records.GetRecord("ban").TTLDeadline -= step.Milliseconds()
			for _, version := range restoredVersions {
				applyFirstView(&tracker, nil, newPut("ban", "", version))
			}
			_, nextExpiry := tracker.OmitExpiredKeys(startTime)
			require.NotNil(t, tracker.snapshot.Records.GetRecord("ban"), "step %v, versions %v", step, restoredVersions)
			require.Equal(t, startTime.Add(time.Hour), nextExpiry)
			tracker.OmitExpiredKeys(nextExpiry)
			require.Nil(t, tracker.snapshot.Records.GetRecord("ban"), "step %v, versions %v", step, restoredVersions)
		}
	}
}

// K835 and K1014. The suspended value is "allow" at version 2.
func TestConsumersRetainTheirValueOfASuspendedKeyUntilItsDeadline(t *testing.T) {
	for name, testCase := range map[string]struct {
		delivered                  client.Event
		remainingTTL               time.Duration
		isRestarted, isSameCluster bool
	}{
		"rollback":               {delivered: newPut("grant", "deny", 3)},
		"rollback of a TTL":      {delivered: newPut("grant", "deny", 3), remainingTTL: time.Minute},
		"other history":          {delivered: newPut("grant", "deny", 2)},
		"reboot":                 {delivered: newPut("grant", "deny", 1), isSameCluster: true},
		"reboot with a TTL":      {delivered: newPut("grant", "deny", 1), remainingTTL: time.Minute, isSameCluster: true},
		"overwrite":              {delivered: newPut("grant", "deny", 0), isRestarted: true},
		"restart":                {delivered: newPut("grant", "allow", 0), remainingTTL: time.Minute, isRestarted: true},
		"restart, deadline lost": {delivered: newPut("grant", "allow", 0), isRestarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			var tracker Tracker
			applyFirstView(&tracker, fakeView{"grant": testCase.remainingTTL}, testCase.delivered)
			delivered := tracker.snapshot.Records.GetRecord("grant")
			if testCase.isRestarted {
				tracker = Tracker{ReadInherited: func(string) *recordset.Record { return delivered }}
			}
			tracker.applyEvents(fakeView{}, []client.Event{newPut("grant", "allow", 2)}, !testCase.isSameCluster, startTime)
			require.Equal(t, delivered, tracker.snapshot.Records.GetRecord("grant"))
			require.Equal(t, "grant", tracker.snapshot.WithheldKey)
			if snapshot, _ := tracker.OmitExpiredKeys(startTime.Add(time.Minute)); testCase.remainingTTL == 0 {
				require.Nil(t, snapshot)
			} else {
				require.Nil(t, snapshot.Records.GetRecord("grant"))
				require.Equal(t, "grant", snapshot.WithheldKey)
			}
			tracker.applyEvents(fakeView{"grant": time.Hour}, nil, false, startTime.Add(time.Minute))
			require.Equal(t, "allow", string(tracker.snapshot.Records.GetRecord("grant").Value))
			require.Empty(t, tracker.snapshot.WithheldKey)
		})
	}
}

// K834 and K1013.
func TestRestoredRecordInheritsItsDeadline(t *testing.T) {
	for _, restoredVersions := range [][]uint64{{2}, {1, 2}} {
		var tracker Tracker
		applyFirstView(&tracker, fakeView{"ban": time.Hour}, newPut("ban", "", 2))
		for _, version := range restoredVersions {
			applyFirstView(&tracker, nil, newPut("ban", "", version))
		}
		require.NotNil(t, tracker.snapshot.Records.GetRecord("ban"))
		require.Equal(t, startTime.Add(time.Hour).UnixMilli(), tracker.snapshot.Records.GetRecord("ban").TTLDeadline)
		require.Empty(t, tracker.snapshot.WithheldKey)
		snapshot, _ := tracker.OmitExpiredKeys(startTime.Add(time.Hour))
		require.Nil(t, snapshot.Records.GetRecord("ban"))
	}
}

// K1017.
func TestSnapshotDistinguishesAnExpiryFromADeletion(t *testing.T) {
	var tracker Tracker
	var puts, deletions []client.Event
	view := fakeView{"overdue": time.Second}
	for _, key := range []string{"deleted", "expired", "unknown"} {
		view[key], puts, deletions = time.Hour, append(puts, newPut(key, "", 1)), append(deletions, client.Event{Key: key, Deleted: true})
	}
	applyFirstView(&tracker, view, append(puts, newPut("overdue", "", 1), newPut("suspended", "", 1))...)
	tracker.applyEvents(fakeView{"suspended": time.Second}, nil, false, startTime)
	now := startTime.Add(time.Minute)
	tracker.applyEvents(fakeView{"deleted": time.Hour, "expired": expired, "overdue": expired}, deletions, false, now)
	expected := map[string]int64{"expired": now.UnixMilli(), "overdue": now.UnixMilli(), "suspended": now.UnixMilli(), "unknown": startTime.Add(time.Hour).UnixMilli()}
	require.Equal(t, expected, tracker.snapshot.ExpiryDeadlines)
}

// The mirror lets a position stand for the later ones with the same records, and resuming the TTLs changes no record.
func TestSnapshotThatWithholdsAKeyStandsForNoPosition(t *testing.T) {
	withholding := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 1, Cursor: 1}, Generation: 1, WithheldKey: "ban"}
	resumed := &Snapshot{Position: client.MirrorPosition{ClusterID: "cluster", Index: 2, Cursor: 1}, Generation: 2}
	require.Zero(t, resumed.GetPositionOf(withholding))
	require.Equal(t, resumed.Position, resumed.GetPositionOf(resumed))
}
