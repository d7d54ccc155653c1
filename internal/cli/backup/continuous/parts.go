package continuous

import (
	"context"
	"fmt"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

const (
	partSize = 4 << 20
	// cachedPartCount exceeds the usual number of sorted runs in a backup file, between which its reader alternates.
	cachedPartCount = 32
)

// partWriter uploads a stream as parts. It holds at most transferCount of them, besides the one that it fills.
type partWriter struct {
	ctx        context.Context
	repository repository
	uploadID   uint64
	uploads    *errgroup.Group
	buffer     []byte
	partCount  int
	size       int64
}

func (r repository) newPartWriter(ctx context.Context, uploadID uint64) *partWriter {
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(transferCount)
	return &partWriter{ctx: ctx, repository: r, uploadID: uploadID, uploads: uploads}
}

func (w *partWriter) Write(data []byte) (int, error) {
	for rest := data; len(rest) > 0; {
		if w.buffer == nil {
			w.buffer = make([]byte, 0, partSize+checksumSize)
		}
		count := min(len(rest), partSize-len(w.buffer))
		w.buffer, rest = append(w.buffer, rest[:count]...), rest[count:]
		if len(w.buffer) == partSize {
			w.uploadPart()
		}
	}
	w.size += int64(len(data))
	return len(data), context.Cause(w.ctx)
}

func (w *partWriter) uploadPart() {
	name, content := fmt.Sprintf(partNameFormat, w.uploadID, w.partCount), w.buffer
	w.buffer, w.partCount = nil, w.partCount+1
	w.uploads.Go(func() error { return w.repository.writeObject(w.ctx, name, content) })
}

// finishUpload returns once every part is stored.
func (w *partWriter) finishUpload() error {
	if len(w.buffer) > 0 {
		w.uploadPart()
	}
	return w.uploads.Wait()
}

func (w *partWriter) abortUpload(ctx context.Context) {
	_ = w.uploads.Wait() // The caller reports the cause.
	w.repository.deleteParts(ctx, w.uploadID, w.partCount)
}

// deleteParts ends at the first failure. The retention deletes the other parts, which lack the last one.
func (r repository) deleteParts(ctx context.Context, uploadID uint64, partCount int) {
	for number := partCount - 1; number >= 0; number-- {
		if r.DeleteObject(ctx, fmt.Sprintf(partNameFormat, uploadID, number)) != nil {
			return
		}
	}
}

// partReader is the io.ReaderAt of a snapshot's backup file. It is not safe for concurrent use.
type partReader struct {
	ctx        context.Context
	repository repository
	snapshot   manifest
	// cache ends with the part that was used last.
	cache []cachedPart
}

type cachedPart struct {
	number      int64
	waitForData func() ([]byte, error)
}

func (r *partReader) ReadAt(buffer []byte, offset int64) (count int, _ error) {
	for count < len(buffer) {
		if offset >= r.snapshot.Size {
			return count, io.EOF
		}
		number := offset / partSize
		if offset%partSize == 0 && (number+1)*partSize < r.snapshot.Size { // A run of reads has entered this part.
			r.requestPart(number + 1)
		}
		data, err := r.requestPart(number).waitForData()
		if err != nil {
			return count, err
		}
		copiedCount := copy(buffer[count:], data[offset%partSize:])
		count, offset = count+copiedCount, offset+int64(copiedCount)
	}
	return count, nil
}

// requestPart starts the download of a part unless that is cached.
func (r *partReader) requestPart(number int64) (part cachedPart) {
	if index := slices.IndexFunc(r.cache, func(cached cachedPart) bool { return cached.number == number }); index >= 0 {
		part = r.cache[index]
		r.cache = slices.Delete(r.cache, index, index+1)
	} else {
		part = cachedPart{number, sync.OnceValues(func() ([]byte, error) { return r.downloadPart(number) })}
		go part.waitForData() //nolint:errcheck // ReadAt receives the error.
		r.cache = slices.Delete(r.cache, 0, max(0, len(r.cache)+1-cachedPartCount))
	}
	r.cache = append(r.cache, part)
	return part
}

func (r *partReader) downloadPart(number int64) ([]byte, error) {
	name := fmt.Sprintf(partNameFormat, r.snapshot.UploadID, number)
	data, err := r.repository.readObject(r.ctx, name)
	if expectedSize := min(partSize, r.snapshot.Size-number*partSize); err == nil && int64(len(data)) != expectedSize {
		err = fmt.Errorf("object %s %w: it has %d bytes, expected %d", name, errCorrupt, len(data), expectedSize)
	}
	if err != nil {
		return nil, downloadError{err}
	}
	return data, nil
}

// downloadError distinguishes a part that was not received from one whose content is wrong.
type downloadError struct{ error }

func (e downloadError) Unwrap() error { return e.error }
