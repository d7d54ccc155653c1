package history

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/store/archive"
)

// failedArchive is the backlog of a fakeSource that does not archive.
const failedArchive = -1

type fakeSource struct {
	archive.Source
	backlog float64
}

func (s fakeSource) ListFiles(context.Context, []archive.Span) (archive.Listing, error) {
	return archive.Listing{Backlog: max(s.backlog, 0), IsArchiving: s.backlog != failedArchive}, nil
}

func TestBacklogIsThatOfHalfOfTheWorkingArchives(t *testing.T) {
	for expected, backlogs := range map[float64][]float64{
		0.1: {0.9, 0.1, 0},
		0.2: {0, 0.2, 0.9},
		0.3: {0.9, 0.9, 0.9, 0.3, 0, 0},
		0.4: {failedArchive, failedArchive, 0.4},
		0:   {failedArchive, failedArchive, failedArchive},
	} {
		var sources []archive.Source
		for _, backlog := range backlogs {
			sources = append(sources, fakeSource{backlog: backlog})
		}
		require.Equal(t, expected, measureBacklog(t.Context(), sources), "backlogs %v", backlogs)
	}
}
