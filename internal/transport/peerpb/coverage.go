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
