package segment

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// Every file has this layout. The body protects itself: batches and chunks carry
// checksums, and the index holds each value's hash.
//
//	body
//	zero padding, so that the file's size is a multiple of vfs.BlockSize
//	footer
//	8  size of the body
//	4  size of the footer
//	4  format version
//	8  XXH3 of the footer and the three fields above
const (
	formatVersion = 1
	trailerSize   = 24
	checksumSize  = 8

	// MaxFileOverhead bounds the size of a file beyond its body and footer.
	MaxFileOverhead = vfs.BlockSize + trailerSize

	// MaxVisitSize is the limit of Segment.VisitRange.
	MaxVisitSize = kv.MaxValueSize
	ioBufferSize = max(maxWriteSize, readSize, MaxVisitSize+2*vfs.BlockSize)
)

// ErrCorrupt reports a file whose contents are not what was written.
var ErrCorrupt = errors.New("corrupt file")

var ioBuffers = syncutil.NewFreeList(func() *[ioBufferSize]byte { return (*[ioBufferSize]byte)(vfs.AllocateAligned(ioBufferSize)) })

// Writer writes one file. Its first error is returned by every later call.
type Writer struct {
	directory    *Directory
	path         string
	file         vfs.File
	buffer       *[ioBufferSize]byte
	bufferedSize int
	writtenSize  int64
	err          error
}

// Create starts a file. The caller must end it with Finish or Abort.
func (d *Directory) Create(name Name) (*Writer, error) { return d.createFile(name, vfs.ModeDirect) }

func (d *Directory) createFile(name Name, mode vfs.Mode) (*Writer, error) {
	if err := d.prepareWrites(); err != nil {
		return nil, err
	}
	path := d.getPath(name)
	file, err := d.fs.OpenFile(path+temporarySuffix, vfs.ModeCreate|mode)
	if err != nil {
		return nil, err
	}
	return &Writer{directory: d, path: path, file: file, buffer: ioBuffers.Get()}, nil
}

// Append adds data to the body.
func (w *Writer) Append(data []byte) {
	for len(data) > 0 && w.err == nil {
		copied := copy(w.buffer[w.bufferedSize:maxWriteSize], data)
		data = data[copied:]
		if w.bufferedSize += copied; w.bufferedSize == maxWriteSize {
			w.writeBuffer()
		}
	}
}

// GetSize returns the number of bytes appended, or the file's size after Finish.
func (w *Writer) GetSize() int64 { return w.writtenSize + int64(w.bufferedSize) }

func (w *Writer) writeBuffer() {
	if w.err == nil && w.bufferedSize > 0 {
		w.err = w.directory.writeBulk(w.file, w.buffer[:w.bufferedSize], w.writtenSize)
		w.directory.writtenBytes.Add(int64(w.bufferedSize))
		w.writtenSize, w.bufferedSize = w.GetSize(), 0
	}
}

// Finish ends the file with the parts of its footer, syncs it and gives it its final
// name, which is durable after Directory.Sync. After an error the file does not exist.
func (w *Writer) Finish(footerParts ...[]byte) error {
	bodySize, footerSize, checksum := w.GetSize(), 0, xxh3.New()
	for _, part := range footerParts {
		footerSize += len(part)
		_, _ = checksum.Write(part) // It never fails.
	}
	trailer := binary.LittleEndian.AppendUint64(nil, uint64(bodySize))
	trailer = binary.LittleEndian.AppendUint32(trailer, uint32(footerSize))
	trailer = binary.LittleEndian.AppendUint32(trailer, formatVersion)
	_, _ = checksum.Write(trailer)
	unpaddedSize := bodySize + int64(footerSize) + trailerSize
	w.Append(make([]byte, vfs.AlignUp(unpaddedSize)-unpaddedSize))
	for _, part := range footerParts {
		w.Append(part)
	}
	w.Append(binary.LittleEndian.AppendUint64(trailer, checksum.Sum64()))
	w.writeBuffer()
	if w.err == nil {
		w.err = w.file.Sync()
	}
	if w.err == nil {
		w.err = w.directory.fs.Rename(w.path+temporarySuffix, w.path)
	}
	if w.err != nil {
		w.Abort()
		return w.err
	}
	ioBuffers.Put(w.buffer)
	return w.file.Close()
}

// Abort discards the file. If that fails, the next OpenDirectory removes it.
func (w *Writer) Abort() {
	ioBuffers.Put(w.buffer)
	_ = w.file.Close()
	_ = w.directory.fs.Remove(w.path + temporarySuffix)
}

// Buffer is reusable memory for direct reads. The zero value is ready to use.
type Buffer struct {
	data []byte
}

// readRange returns size bytes at offset, which are valid until b is used again.
func (b *Buffer) readRange(file io.ReaderAt, offset int64, size int) ([]byte, error) {
	skipped := int(offset % vfs.BlockSize)
	alignedSize := int(vfs.AlignUp(int64(skipped + size)))
	if len(b.data) < alignedSize {
		b.data = vfs.AllocateAligned(alignedSize)
	}
	if _, err := file.ReadAt(b.data[:alignedSize], offset-int64(skipped)); err != nil {
		return nil, err
	}
	return b.data[skipped : skipped+size], nil
}

// fileLayout describes a file whose trailer has been verified.
type fileLayout struct {
	bodySize int64
	footer   []byte
}

// readTrailer reads and verifies the footer and trailer of a file.
func (d *Directory) readTrailer(name Name) (fileLayout, error) {
	file, err := d.fs.OpenFile(d.getPath(name), vfs.ModeDirect)
	if err != nil {
		return fileLayout{}, err
	}
	defer file.Close()
	fileSize, err := file.GetSize()
	if err != nil {
		return fileLayout{}, err
	}
	if fileSize == 0 || fileSize%vfs.BlockSize != 0 {
		return fileLayout{}, fmt.Errorf("%w: %v has size %d", ErrCorrupt, name, fileSize)
	}
	var buffer Buffer
	trailer, err := buffer.readRange(file, fileSize-trailerSize, trailerSize)
	if err != nil {
		return fileLayout{}, err
	}
	decoder := wire.NewDecoder(trailer, 0)
	bodySize, footerSize := decoder.ReadUint64(), int64(decoder.ReadUint32())
	version, checksum := decoder.ReadUint32(), decoder.ReadUint64()
	footerOffset := fileSize - trailerSize - footerSize
	if footerOffset < 0 || bodySize > uint64(footerOffset) {
		return fileLayout{}, fmt.Errorf("%w: %v has size %d, body size %d and footer size %d", ErrCorrupt, name, fileSize, bodySize, footerSize)
	}
	covered, err := buffer.readRange(file, footerOffset, int(footerSize)+trailerSize-checksumSize)
	if err != nil {
		return fileLayout{}, err
	}
	if xxh3.Hash(covered) != checksum {
		return fileLayout{}, fmt.Errorf("%w: trailer of %v does not match its checksum", ErrCorrupt, name)
	}
	if version != formatVersion {
		return fileLayout{}, fmt.Errorf("%v has format version %d; this release reads version %d", name, version, formatVersion)
	}
	return fileLayout{bodySize: int64(bodySize), footer: covered[:footerSize]}, nil
}

// ReadFooter returns the verified footer of a file.
func (d *Directory) ReadFooter(name Name) ([]byte, error) {
	layout, err := d.readTrailer(name)
	return layout.footer, err
}

// ReadFile reads the body and footer of a file, past the page cache. The body is
// valid until buffer is used again. It is for recovery, and so is not paced.
func (d *Directory) ReadFile(name Name, buffer *Buffer) (body, footer []byte, err error) {
	layout, err := d.readTrailer(name)
	if err != nil {
		return nil, nil, err
	}
	file, err := d.fs.OpenFile(d.getPath(name), vfs.ModeDirect)
	if err != nil {
		return nil, nil, err
	}
	defer file.Close()
	body, err = buffer.readRange(file, 0, int(layout.bodySize))
	return body, layout.footer, err
}

// ReadFromDevice reads a range of a flushed segment past the page cache, and does not count toward warming it.
func (s *Segment) ReadFromDevice(offset, size uint32, buffer *Buffer) ([]byte, error) {
	return s.directory.ReadFromDevice(s.Name, int64(offset), int(size), buffer)
}

// ReadFromDevice reads a range of a finished file past the page cache. The result is valid until buffer is used again.
func (d *Directory) ReadFromDevice(name Name, offset int64, size int, buffer *Buffer) ([]byte, error) {
	file, err := d.fs.OpenFile(d.getPath(name), vfs.ModeDirect)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return buffer.readRange(bulkReader{file, d.deviceQueue}, offset, size)
}
