package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/time/rate"
)

// copyFile adds a byte-for-byte copy of a file that source listed after the purge at purgeCursor. If the archive
// holds a damaged file with the same footer, only the corrupt parts come from source, so two damaged files can repair each other.
func (a *Archive) copyFile(ctx context.Context, source Source, offered *summary, purgeCursor uint64) error {
	unlimited := rate.NewLimiter(rate.Inf, 0)
	needed := []extent{{size: offered.getBodySize()}}
	if held := a.published.Load().findFooter(offered.footer); held != nil {
		corrupt, err := a.findCorruptExtents(ctx, held, unlimited)
		if offered.isDamaged.Load() {
			a.nextMergeUptime = a.options.Store.GetHead().Uptime + mergeRetryInterval
		}
		if err == nil {
			needed = corrupt
		} else if offered.isDamaged.Load() {
			return nil // The unreadable file may have what is corrupt on source.
		}
	}
	file := new(*offered)
	file.name, file.isDamaged = copiedName, new(atomic.Bool)
	if err := a.writeCopy(ctx, source, file, needed, purgeCursor); errors.Is(err, errPurged) {
		return nil
	} else if err != nil {
		return err
	}
	corrupt, err := a.findCorruptExtents(ctx, file, unlimited)
	if err != nil {
		return errors.Join(err, a.directory.Remove(file.name))
	}
	file.isDamaged.Store(len(corrupt) > 0)
	if err := a.installCopy(file, purgeCursor); err != nil {
		return err
	}
	isFromSource := func(part extent) bool { return slices.ContainsFunc(needed, part.isWithin) }
	if slices.ContainsFunc(corrupt, isFromSource) {
		return source.ReportDamage(ctx, file.footer)
	}
	return nil
}

func (a *Archive) writeCopy(ctx context.Context, source Source, file *summary, needed []extent, purgeCursor uint64) error {
	writer, err := a.directory.Create(file.name)
	if err != nil {
		return err
	}
	for offset := uint64(0); offset < file.getBodySize(); offset += ChunkSize {
		data, err := a.mergeChunk(ctx, source, file.footer, extent{offset: offset, size: min(ChunkSize, file.getBodySize()-offset)}, needed)
		if err == nil && offset+ChunkSize < file.getBodySize() { // After the last chunk, installCopy checks that.
			err = checkPurge(a.options.Store.Reader, purgeCursor)
		}
		if err != nil {
			writer.Abort()
			return err
		}
		writer.Append(data)
	}
	return writer.Finish(file.footer)
}

// mergeChunk takes the needed parts of chunk from source, and the others from this archive's own file.
func (a *Archive) mergeChunk(ctx context.Context, source Source, footer []byte, chunk extent, needed []extent) (remote []byte, err error) {
	if slices.ContainsFunc(needed, func(part extent) bool { return part.intersect(chunk).size > 0 }) {
		remote, err = source.ReadFile(ctx, footer, chunk.offset)
		if err == nil && uint64(len(remote)) != chunk.size {
			err = fmt.Errorf("the chunk at offset %d has %d bytes, expected %d", chunk.offset, len(remote), chunk.size)
		}
		if err != nil || slices.ContainsFunc(needed, chunk.isWithin) {
			return remote, err
		}
	}
	local, err := a.ReadFile(ctx, footer, chunk.offset)
	if err != nil {
		return nil, err
	}
	for _, part := range needed {
		if common := part.intersect(chunk); common.size > 0 {
			start := common.offset - chunk.offset
			copy(local[start:], remote[start:][:common.size])
		}
	}
	return local, nil
}

// installCopy removes file instead if a purge has followed the one at purgeCursor.
func (a *Archive) installCopy(file *summary, purgeCursor uint64) error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.options.Store.GetHead().GetPurgeCursor() != purgeCursor {
		return a.directory.Remove(file.name)
	}
	if err := a.installFile(file); err != nil {
		return err
	}
	a.publishContents()
	a.options.Logger.Info("copied history from other voters", "after_cursor", file.AfterCursor, "last_cursor", file.LastCursor)
	return a.directory.Sync()
}
