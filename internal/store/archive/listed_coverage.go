package archive

import (
	"context"

	"github.com/dosmark/tidemark/internal/model/coverage"
)

// FetchCoverage returns the changes that source lists as intact, or nil if it fails. It is for a voter of the previous
// release, which reports no coverage.Summary. The result has no limits, so it shows only what source covers.
func FetchCoverage(ctx context.Context, source Source) *coverage.Summary {
	unfinished, err := source.ListFiles(ctx, nil)
	if err != nil {
		return nil
	}
	// A request for newer changes would make source finish a file.
	listing, err := source.ListFiles(ctx, []Span{{LastCursor: unfinished.Pending.AfterCursor}})
	if err != nil {
		return nil
	}
	var listed contents
	var whole spanSet
	for _, entry := range listing.Files {
		if file, err := decodeFooter(entry.Footer); err == nil && !entry.IsDamaged && file.isWhole() {
			listed.files, whole = append(listed.files, file), whole.addSpan(file.Span)
		}
	}
	if unfinished.IsArchiving {
		whole = whole.addSpan(Span{unfinished.Pending.AfterCursor, coverage.MaxCursor})
	}
	return &coverage.Summary{Runs: listed.convertToRuns(whole), StoreCursor: listing.Pending.LastCursor}
}
