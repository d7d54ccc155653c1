package archive

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// startMarkerName is the file that holds a startMarker.
var startMarkerName = segment.Name{Stem: "start", Kind: segment.KindMarker}

// startMarker has Archive.startCursor, the result of getUncopiableCursor, and Archive.isNew.
type startMarker struct {
	startCursor, uncopiableCursor uint64
	isNew                         bool
}

func encodeStartMarker(marker startMarker) []byte {
	footer := appendUvarints(nil, marker.startCursor, marker.uncopiableCursor)
	if marker.isNew {
		footer = appendUvarints(footer, 1)
	}
	return footer
}

func decodeStartMarker(footer []byte) (marker startMarker) {
	decoder := wire.NewDecoder(footer, 0)
	marker.startCursor = decoder.ReadUvarint()
	marker.uncopiableCursor = marker.startCursor
	if decoder.HasRemaining() { // The previous release neither writes nor reads these fields.
		marker.uncopiableCursor = decoder.ReadUvarint()
	}
	marker.isNew = decoder.HasRemaining() && decoder.ReadUvarint() == 1
	return marker
}

// loadFiles is not part of Open, because it would delay a voter's start.
func (a *Archive) loadFiles() error {
	if len(a.unloaded) == 0 {
		return nil
	}
	recoveredHead, err := a.options.Store.GetRecoveredHead()
	if err != nil {
		return err
	}
	for ; len(a.unloaded) > 0; a.unloaded = a.unloaded[1:] {
		switch name := a.unloaded[0]; name {
		case startMarkerName:
		case builtName, copiedName:
			err = a.directory.Remove(name)
		default:
			err = a.loadFile(name, recoveredHead)
		}
		if err != nil {
			return err
		}
	}
	// Without a readable marker, the archive starts at its oldest file.
	if footer, err := a.directory.ReadFooter(startMarkerName); err == nil {
		a.savedMarker = decodeStartMarker(footer)
		a.startCursor = min(a.savedMarker.startCursor, recoveredHead.Cursor)
		a.isNew = a.savedMarker.isNew
		a.markUncopiable(min(a.savedMarker.uncopiableCursor, recoveredHead.Cursor))
	}
	return nil
}

func (a *Archive) loadFile(name segment.Name, recoveredHead *store.Head) error {
	a.lastID = max(a.lastID, name.ID)
	file, err := readSummary(a.directory, name)
	switch {
	case vfs.IsUnreadable(err):
		a.options.Logger.Warn("skipping a history file that cannot be read", "file", name.String(), "error", err)
		span, err := parseSpanName(name)
		if err != nil {
			span = Span{batch.Genesis.Cursor, recoveredHead.Cursor}
		}
		if span.LastCursor > recoveredHead.Cursor {
			return a.directory.Remove(name)
		}
		a.unread = append(a.unread, &summary{name: name, Span: span, lastUptime: recoveredHead.Uptime})
		return nil
	case errors.Is(err, segment.ErrCorrupt):
		a.options.Logger.Warn("removing a history file that is corrupt", "file", name.String(), "error", err)
		return a.directory.Remove(name)
	case err != nil:
		return err
	// A forced quorum can replace changes that the store has lost. Otherwise they are archived again.
	case file.clusterID != getOriginID(file, recoveredHead), file.LastCursor > recoveredHead.Cursor:
		a.options.Logger.Warn("removing a history file that does not match the store", "file", name.String(),
			"after_cursor", file.AfterCursor, "last_cursor", file.LastCursor, "store_cursor", recoveredHead.Cursor)
		return a.directory.Remove(name)
	}
	a.insertFile(file)
	a.cursor, a.startCursor = max(a.cursor, file.LastCursor), min(a.startCursor, file.AfterCursor)
	return nil
}

// installFile gives a finished file its final name, and adds it in place of any file that had that name.
func (a *Archive) installFile(file *summary) error {
	name := file.getSpanName()
	if index := slices.IndexFunc(a.files, file.hasSameContent); index >= 0 {
		name = a.files[index].name
	} else if !a.options.Store.GetHead().GetFeatures().HasHistorySpanNames {
		a.lastID++
		name = segment.Name{ID: a.lastID, Kind: segment.KindHistory}
	}
	if err := a.directory.Rename(file.name, name); err != nil {
		return errors.Join(err, a.directory.Remove(file.name))
	}
	file.name = name
	a.forgetFile(name)
	a.insertFile(file)
	return nil
}

func (a *Archive) insertFile(file *summary) {
	index, _ := slices.BinarySearchFunc(a.files, file, func(a, b *summary) int { return cmp.Compare(a.LastCursor, b.LastCursor) })
	a.files = slices.Concat(a.files[:index], []*summary{file}, a.files[index:])
}

func (a *Archive) forgetFile(name segment.Name) {
	hasName := func(file *summary) bool { return file.name == name }
	a.files, a.unread = slices.DeleteFunc(slices.Clone(a.files), hasName), slices.DeleteFunc(slices.Clone(a.unread), hasName)
}

func (a *Archive) removeFile(file *summary) error {
	err := a.directory.Remove(file.name)
	if err == nil {
		a.forgetFile(file.name)
	}
	return err
}

// removeFiles removes those of files that isSelected accepts, from the newest.
func (a *Archive) removeFiles(files []*summary, isSelected func(*summary) bool) error {
	for _, file := range slices.Backward(files) {
		if !isSelected(file) {
			continue
		}
		if err := a.removeFile(file); err != nil {
			return err
		}
	}
	return nil
}

func (a *Archive) saveStartMarker() error {
	if a.isNew && a.isDiskTooSmall() { // After a restart, the missing changes are pending until the other voters answer again.
		return a.writeStartMarker(startMarker{startCursor: a.startCursor, isNew: true})
	}
	return a.writeStartMarker(startMarker{a.startCursor, a.getUncopiableCursor(), a.isNew})
}

// writeStartMarker does nothing if the file has marker already.
func (a *Archive) writeStartMarker(marker startMarker) error {
	if a.savedMarker == marker {
		return nil
	}
	writer, err := a.directory.Create(startMarkerName)
	if err != nil {
		return err
	}
	if err := writer.Finish(encodeStartMarker(marker)); err != nil {
		return err
	}
	a.savedMarker = marker
	return a.directory.Sync()
}

// removeStartMarker is for an archive that keeps nothing, whose start moves with each change.
func (a *Archive) removeStartMarker() error {
	if a.savedMarker == (startMarker{}) {
		return nil
	}
	a.savedMarker = startMarker{}
	return a.directory.Remove(startMarkerName)
}
