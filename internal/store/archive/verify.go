package archive

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store/segment"
)

// A scrub of 30 GiB takes 9 hours.
const (
	scrubInterval       = time.Hour
	scrubBytesPerSecond = 1 << 20
	verifyReadSize      = 1 << 20
)

// RunScrubs verifies the files slowly, again and again, until ctx ends.
func (a *Archive) RunScrubs(ctx context.Context) {
	for clock.Sleep(ctx, scrubInterval) {
		a.verifyFiles(ctx, scrubBytesPerSecond)
	}
}

// VerifyFiles reads every file from the device, and returns the number of those that are damaged. CopyFiles repairs them.
func (a *Archive) VerifyFiles(ctx context.Context) (damagedCount int) {
	return a.verifyFiles(ctx, rate.Inf)
}

func (a *Archive) verifyFiles(ctx context.Context, bytesPerSecond rate.Limit) (damagedCount int) {
	current, limiter := a.published.Load(), rate.NewLimiter(bytesPerSecond, verifyReadSize)
	for _, file := range current.files {
		corrupt, err := a.findCorruptExtents(ctx, file, limiter)
		switch {
		case ctx.Err() != nil:
			return damagedCount
		case err == nil && len(corrupt) == 0:
			file.isDamaged.Store(false)
		case a.holdsFile(file):
			a.markDamaged(file, cmp.Or(err, segment.ErrCorrupt))
			damagedCount++
		}
	}
	return damagedCount + len(current.unread)
}

// holdsFile is false if file was removed or replaced.
func (a *Archive) holdsFile(file *summary) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return slices.Contains(a.files, file)
}

// markDamaged keeps the file, since no other voter may have its intact changes.
func (a *Archive) markDamaged(file *summary, cause error) {
	if !file.isDamaged.Swap(true) {
		a.options.Logger.Warn("a history file is damaged and will be copied from another voter", "file", file.name.String(), "error", cause)
	}
}

// fileVerifier reads one file past the page cache.
type fileVerifier struct {
	directory *segment.Directory
	file      *summary
	limiter   *rate.Limiter
	buffer    segment.Buffer
	// window holds the result of the last read, which began at windowOffset.
	window       []byte
	windowOffset uint64
	corrupt      []extent
	// err is the first error of a read, which ends the verification.
	err error
}

// findCorruptExtents returns the parts of file's body that do not match their checksums, and an empty extent
// if its footer does not. It cannot check the parts whose checksums are in a corrupt one.
func (a *Archive) findCorruptExtents(ctx context.Context, file *summary, limiter *rate.Limiter) ([]extent, error) {
	v := &fileVerifier{directory: a.directory, file: file, limiter: limiter}
	_, v.err = a.directory.ReadFooter(file.name)
	if errors.Is(v.err, segment.ErrCorrupt) {
		v.corrupt, v.err = []extent{{}}, nil
	}
	blocks, err := decodeBlockList(nil, slices.Clone(v.readChecked(ctx, file.blockList)))
	var values []valueLocation
	for _, block := range blocks {
		err = cmp.Or(err, visitEntries(v.readChecked(ctx, block.extent), func(e *entry) {
			if e.kind != kindDelete {
				values = append(values, e.valueLocation)
			}
		}))
	}
	slices.SortFunc(values, func(a, b valueLocation) int { return cmp.Compare(a.valueOffset, b.valueOffset) })
	var decoded []byte
	for _, value := range values {
		var isIntact bool
		stored := extent{offset: value.valueOffset, size: value.storedSize}
		data := v.readExtent(ctx, stored)
		if value.isDelta(data) {
			isIntact = isIntactDelta(data)
		} else {
			decoded, isIntact = value.appendDecoded(decoded[:0], data)
		}
		if !isIntact {
			v.corrupt = append(v.corrupt, stored)
		}
	}
	return v.corrupt, cmp.Or(v.err, err)
}

// readChecked returns nil if target is corrupt.
func (v *fileVerifier) readChecked(ctx context.Context, target extent) []byte {
	data := v.readExtent(ctx, target)
	if xxh3.Hash(data) != target.checksum {
		v.corrupt = append(v.corrupt, target)
		return nil
	}
	return data
}

// readExtent returns bytes that are valid until the next read, or nil after an error.
func (v *fileVerifier) readExtent(ctx context.Context, target extent) []byte {
	isInWindow := v.windowOffset <= target.offset && target.offset+target.size <= v.windowOffset+uint64(len(v.window))
	if v.err == nil && !isInWindow {
		size := int(min(max(target.size, verifyReadSize), v.file.getBodySize()-target.offset))
		v.window, v.err = v.directory.ReadFromDevice(v.file.name, int64(target.offset), size, &v.buffer)
		v.windowOffset, v.err = target.offset, cmp.Or(v.err, v.limiter.WaitN(ctx, min(size, verifyReadSize)))
	}
	if v.err != nil {
		return nil
	}
	return v.window[target.offset-v.windowOffset:][:target.size]
}
