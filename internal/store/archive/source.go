package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/store/segment"
)

// chunkSize is the size of a result of Source.ReadFile, except at the end of a file.
const chunkSize = 2 << 20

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
	// Pending is the changes that the voter's store has, and no finished file yet.
	Pending Span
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
	current, head := a.published.Load(), a.options.Store.GetHead()
	listing := Listing{PurgeCursor: current.purgeCursor, StartCursor: current.startCursor}
	if current.maxSize > 0 {
		listing.Pending = Span{max(current.durableCursor, head.TrimCursor), head.Cursor}
	}
	if current.unfinished != nil && spanSet(spans).findNewestCursor(current.unfinished.Span) != 0 {
		a.requestedCursor.Store(current.unfinished.LastCursor)
	}
	listing.Backlog, listing.IsArchiving = a.GetBacklog()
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
	data, err := a.directory.ReadFromDevice(file.name, int64(offset), int(min(chunkSize, file.getBodySize()-offset)), new(segment.Buffer))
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
