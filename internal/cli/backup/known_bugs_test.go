package backup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

func TestRestoreStartsAboveAnEarlierOneThatWasAheadOnMostVoters(t *testing.T) {
	source, now := &backup.Backup{Summary: backup.Summary{Header: &api.Header{Cursor: 5}}}, time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)
	firstCursor, err := source.ChooseStartCursor(0, now.Add(time.Hour))
	require.NoError(t, err)
	secondCursor, err := source.ChooseStartCursor(0, now.Add(time.Minute))
	require.NoError(t, err)
	if secondCursor <= firstCursor {
		err = fmt.Errorf("the second restore starts at cursor %d, expected more than %d", secondCursor, firstCursor)
	}
	knownbug.ExpectFailure(t, "K20", err, "the second restore starts at cursor")
}
