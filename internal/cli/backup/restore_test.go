package backup_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
)

var restoreTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

func chooseStartCursor(backupCursor, requestedCursor uint64, now time.Time) (uint64, error) {
	source := &backup.Backup{Summary: backup.Summary{Header: &api.Header{Cursor: backupCursor}}}
	return source.ChooseStartCursor(requestedCursor, now)
}

// No input shows that a clock is ahead, so the fault model requires that most are right (K20).
func TestStartCursorFollowsAClockThatIsAhead(t *testing.T) {
	for _, now := range []time.Time{restoreTime.Add(time.Hour), restoreTime} {
		cursor, err := chooseStartCursor(5, 0, now)
		require.NoError(t, err)
		require.EqualValues(t, now.UnixMicro(), cursor)
	}
}

func TestStartCursorFlagReplacesOnlyAClockThatIsBehind(t *testing.T) {
	futureCursor, unsetTime := uint64(restoreTime.Add(time.Hour).UnixMicro()), time.Unix(1e6, 0)
	for _, testCase := range []struct {
		backupCursor, requestedCursor uint64
		now                           time.Time
		expectedError                 string
	}{
		{5, futureCursor, restoreTime, "omit the flag"},
		{5, 0, restoreTime.AddDate(100, 0, 0), "set the clock"},
		{5, 0, unsetTime, "set the clock, or pass --start-cursor"},
		{5, futureCursor, unsetTime, ""},
		{futureCursor, 0, restoreTime, "set the clock, or pass --start-cursor"},
		{futureCursor, futureCursor, restoreTime, "expected more than the backup's cursor"},
		{futureCursor, 1 << 53, restoreTime, "at most"},
		{futureCursor, futureCursor + 1, restoreTime, ""},
	} {
		cursor, err := chooseStartCursor(testCase.backupCursor, testCase.requestedCursor, testCase.now)
		if testCase.expectedError != "" {
			require.ErrorContains(t, err, testCase.expectedError)
			continue
		}
		require.NoError(t, err)
		require.Equal(t, testCase.requestedCursor, cursor)
	}
}
