package checker

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/compression"
)

const (
	counterKey Key = 0
	keyA       Key = groupSize
	keyB       Key = groupSize + 1
	keyC       Key = 2 * groupSize
)

// newCall returns a call that begins at the given second and takes half a second.
func newCall(endpoint string, second float64) Call {
	start := time.Duration(second * float64(time.Second))
	return Call{Endpoint: endpoint, Start: start, End: start + time.Second/2}
}

func newSaved(second float64, cursor uint64) Attempt {
	return Attempt{Call: newCall("east", second), Outcome: api.Outcome_OUTCOME_SAVED, Cursor: cursor}
}

func newRefused(second float64, code api.WriteCode, cursor uint64) Attempt {
	return Attempt{Call: newCall("east", second), Outcome: api.Outcome_OUTCOME_REFUSED, Code: code, Cursor: cursor}
}

// newValidHistory exercises every promise. Write n begins at second n.
func newValidHistory() *History {
	a2, b2 := Record{keyA, 1, 0, 2}, Record{keyB, 1, 0, 2}
	counter3, counter4 := Record{counterKey, 2, 1, 3}, Record{counterKey, 4, 2, 4}
	c5, a6 := Record{keyC, 6, 0, 5}, Record{keyA, 7, 0, 6}
	return &History{
		BaseCursor: 1, IsExclusive: true,
		Writes: []*Write{
			{ID: 1, Puts: []Key{keyA, keyB}, Attempts: []Attempt{newSaved(1, 2), newSaved(1.1, 2)}},
			{ID: 2, Puts: []Key{counterKey}, Count: 1, Conditions: []Condition{{counterKey, 0}}, Attempts: []Attempt{newSaved(2, 3)}},
			{ID: 3, Puts: []Key{counterKey}, Count: 1, Conditions: []Condition{{counterKey, 0}}, Attempts: []Attempt{newRefused(3, api.WriteCode_WRITE_CODE_CONDITION_FAILED, 3)}},
			{ID: 4, Puts: []Key{counterKey}, Count: 2, Conditions: []Condition{{counterKey, 3}}, Attempts: []Attempt{newSaved(4, 4)}},
			{ID: 5, Puts: []Key{keyA}, Attempts: []Attempt{newRefused(5, api.WriteCode_WRITE_CODE_STORAGE_FAILED, 0)}},
			{ID: 6, Puts: []Key{keyC}, DeletedGroups: []Group{hotGroup}, Attempts: []Attempt{{Call: newCall("east", 6)}}},
			{ID: 7, Puts: []Key{keyA}, Attempts: []Attempt{newSaved(7, 6)}},
			{ID: 8, Deletes: []Key{keyB}, Attempts: []Attempt{newSaved(8, 6)}},
		},
		Reads: []Read{
			0: {Call: newCall("west", 2), Keys: []Key{keyA, keyC}, Linearizable: true, Cursor: 2, Records: []Record{a2, {Key: keyC}}},
			1: {Call: newCall("west", 4.6), Group: hotGroup, MinCursor: 3, Cursor: 3, Records: []Record{a2, b2}},
			2: {Call: newCall("west", 5.5), Keys: []Key{keyA}, MaxStaleness: time.Second / 2, Cursor: 4, Records: []Record{a2}},
			3: {Call: newCall("north", 9), Keys: []Key{keyA}, Cursor: 2, Stale: true, Records: []Record{a2}},
			4: {Call: newCall("east", 9), Keys: []Key{keyB}, AtCursor: 3, Cursor: 3, Records: []Record{b2}},
			5: {Call: newCall("west", 10), Group: AllGroups, IsFinal: true, Cursor: 6, Records: []Record{counter4, a6, c5}},
			6: {Call: newCall("mirror", 6), Group: hotGroup, IsMirror: true, Cursor: 4, Records: []Record{a2, b2}},
			7: {Call: newCall("mirror", 9), Keys: []Key{keyA}, IsMirror: true, Cursor: 4, Stale: true, Records: []Record{a2}},
			8: {Call: newCall("stale mirror", 9), Keys: []Key{keyA}, IsMirror: true, AllowsStale: true, Cursor: 1, Stale: true, Records: []Record{{Key: keyA}}},
			9: {Call: newCall("idle mirror", 9), Keys: []Key{keyC}, IsMirror: true, Cursor: 1, Stale: true, Records: []Record{{Key: keyC}}},
		},
		Watches: []*Watch{{
			Call: Call{Endpoint: "south", End: 11 * time.Second}, Group: AllGroups, AfterCursor: 1,
			Updates: []Update{
				0: {Time: 2 * time.Second, Cursor: 1, Events: []Record{b2}},
				1: {Time: 4500 * time.Millisecond, Cursor: 4, Events: []Record{a2, counter3, counter4}},
				2: {Time: 6 * time.Second, Cursor: 4, Stale: true},
				3: {Time: 8 * time.Second, Cursor: 6, Events: []Record{{Key: keyA, Version: 5}, {Key: keyB, Version: 5}, c5, a6}},
			},
		}},
		Confirmations: []Confirmation{{Call: newCall("east", 5), Cursor: 2, IsCursorOnly: true}},
		Outages:       []Outage{{Time: 5 * time.Second, Endpoints: []string{"south"}}},
		LockHolds: []LockHold{
			{Call: newCall("east", 1), Cursor: 10, PromisedUntil: 3 * time.Second, Writes: []GuardedWrite{{newCall("east", 2), 11, true}, {newCall("east", 3), 12, false}}},
			{Call: newCall("west", 4), Cursor: 13},
		},
		Increments: []Increment{
			{api.Outcome_OUTCOME_SAVED, []IncrementResult{{20, 1}, {20, 1}}}, {Outcome: api.Outcome_OUTCOME_UNKNOWN}, {api.Outcome_OUTCOME_SAVED, []IncrementResult{{22, 3}}},
		},
		TemporaryKeys: []TemporaryKey{{Call: newCall("east", 1), TTL: time.Second, Probes: []Probe{
			{Call: newCall("west", 2), IsPresent: true}, {Call: newCall("west", 2.5)},
		}}},
		FinalSteps: []FinalStep{{Description: "save a write"}},
	}
}

func TestValidHistoryPassesEveryCheck(t *testing.T) {
	report := Check(newValidHistory())
	require.Zero(t, report.GetViolationCount(), report.String())
	for _, result := range report.Results {
		require.Positive(t, result.CheckCount, result.Promise)
	}
}

func TestEachCorruptionViolatesItsPromise(t *testing.T) {
	getUpdate := func(h *History, index int) *Update { return &h.Watches[0].Updates[index] }
	missWrite := func(h *History) { h.Reads[0].Cursor, h.Reads[0].Records[0] = 1, Record{Key: keyA} }
	corruptions := []struct {
		name    string
		promise Promise
		corrupt func(*History)
	}{
		{"saved write is lost", PromiseDurability, func(h *History) { h.Reads[5].Records = slices.Delete(h.Reads[5].Records, 1, 2) }},
		{"read shows a refused write", PromiseOnlySaved, func(h *History) { h.Reads[2].Records[0].WriteID = 5 }},
		{"watch shows a refused write", PromiseOnlySaved, func(h *History) { getUpdate(h, 3).Events[3].WriteID = 5 }},
		{"value is corrupt", PromiseOnlySaved, func(h *History) { h.Reads[2].Records[0].WriteID = corruptValue }},
		{"two writers assign one cursor", PromiseOneOrder, func(h *History) { h.Writes[4].Attempts[0] = newSaved(5, 6) }},
		{"write is applied twice", PromiseOneOrder, func(h *History) { h.Reads[5].Records[2].Version = 6 }},
		{"cursor is skipped", PromiseOneOrder, func(h *History) { h.Writes[4].Attempts[0] = newSaved(5, 8) }},
		{"outdated condition is accepted", PromiseConditions, func(h *History) { h.Writes[3].Conditions[0].Version = 0 }},
		{"true condition is refused", PromiseConditions, func(h *History) { h.Writes[2].Conditions[0].Version = 3 }},
		{"later write gets an earlier cursor", PromiseRealTime, func(h *History) { h.Writes[1].Attempts[0] = newSaved(4.7, 3) }},
		{"empty write is evaluated on old state", PromiseRealTime, func(h *History) { h.Writes[7].Attempts[0].Cursor = 5 }},
		{"linearizable read has an old cursor", PromiseRealTime, missWrite},
		{"linearizable read misses a write", PromiseLinearizability, missWrite},
		{"two increments of one version succeed", PromiseLinearizability, func(h *History) { h.Writes[3].Conditions[0].Version = 0 }},
		{"increment is lost", PromiseCounters, func(h *History) { h.Reads[5].Records[0].Count = 1 }},
		{"list shows half a transaction", PromiseReadState, func(h *History) { h.Reads[1].Records = h.Reads[1].Records[:1] }},
		{"read reports a newer cursor than its state", PromiseReadState, func(h *History) { h.Reads[3].Cursor = 5 }},
		{"minimum cursor is ignored", PromiseReadOptions, func(h *History) { h.Reads[1].Cursor = 2 }},
		{"exact cursor is ignored", PromiseReadOptions, func(h *History) { h.Reads[4].Cursor = 4 }},
		{"maximum staleness is exceeded", PromiseReadOptions, func(h *History) { h.Reads[2].Cursor = 3 }},
		{"retry changes the cursor", PromiseRequestIDs, func(h *History) { h.Writes[0].Attempts[1].Cursor = 3 }},
		{"retry refuses a saved write", PromiseRequestIDs, func(h *History) { h.Writes[0].Attempts[1].Outcome = api.Outcome_OUTCOME_REFUSED }},
		{"node goes back", PromiseMonotonicity, func(h *History) { h.Reads[3].Endpoint = "west" }},
		{"mirror goes back", PromiseMonotonicity, func(h *History) { h.Reads[7].Cursor = 3 }},
		{"node misses its own write", PromiseMonotonicity, func(h *History) { h.Reads[1].Endpoint = "east" }},
		{"watch skips an event", PromiseWatches, func(h *History) { getUpdate(h, 3).Events = getUpdate(h, 3).Events[1:] }},
		{"watch repeats an event", PromiseWatches, func(h *History) { getUpdate(h, 2).Events = getUpdate(h, 1).Events[2:] }},
		{"watch reorders events", PromiseWatches, func(h *History) { slices.Reverse(getUpdate(h, 1).Events) }},
		{"progress passes an undelivered event", PromiseWatches, func(h *History) { getUpdate(h, 2).Cursor = 5 }},
		{"watch cursor decreases", PromiseWatches, func(h *History) { h.Watches[0].Updates[3] = Update{Time: 8 * time.Second, Cursor: 3} }},
		{"lagging read claims to be live", PromiseLiveReads, func(h *History) { h.Reads[3].Stale = false }},
		{"stale notice is missing", PromiseStaleNotices, func(h *History) { getUpdate(h, 2).Stale = false }},
		{"stale notice is late", PromiseStaleNotices, func(h *History) { getUpdate(h, 2).Time = 7100 * time.Millisecond }},
		{"stale node answers below a confirmed cursor", PromiseConfirmations, func(h *History) { h.Confirmations[0].Cursor = 3 }},
		{"confirmation names another node as expired", PromiseConfirmations, func(h *History) {
			h.Confirmations[0].Cursor, h.Confirmations[0].Expired, h.NodeNames = 3, []string{"east-1"}, map[string]string{"north": "north-1"}
		}},
		{"confirmation misses a write from before its barrier", PromiseConfirmations, func(h *History) { h.Confirmations[0].IsCursorOnly = false }},
		{"leased mirror answers below a confirmed cursor", PromiseConfirmations, func(h *History) {
			h.Reads[8].AllowsStale, h.Confirmations[0].HasUnnamedExpired = false, true
		}},
		{"mirror misses a delete", PromiseMirrors, func(h *History) { h.Reads[6].Cursor = 5 }},
		{"guarded write follows the next acquisition", PromiseLocks, func(h *History) { h.LockHolds[0].Writes[1] = GuardedWrite{Cursor: 14, IsSaved: true} }},
		{"guard holds again after it has failed", PromiseLocks, func(h *History) { h.LockHolds[0].Writes[1].Cursor = 10 }},
		{"lease ends early", PromiseLeases, func(h *History) { h.LockHolds[0].PromisedUntil = 4 * time.Second }},
		{"key outlives its TTL", PromiseTTLs, func(h *History) { h.TemporaryKeys[0].Probes[1].IsPresent = true }},
		{"retry returns another sum", PromiseIncrements, func(h *History) { h.Increments[0].Results[1].Value = 2 }},
		{"two increments return one sum", PromiseIncrements, func(h *History) { h.Increments[2].Results[0].Value = 1 }},
		{"refused increment is applied", PromiseIncrements, func(h *History) { h.Increments[1].Outcome = api.Outcome_OUTCOME_REFUSED }},
		{"writes never resume", PromiseRecovery, func(h *History) { h.FinalSteps[0].Failure = "timeout" }},
	}
	var violated []Promise
	for _, corruption := range corruptions {
		t.Run(corruption.name, func(t *testing.T) {
			history := newValidHistory()
			corruption.corrupt(history)
			report := Check(history)
			require.Positive(t, report.GetResult(corruption.promise).ViolationCount, report.String())
		})
		violated = append(violated, corruption.promise)
	}
	require.Equal(t, allPromises, slices.Compact(violated))
}

func TestDecodingDetectsEveryFlippedByte(t *testing.T) {
	e := encoding{prefix: "check/", valueSize: 29}
	key, value := e.encodeKey(keyB), e.encodeValue(keyB, 7, 3)
	expected := Record{Key: keyB, WriteID: 7, Count: 3, Version: 9}
	require.Equal(t, expected, e.decodeRecord(key, value, 9, true))
	for index := range value {
		damaged := slices.Clone(value)
		damaged[index] ^= 1
		require.NotEqual(t, expected, e.decodeRecord(key, damaged, 9, true), "byte %d", index)
	}
	require.Equal(t, corruptValue, e.decodeRecord(e.encodeKey(keyA), value, 9, true).WriteID)
	require.Equal(t, corruptValue, e.decodeRecord(key, nil, 9, true).WriteID)
}

func TestWorkloadHasCompressibleAndIncompressibleValues(t *testing.T) {
	e := encoding{valueSize: 100}
	for id := WriteID(1); id <= 30; id++ {
		isCompressible := compression.CompressValue(e.encodeValue(keyB, id, 0)) != nil
		require.Equal(t, id%3 == 0, isCompressible, "write %d", id)
	}
}
