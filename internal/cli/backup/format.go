// Package backup copies a running cluster's state at one cursor to a file, and
// reads it back for a restore.
//
// Copying all values can take longer than a node retains history, so a backup
// has two sections, both in key order:
//
//   - The base section has every record, read at whatever cursor the node had
//     reached. Its first page's cursor is the base cursor.
//   - The final section has every key at the backup's cursor, but only the values
//     that are newer than the base cursor. An older value did not change while
//     the base section was read, so it is there.
//
// The file is the line "tidemark backup 1" followed by frames:
//
//	size uint32 | checksum uint64 | api.ListResponse
//
// Integers are little-endian. A checksum is the XXH3 of the page, seeded with
// the previous checksum. A page without next_key ends its section.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/api"
)

const (
	fileHeader      = "tidemark backup 1\n"
	frameHeaderSize = 12
	// maxFrameSize bounds the allocation for a corrupt size field.
	maxFrameSize = 64 << 20
)

type frameWriter struct {
	output   io.Writer
	checksum uint64
	buffer   []byte
}

func (w *frameWriter) writePage(page *api.ListResponse) error {
	size := page.SizeVT()
	if size > maxFrameSize {
		return fmt.Errorf("page has %d bytes; the limit is %d", size, maxFrameSize)
	}
	w.buffer = slices.Grow(w.buffer[:0], frameHeaderSize+size)[:frameHeaderSize+size]
	if _, err := page.MarshalToSizedBufferVT(w.buffer[frameHeaderSize:]); err != nil {
		return err
	}
	w.checksum = xxh3.HashSeed(w.buffer[frameHeaderSize:], w.checksum)
	binary.LittleEndian.PutUint32(w.buffer, uint32(size))
	binary.LittleEndian.PutUint64(w.buffer[4:], w.checksum)
	_, err := w.output.Write(w.buffer)
	return err
}

// frameReader reads consecutive frames. A copy continues from the same position.
type frameReader struct {
	file     io.ReaderAt
	offset   int64
	checksum uint64
}

func newFrameReader(file io.ReaderAt) (frameReader, error) {
	reader := frameReader{file: file}
	header, err := reader.readBytes(len(fileHeader))
	if errors.Is(err, errTruncated) || err == nil && string(header) != fileHeader {
		err = errors.New("not a Tidemark backup of format version 1")
	}
	return reader, err
}

var errTruncated = errors.New("the backup is truncated")

func (r *frameReader) readBytes(size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := r.file.ReadAt(data, r.offset)
	r.offset += int64(count)
	if count == size {
		return data, nil
	} else if errors.Is(err, io.EOF) {
		err = fmt.Errorf("%w at byte %d", errTruncated, r.offset)
	}
	return nil, err
}

func (r *frameReader) readPage() (*api.ListResponse, error) {
	errCorrupt := fmt.Errorf("the backup is corrupt in the frame at byte %d", r.offset)
	header, err := r.readBytes(frameHeaderSize)
	if err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > maxFrameSize {
		return nil, errCorrupt
	}
	data, err := r.readBytes(int(size))
	if err != nil {
		return nil, err
	}
	r.checksum = xxh3.HashSeed(data, r.checksum)
	page := &api.ListResponse{}
	if r.checksum != binary.LittleEndian.Uint64(header[4:]) || page.UnmarshalVT(data) != nil {
		return nil, errCorrupt
	}
	return page, nil
}

// readSection yields the pages of the section at the reader's position.
func (r *frameReader) readSection(yield func(*api.ListResponse, error) bool) {
	for {
		page, err := r.readPage()
		if !yield(page, err) || len(page.GetNextKey()) == 0 {
			return
		}
	}
}
