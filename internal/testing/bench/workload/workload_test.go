package workload

import (
	"context"
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/stretchr/testify/require"
)

func TestValuesHaveExactSizeAndWriteID(t *testing.T) {
	for _, isIncompressible := range []bool{false, true} {
		for size := MinValueSize; size < 1500; size++ {
			value := Dataset{Seed: 1, ValueSize: size, IsIncompressible: isIncompressible}.GenerateValue(0xfe01)
			require.Len(t, value, size)
			id, ok := parseWriteID(value)
			require.True(t, ok)
			require.EqualValues(t, 0xfe01, id)
			if !isIncompressible && size >= 100 {
				require.True(t, json.Valid(value), "%s", value)
			}
		}
	}
}

func TestCompressibilityOfDatasets(t *testing.T) {
	computeRatio := func(dataset Dataset) float64 {
		var block []byte
		for id := range uint32(64) {
			block = append(block, dataset.GenerateValue(id)...)
		}
		return float64(len(block)) / float64(len(snappy.Encode(nil, block)))
	}
	require.InDelta(t, 2.4, computeRatio(Dataset{Seed: 1, ValueSize: 1 << 10}), 0.6)
	require.InDelta(t, 1, computeRatio(Dataset{Seed: 1, ValueSize: 15 << 10, IsIncompressible: true}), 0.01)
}

func TestSeedChangesKeysAndValues(t *testing.T) {
	first, second := Dataset{Seed: 1, ValueSize: 1024}, Dataset{Seed: 2, ValueSize: 1024}
	require.Equal(t, first.GenerateValue(7), first.GenerateValue(7))
	require.NotEqual(t, first.GenerateValue(7), second.GenerateValue(7))
	require.NotEqual(t, first.AppendKey(nil, 7), second.AppendKey(nil, 7))
}

func TestZipfFrequenciesFollowRank(t *testing.T) {
	const keyCount, drawCount = 1000, 1_000_000
	zipf, random := NewZipf(keyCount), rand.New(rand.NewPCG(1, 2))
	counts := make([]float64, keyCount)
	for range drawCount {
		counts[zipf.DrawKeyIndex(random)]++
	}
	require.NotContains(t, counts, 0.0)
	require.InEpsilon(t, math.Pow(10, zipfExponent), counts[0]/counts[9*scatterPrime%keyCount], 0.05)
}

func TestStallDoesNotShiftSchedule(t *testing.T) {
	collectGaps := func(stall time.Duration) (gaps []time.Duration) {
		var previous time.Duration
		for scheduledAt := range ScheduleArrivals(context.Background(), 10_000, rand.New(rand.NewPCG(1, 2))) {
			require.LessOrEqual(t, scheduledAt, GetTime())
			if gaps, previous = append(gaps, scheduledAt-previous), scheduledAt; len(gaps) == 20 {
				break
			}
			time.Sleep(stall)
		}
		return gaps[1:]
	}
	require.Equal(t, collectGaps(0), collectGaps(2*time.Millisecond))
}

// history is a ledger in which key 0 was saved at versions 2 and 4, and key 1 at version 3.
type history struct {
	*Ledger
	records []Record
}

func (h *history) sendWrite(keyIndex uint32, outcome Outcome, version uint64) Record {
	write, record := h.Begin(keyIndex, 0, time.Second)
	h.Complete(write, outcome, version)
	record.Version = version
	return record
}

func TestLedgerReportsEachWrongAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		answer   func(*history)
		expected string
	}{
		"correct answers": {answer: func(h *history) {
			h.CheckRead(1, Record{}, 2)
			h.CheckRead(0, h.records[0], 3)
			h.CheckRead(0, h.records[2], 4)
			h.CheckRecord(h.sendWrite(1, Unknown, 5))
		}},
		"corrupt value": {func(h *history) {
			h.records[0].Value[50] ^= 1
			h.CheckRecord(h.records[0])
		}, "never written"},
		"empty value": {func(h *history) { h.CheckRecord(Record{Version: 2}) }, "never written"},
		"value of another key": {func(h *history) {
			h.records[0].Key = h.records[1].Key
			h.CheckRecord(h.records[0])
		}, "which is for key"},
		"record of another key": {func(h *history) { h.CheckRead(1, h.records[0], 3) }, "returned key"},
		"changed version": {func(h *history) {
			h.records[0].Version = 9
			h.CheckRecord(h.records[0])
		}, "versions 2 and 9"},
		"version past the cursor": {func(h *history) { h.CheckRead(0, h.records[2], 3) }, "returned version 4"},
		"stale read":              {func(h *history) { h.CheckRead(0, h.records[0], 4) }, "missed version 4"},
		"lost write":              {func(h *history) { h.CheckRead(1, Record{}, 3) }, "missed version 3"},
		"visible refused write":   {func(h *history) { h.CheckRecord(h.sendWrite(1, Refused, 5)) }, "was refused"},
		"duplicate version":       {func(h *history) { h.sendWrite(1, Saved, 4) }, "share version 4"},
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			h := &history{Ledger: NewLedger(Dataset{KeyCount: 2, ValueSize: 200}, func(err error) { violation = err })}
			h.records = []Record{h.sendWrite(0, Saved, 2), h.sendWrite(1, Saved, 3), h.sendWrite(0, Saved, 4)}
			test.answer(h)
			h.Verify()
			if test.expected == "" {
				require.NoError(t, violation)
			} else {
				require.ErrorContains(t, violation, test.expected)
			}
		})
	}
}

func BenchmarkGenerateAndCheckWrite(b *testing.B) {
	ledger := NewLedger(Dataset{KeyCount: 2_000_000, ValueSize: 1 << 10}, func(err error) { b.Fatal(err) })
	zipf, random := NewZipf(2_000_000), rand.New(rand.NewPCG(1, 2))
	for version := uint64(2); b.Loop(); version++ {
		write, record := ledger.Begin(zipf.DrawKeyIndex(random), 0, time.Second)
		ledger.Complete(write, Saved, version)
		record.Version = version
		ledger.CheckRecord(record)
	}
}
