// Package coverage decides whether one voter's archive makes another's dispensable. See journal/history-coverage.md.
package coverage

import "time"

// Extent describes how far back an archive reaches. The zero Extent is no history.
type Extent struct {
	// AfterCursor precedes the oldest change.
	AfterCursor uint64
	// Size is in bytes.
	Size int64
	// MaxAge is a limit of the age within which no change is missing, or 0.
	MaxAge time.Duration
}

// Summary is what a voter reports about its archive.
type Summary struct {
	// Held is the newest part of the archive that lacks no change which another voter may have.
	Held Extent
	// Required has the archive's oldest change, and the size and the age at which it drops changes itself.
	Required Extent
	// LacksOldHistory is false only if the archive has every change that another voter may have, whatever that one's limits are.
	LacksOldHistory bool
	// IsUnknown is true for a voter of the previous release, which reports none of the other fields.
	IsUnknown bool
}

// ContainsExtent reports whether e has the oldest change of other. It is false if either is zero.
func (e Extent) ContainsExtent(other Extent) bool {
	return e.AfterCursor != 0 && e.AfterCursor <= other.AfterCursor
}

// CoversExtent reports whether e has the oldest change of required, or reaches one of its limits.
// The limits keep the result true among equal archives that drop their oldest files at different times.
func (e Extent) CoversExtent(required Extent) bool {
	if e.AfterCursor == 0 || required.AfterCursor == 0 {
		return required.AfterCursor == 0
	}
	return e.AfterCursor <= required.AfterCursor || e.Size >= required.Size || e.MaxAge >= required.MaxAge
}
