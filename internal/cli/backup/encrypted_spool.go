package backup

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
)

// Spool is an empty temporary file.
type Spool interface {
	io.Writer
	io.ReaderAt
}

var errSpoolUnwritable = errors.New("cannot write the backup's temporary file")

// encryptedSpool is a Spool without a name, whose key exists only in memory. The checksums of its frames detect damage.
type encryptedSpool struct {
	file  *os.File
	block cipher.Block
	size  int64
}

// newEncryptedSpool creates the file in directory. The caller closes the file.
func newEncryptedSpool(directory string) (*encryptedSpool, error) {
	key := make([]byte, 32)
	rand.Read(key)
	block, err := aes.NewCipher(key)
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, "tidemark-backup-")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errSpoolUnwritable, err)
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, fmt.Errorf("%w: %w", errSpoolUnwritable, errors.Join(err, file.Close()))
	}
	return &encryptedSpool{file: file, block: block}, nil
}

// applyKeyStream encrypts or decrypts source, which starts at offset in the file.
func (s *encryptedSpool) applyKeyStream(destination, source []byte, offset int64) {
	var counter, skipped [aes.BlockSize]byte
	binary.BigEndian.PutUint64(counter[8:], uint64(offset/aes.BlockSize))
	stream := cipher.NewCTR(s.block, counter[:])
	stream.XORKeyStream(skipped[:], skipped[:offset%aes.BlockSize])
	stream.XORKeyStream(destination, source)
}

func (s *encryptedSpool) Write(data []byte) (int, error) {
	ciphertext := make([]byte, len(data))
	s.applyKeyStream(ciphertext, data, s.size)
	byteCount, err := s.file.Write(ciphertext)
	s.size += int64(byteCount)
	if err != nil {
		err = fmt.Errorf("%w: %w", errSpoolUnwritable, err)
	}
	return byteCount, err
}

func (s *encryptedSpool) ReadAt(data []byte, offset int64) (int, error) {
	byteCount, err := s.file.ReadAt(data, offset)
	s.applyKeyStream(data, data[:byteCount], offset)
	return byteCount, err
}
