package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// ChunkSize is the size of a result of Source.ReadFile, except at the end of a file.
const ChunkSize = 2 << 20

// Source is a voter's archive, from which another one copies. A footer identifies a file.
type Source interface {
	// ListFiles describes the archive, with those of its files that overlap spans, which are disjoint and ascending.
	ListFiles(ctx context.Context, spans []Span) (Listing, error)
	// ReadFile returns a chunk of a file's body. It fails with ErrNotArchived if that file is gone or unreadable.
	ReadFile(ctx context.Context, footer []byte, offset uint64) ([]byte, error)
	// ReportDamage says that ReadFile has returned corrupt bytes.
	ReportDamage(ctx context.Context, footer []byte) error
}

// Listing describes an archive to another voter.
type Listing struct {
	Files []ListedFile
	// PurgeCursor is that of the latest purge that the archive has carried out.
	PurgeCursor uint64
	// StartCursor is where the archive's retention starts, or 0 if it keeps nothing.
	StartCursor uint64
	// Pending is the changes that the voter's store has, and no finished file yet. It ends at the store's cursor even if it is empty.
	Pending Span
	// IsComplete is true if no other voter had a change through Pending.LastCursor that this archive lacks and would retain.
	IsComplete bool
	// Required has the oldest change, and the size and the age at which the archive drops changes. The previous release leaves it zero.
	Required coverage.Extent
	// Backlog and IsArchiving are the results of Archive.GetBacklog.
	Backlog     float64
	IsArchiving bool
}

// ListedFile describes a finished file.
type ListedFile struct {
	Footer    []byte
	IsDamaged bool
}

// ListFiles implements Source. If spans overlap the unfinished file, Maintain finishes that for a later call.
func (a *Archive) ListFiles(_ context.Context, spans []Span) (Listing, error) {
	head := a.options.Store.GetHead() // First, so that current has the file of each change that the pin has released for trimming.
	current := a.published.Load()
	if !current.isLoaded {
		return Listing{}, errors.New("the archive has not loaded its files yet")
	}
	listing := Listing{PurgeCursor: current.purgeCursor, StartCursor: current.startCursor, IsComplete: len(spans) > 0 && current.isComplete(head)}
	switch {
	case current.maxSize <= 0:
		listing.Pending = Span{head.Cursor, head.Cursor}
	case current.unfinished != nil:
		listing.Pending = Span{current.unfinished.AfterCursor, head.Cursor}
	default:
		listing.Pending = Span{max(current.durableCursor, head.TrimCursor), head.Cursor}
	}
	if current.unfinished != nil && spanSet(spans).findNewestCursor(current.unfinished.Span) != 0 {
		a.requestedCursor.Store(current.unfinished.LastCursor)
	}
	listing.Backlog, listing.IsArchiving = a.GetBacklog()
	if len(spans) > 0 {
		listing.Required = a.getRequiredExtent(current)
	}
	for _, file := range current.files {
		if spanSet(spans).findNewestCursor(file.Span) != 0 {
			listing.Files = append(listing.Files, ListedFile{Footer: file.footer, IsDamaged: file.isDamaged.Load()})
		}
	}
	return listing, nil
}

// ReadFile implements Source.
func (a *Archive) ReadFile(_ context.Context, footer []byte, offset uint64) ([]byte, error) {
	file := a.published.Load().findFooter(footer)
	if file == nil || offset >= file.getBodySize() {
		return nil, fmt.Errorf("no file has that footer and offset %d: %w", offset, ErrNotArchived)
	}
	data, err := a.directory.ReadFromDevice(file.name, int64(offset), int(min(ChunkSize, file.getBodySize()-offset)), new(segment.Buffer))
	if err != nil {
		if a.holdsFile(file) {
			a.markDamaged(file, err)
		}
		return nil, fmt.Errorf("%w: %w", ErrNotArchived, err)
	}
	return data, nil
}

// ReportDamage implements Source.
func (a *Archive) ReportDamage(_ context.Context, footer []byte) error {
	if file := a.published.Load().findFooter(footer); file != nil {
		a.markDamaged(file, errors.New("another voter's copy of it is corrupt"))
	}
	return nil
}

func (c *contents) findFooter(footer []byte) *summary {
	for _, file := range c.files {
		if bytes.Equal(file.footer, footer) {
			return file
		}
	}
	return nil
}
