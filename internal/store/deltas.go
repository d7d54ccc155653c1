package store

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/compression"
)

// ReadBase implements batch.BaseReader. Unlike Get, it finds a version from before
// the trim point for as long as the key had that version at a retained cursor.
func (r *keyReader) ReadBase(base *compression.Base, key []byte, version uint64) (err error) {
	readLock := r.mutex.RLock()
	head := r.GetHead()
	source, recentCursor := r.newSource(r.index.Get(key, version)), r.journal.patches.recentCursor
	readLock.Unlock()
	switch {
	case version > head.Cursor:
		return fmt.Errorf("%w: cursor %d is after %d", ErrFutureCursor, version, head.Cursor)
	case !source.IsLive() || source.Version != version:
		return fmt.Errorf("the store does not retain version %d of the key", version)
	}
	base.Size, base.Version, base.MinOriginVersion = int(source.ValueSize), version, max(recentCursor, head.TrimCursor, head.GetPurgeCursor())
	if source.segment != nil && !source.IsUnreadable && len(head.Dictionaries) == 0 {
		base.Data, err = source.segment.AppendRange(base.Data[:0], source.Location.Offset, source.GetStoredSize())
		if err == nil {
			return nil
		}
	}
	base.Data, err = r.values.appendValue(base.Data[:0], key, source, formDecoded)
	return err
}
