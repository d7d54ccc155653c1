package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store"
)

func TestExportPinOutlastsMinAgeWhenWritesExceedTheLimitsAtOnce(t *testing.T) {
	source := newFixture(t, newModel(1), func(options *store.Options) { options.Retention = store.Retention{MinAge: time.Second, MaxChanges: 1} })
	require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
	export := source.startExport()
	for range 10 {
		require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
	}
	source.clock.Advance(3 * time.Second)
	source.maintainUntilIdle()
	require.Equal(t, export.Head.Index, source.GetHead().TrimIndex)

	source.clock.Advance(2 * time.Second)
	source.maintainUntilIdle()
	require.Greater(t, source.GetHead().TrimIndex, export.Head.Index)
}

func TestReadPinDoesNotShortenAnExportPin(t *testing.T) {
	source := newFixture(t, newModel(1), func(options *store.Options) { options.Retention = store.Retention{MinAge: time.Second, MaxChanges: 1} })
	require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
	export := source.startExport()
	source.RetainCursor(export.Head.Cursor)
	for range 10 {
		require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
	}
	source.clock.Advance(3 * time.Second)
	source.maintainUntilIdle()
	require.Equal(t, export.Head.Index, source.GetHead().TrimIndex)
}

// K693: an export's pin has no limit on age, unlike a read's.
func TestAgeLimitOfAReadPinDoesNotEndAnExportPin(t *testing.T) {
	for _, hasReadPin := range []bool{false, true} {
		source := newFixture(t, newModel(1), func(options *store.Options) {
			options.Retention = store.Retention{MaxAge: time.Second, MaxChanges: 1000, MaxBytes: 1 << 20}
		})
		require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
		export := source.startExport()
		require.NoError(t, source.Apply(source.model.appendPut("key", "value")))
		source.clock.Advance(time.Minute)
		if hasReadPin {
			source.RetainCursor(export.Head.Cursor)
		}
		source.maintainUntilIdle()
		require.Equal(t, export.Head.Index, source.GetHead().TrimIndex, "hasReadPin is %v", hasReadPin)
	}
}
