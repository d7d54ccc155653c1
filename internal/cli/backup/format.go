// Package backup copies a running cluster's state at one cursor to a file, and
// reads it back for a restore.
//
// The file is the line "tidemark backup 4" followed by frames:
//
//	size uint32 | checksum uint64 | message
//
// Integers are little-endian. A checksum is the XXH3 of the message, seeded with
// the previous checksum, or for the first frame with the XXH3 of that line.
//
// The messages are those of the node's api.BackupResponse stream, up to the one with an end, except that each
// record of the tail has a message of its own. The request IDs follow, as a sequence of
// api.ExportRequestIDsResponse of which only the last has no chunk.
//
// read_sections.go describes versions 1 to 3.
package backup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
)

const (
	frameHeaderSize = 12
	// maxFrameSize bounds the allocation for a corrupt size field. The largest frame holds the cluster state.
	maxFrameSize = batch.MaxClusterStateSize
)

func formatFileHeader(version uint32) string { return fmt.Sprintf("tidemark backup %d\n", version) }

func computeInitialChecksum(version uint32) uint64 {
	if version < batch.FormatVersion3 {
		return 0
	}
	return xxh3.HashString(formatFileHeader(version))
}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

type frameWriter struct {
	output   io.Writer
	checksum uint64
	buffer   []byte
	// fileHeader is written with the first frame, so that output stays empty if the first read fails.
	fileHeader string
	// offset is the number of bytes written.
	offset int64
}

func newFrameWriter(output io.Writer, version uint32) *frameWriter {
	return &frameWriter{output: output, checksum: computeInitialChecksum(version), fileHeader: formatFileHeader(version)}
}

func (w *frameWriter) writeFrame(content message) error {
	size := content.SizeVT()
	if size > maxFrameSize {
		return fmt.Errorf("frame has %d bytes; the limit is %d", size, maxFrameSize)
	}
	w.buffer = slices.Grow(w.buffer[:0], frameHeaderSize+size)[:frameHeaderSize+size]
	if _, err := content.MarshalToSizedBufferVT(w.buffer[frameHeaderSize:]); err != nil {
		return err
	}
	w.checksum = xxh3.HashSeed(w.buffer[frameHeaderSize:], w.checksum)
	binary.LittleEndian.PutUint32(w.buffer, uint32(size))
	binary.LittleEndian.PutUint64(w.buffer[4:], w.checksum)
	if w.offset == 0 {
		w.buffer = append([]byte(w.fileHeader), w.buffer...)
	}
	byteCount, err := w.output.Write(w.buffer)
	w.offset += int64(byteCount)
	return err
}

// latestFileVersion is that of the last format that changed the layout of a backup. Release 0.4.0 reads it too.
const latestFileVersion = batch.FormatVersion4

// frameReader reads consecutive frames. A copy continues from the same position.
type frameReader struct {
	file     io.ReaderAt
	offset   int64
	checksum uint64
}

func newFrameReader(file io.ReaderAt) (_ frameReader, version uint32, err error) {
	reader := frameReader{file: file}
	header, err := reader.readBytes(len(formatFileHeader(latestFileVersion)))
	if err != nil && !errors.Is(err, errTruncated) {
		return reader, 0, err
	}
	for version = batch.FormatVersion1; version <= latestFileVersion; version++ {
		if string(header) == formatFileHeader(version) {
			reader.checksum = computeInitialChecksum(version)
			return reader, version, nil
		}
	}
	return reader, 0, fmt.Errorf("not a Tidemark backup of format version 1 to %d", latestFileVersion)
}

var errTruncated = errors.New("the backup is truncated")

func (r *frameReader) readBytes(size int) ([]byte, error) {
	data := make([]byte, size)
	count, err := r.file.ReadAt(data, r.offset)
	r.offset += int64(count)
	if count == size {
		return data, nil
	} else if err == io.EOF { //nolint:errorlint // An error that only wraps it comes from a connection, and says nothing about the file.
		err = fmt.Errorf("%w at byte %d", errTruncated, r.offset)
	}
	return nil, err
}

func (r *frameReader) readFrame(content message) error {
	errCorrupt := fmt.Errorf("the backup is corrupt in the frame at byte %d", r.offset)
	header, err := r.readBytes(frameHeaderSize)
	if err != nil {
		return err
	}
	size := binary.LittleEndian.Uint32(header)
	if size > maxFrameSize {
		return errCorrupt
	}
	data, err := r.readBytes(int(size))
	if err != nil {
		return err
	}
	r.checksum = xxh3.HashSeed(data, r.checksum)
	if r.checksum != binary.LittleEndian.Uint64(header[4:]) || content.UnmarshalVT(data) != nil {
		return errCorrupt
	}
	return nil
}

// checkEndOfFile returns an error if any byte follows the reader's position.
func (r *frameReader) checkEndOfFile() error {
	offset := r.offset
	_, err := r.readBytes(1)
	switch {
	case errors.Is(err, errTruncated):
		return nil
	case err == nil:
		return fmt.Errorf("the backup is corrupt: by its format version it ends at byte %d, but more data follows", offset)
	default:
		return err
	}
}
