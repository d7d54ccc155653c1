package store_test

import (
	"bytes"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/store"
)

const secret = "hunter2-correct-horse"

func useDefaultLimits(options *store.Options) {
	options.Retention, options.SegmentSize, options.CheckpointInterval, options.PurgeInterval = store.Retention{}, 0, 0, 0
	options.GetSpareDiskSize = func() int64 { return 1 << 40 }
}

// runIdle applies what is pending, and then only heartbeats for duration.
func (f *fixture) runIdle(duration time.Duration) {
	const step = 20 * time.Second
	for range duration / step {
		f.model.appendBatch()
		f.applyAll()
		f.clock.Advance(step)
		f.maintainUntilIdle()
		f.syncStore()
	}
}

func (f *fixture) compactHistory() {
	f.model.appendPut("key/last", "value")
	f.model.appendCompact(f.model.journal.GetCursor())
	f.runIdle(2 * time.Minute)
}

func TestDeletedRecordLeavesEveryFile(t *testing.T) {
	for location, moveValue := range map[string]func(*fixture){
		"the segment of the compact request": func(*fixture) {},
		"an earlier log segment":             func(f *fixture) { f.runIdle(time.Minute) },
		"a values segment and a checkpoint":  (*fixture).compactHistory,
		"the files of an earlier process":    func(f *fixture) { f.compactHistory(); f.cutPower() },
	} {
		for cause, trimHistory := range map[string]func(*fixture){
			"request":   (*fixture).compactHistory,
			"retention": func(f *fixture) { f.runIdle(time.Hour + 2*time.Minute) },
		} {
			t.Run(location+"/"+cause, func(t *testing.T) {
				f := newFixture(t, newModel(1), useDefaultLimits)
				f.model.journal.Upgrade(batch.LatestFormatVersion)
				f.model.appendPut("key/live", string(f.model.drawBytes(100_000)))
				f.model.appendPut(secret, secret)
				moveValue(f)
				f.model.appendBatch([]batchtest.Write{{Key: secret}})
				trimHistory(f)
				require.Empty(t, f.disk.FindText(secret))
				f.verifyStore()
				f.cutPower()
				require.Equal(t, f.model.getLastIndex(), f.GetHead().Index)
				f.verifyStore()
			})
		}
	}
}

func TestIdleStoreStopsPurging(t *testing.T) {
	f := newFixture(t, newModel(1), useDefaultLimits)
	f.model.appendRandomBatches(50)
	f.runIdle(time.Hour + 5*time.Minute)
	expected := f.GetStats().Counters
	f.runIdle(10 * time.Minute)
	require.Equal(t, expected, f.GetStats().Counters)
}

func TestUpgradeRetiresDictionaries(t *testing.T) {
	m := newModel(1)
	source, lagging, joiner := newFixture(t, m, useDefaultLimits), newFixture(t, m, useDefaultLimits), newFixture(t, m, useDefaultLimits)
	phrase := m.drawBytes(200)
	m.journal.AddDictionary(append([]byte(secret), phrase...))
	for number := range 10 {
		m.appendPut(fmt.Sprint("key/", number), string(bytes.Repeat(phrase, 1+number%2)))
	}
	source.compactHistory()
	lagging.runIdle(2 * time.Minute)
	require.NotEmpty(t, source.disk.FindText(secret), "release 0.1.0 needs the dictionary until the upgrade")
	require.Less(t, len(source.ReadValues([]store.ValueRef{{Key: []byte("key/0"), Version: 2}})[0]), len(phrase)/2)

	m.journal.Upgrade(batch.FormatVersion2)
	source.runIdle(time.Minute)
	for _, receiver := range []*fixture{joiner, lagging} {
		receiver.installFrom(source)
	}
	require.True(t, lagging.GetHead().IsComplete())
	joiner.fillFrom(source, math.MaxInt)
	joiner.syncStore()
	require.Empty(t, joiner.disk.FindText(secret))

	for _, f := range []*fixture{source, lagging, joiner} {
		f.compactHistory()
		require.Empty(t, f.disk.FindText(secret))
		f.cutPower()
		f.verifyStore()
	}
}
