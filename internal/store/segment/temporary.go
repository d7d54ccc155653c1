package segment

import (
	"errors"
	"os"

	"github.com/dosmark/tidemark/internal/platform/vfs"
)

// TemporaryFile is a file that is neither synced nor given a final name. So the next
// OpenDirectory removes it, also in a release that does not know its contents.
type TemporaryFile struct {
	directory *Directory
	path      string
}

// NewTemporaryFile does not touch the disk. stem must be unique in the directory, and must not be a number.
func (d *Directory) NewTemporaryFile(stem string) TemporaryFile {
	return TemporaryFile{d, d.getPath(Name{Stem: stem, Kind: KindHistory}) + temporarySuffix}
}

// WriteParts creates the file from the concatenation of parts. After an error the caller must still call Remove.
func (f TemporaryFile) WriteParts(parts [][]byte) error {
	if err := f.directory.prepareWrites(); err != nil {
		return err
	}
	file, err := f.directory.fs.OpenFile(f.path, vfs.ModeCreate|vfs.ModeDirect)
	if err != nil {
		return err
	}
	buffer := ioBuffers.Get()
	defer ioBuffers.Put(buffer)
	var part []byte
	for offset := int64(0); err == nil && len(part)+len(parts) > 0; {
		size := 0
		for size < len(buffer) && len(part)+len(parts) > 0 {
			if len(part) == 0 {
				part, parts = parts[0], parts[1:]
			}
			copiedSize := copy(buffer[size:], part)
			part, size = part[copiedSize:], size+copiedSize
		}
		alignedSize := vfs.AlignUp(int64(size))
		clear(buffer[size:alignedSize]) // The buffer may hold erased values.
		err = f.directory.writeBulk(file, buffer[:alignedSize], offset)
		f.directory.writtenBytes.Add(alignedSize)
		offset += alignedSize
	}
	return errors.Join(err, file.Close())
}

// ReadRange returns size bytes at offset in new memory. It bypasses the page cache, and verifies nothing.
func (f TemporaryFile) ReadRange(offset int64, size int) ([]byte, error) {
	file, err := f.directory.fs.OpenFile(f.path, vfs.ModeDirect)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return new(Buffer).readRange(bulkReader{file, f.directory.deviceQueue}, offset, size)
}

// Remove deletes the file if it exists.
func (f TemporaryFile) Remove() error {
	if err := f.directory.fs.Remove(f.path); !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return nil
}
