package peerpb

import (
	"time"

	"github.com/dosmark/tidemark/internal/model/coverage"
)

// EncodeHistoryExtent returns nil for the zero extent.
func EncodeHistoryExtent(extent coverage.Extent) *HistoryExtent {
	if extent == (coverage.Extent{}) {
		return nil
	}
	return &HistoryExtent{AfterCursor: extent.AfterCursor, SizeBytes: extent.Size, MaxAgeNs: int64(extent.MaxAge)}
}

// DecodeHistoryExtent returns the zero extent for nil.
func DecodeHistoryExtent(encoded *HistoryExtent) coverage.Extent {
	return coverage.Extent{AfterCursor: encoded.GetAfterCursor(), Size: encoded.GetSizeBytes(), MaxAge: time.Duration(encoded.GetMaxAgeNs())}
}

// EncodeHistoryCoverage returns nil for nil.
func EncodeHistoryCoverage(summary *coverage.Summary) *HistoryCoverage {
	if summary == nil {
		return nil
	}
	encoded := &HistoryCoverage{
		Damaged: encodeCoverageSpans(summary.Damaged), Irreparable: encodeCoverageSpans(summary.Irreparable), Absent: encodeCoverageSpans(summary.Absent),
		MayHaveMore: summary.MayHaveMore, MaxSizeBytes: summary.MaxSize, MaxAgeNs: int64(summary.MaxAge), ExpiredCursor: summary.ExpiredCursor,
		PurgeCursor: summary.PurgeCursor, TrimCursor: summary.TrimCursor, StoreCursor: summary.StoreCursor,
	}
	for _, run := range summary.Runs {
		encoded.Runs = append(encoded.Runs, &HistoryRun{AfterCursor: run.AfterCursor, LastCursor: run.LastCursor, NewerSizeBytes: run.NewerSize})
	}
	return encoded
}

// DecodeHistoryCoverage returns nil for nil.
func DecodeHistoryCoverage(encoded *HistoryCoverage) *coverage.Summary {
	if encoded == nil {
		return nil
	}
	summary := &coverage.Summary{
		Damaged: decodeCoverageSpans(encoded.Damaged), Irreparable: decodeCoverageSpans(encoded.Irreparable), Absent: decodeCoverageSpans(encoded.Absent),
		MayHaveMore: encoded.MayHaveMore, MaxSize: encoded.MaxSizeBytes, MaxAge: time.Duration(encoded.MaxAgeNs), ExpiredCursor: encoded.ExpiredCursor,
		PurgeCursor: encoded.PurgeCursor, TrimCursor: encoded.TrimCursor, StoreCursor: encoded.StoreCursor,
	}
	for _, run := range encoded.Runs {
		summary.Runs = append(summary.Runs, coverage.Run{Span: coverage.Span{AfterCursor: run.AfterCursor, LastCursor: run.LastCursor}, NewerSize: run.NewerSizeBytes})
	}
	return summary
}

func encodeCoverageSpans(spans []coverage.Span) (encoded []*CursorSpan) {
	for _, span := range spans {
		encoded = append(encoded, &CursorSpan{AfterCursor: span.AfterCursor, LastCursor: span.LastCursor})
	}
	return encoded
}

func decodeCoverageSpans(encoded []*CursorSpan) (spans []coverage.Span) {
	for _, span := range encoded {
		spans = append(spans, coverage.Span{AfterCursor: span.AfterCursor, LastCursor: span.LastCursor})
	}
	return spans
}
