// Package coverage decides whether one voter's archive makes another's dispensable. See journal/history-coverage.md.
package coverage

import "time"

// Extent describes how far back an archive reaches, which shows whether a new disk is large enough. The zero Extent is no history.
type Extent struct {
	// AfterCursor precedes the oldest change.
	AfterCursor uint64
	// Size is in bytes.
	Size int64
	// MaxAge is a limit of the age within which no change is missing, or 0.
	MaxAge time.Duration
}

// CoversExtent reports whether e has the oldest change of required, or reaches one of its limits.
// The limits keep the result true among equal archives that drop their oldest files at different times.
func (e Extent) CoversExtent(required Extent) bool {
	if e.AfterCursor == 0 || required.AfterCursor == 0 {
		return required.AfterCursor == 0
	}
	return e.AfterCursor <= required.AfterCursor || e.Size >= required.Size || e.MaxAge >= required.MaxAge
}
