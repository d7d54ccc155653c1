package service

import (
	"bytes"
	"cmp"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
)

const (
	maxPageRecordCount = 4096
	// pageSize ends a page. With one more record it stays below gRPC's default limit of 4 MiB.
	pageSize = 2 << 20
	// A page gets one reader for each bytesPerPageReader, up to maxPageReaderCount.
	bytesPerPageReader = 64 << 10
	maxPageReaderCount = 8
)

// Page is one part of a listing.
type Page struct {
	Records []kv.Record
	// NextKey is the first key after Records, or nil if there is none.
	NextKey []byte
}

// ListPage returns the first records in keys: at most limit unless that is 0, and about 2 MiB.
func (v View) ListPage(keys kv.Range, limit int, withValues bool) (page Page, err error) {
	var size int
	page.NextKey, size, err = v.scanPage(keys, limit, withValues, func(record kv.Record) {
		record.Key = bytes.Clone(record.Key)
		page.Records = append(page.Records, record)
	})
	if err = cmp.Or(err, v.memory.addBytes(size+len(page.Records)*recordOverhead)); err != nil || !withValues {
		return page, err
	}
	return page, v.readValuesConcurrently(page.Records, size)
}

// FindPageEnd returns the NextKey of ListPage. It reads no value.
func (v View) FindPageEnd(keys kv.Range, limit int, withValues bool) ([]byte, error) {
	nextKey, _, err := v.scanPage(keys, limit, withValues, func(kv.Record) {})
	return nextKey, err
}

// scanPage visits the records of a page without their values. size counts its keys, and with withValues its values.
func (v View) scanPage(keys kv.Range, limit int, withValues bool, visit func(kv.Record)) (nextKey []byte, size int, err error) {
	if err := checkReadable(v.access, keys); err != nil {
		return nil, 0, err
	}
	remainingCount := min(cmp.Or(limit, maxPageRecordCount), maxPageRecordCount)
	err = v.service.options.Store.ScanWithSizes(keys, store.ScanOptions{Cursor: v.cursor}, func(record kv.Record, valueSize int) bool {
		if remainingCount == 0 || size > pageSize {
			nextKey = bytes.Clone(record.Key)
			return false
		}
		visit(record)
		remainingCount, size = remainingCount-1, size+len(record.Key)
		if withValues {
			size += valueSize
		}
		return true
	})
	return nextKey, size, err
}

// readValuesConcurrently sets the Value of scanned records that total size bytes. Values
// outside the page cache cost one device read each, and a device serves many at once.
func (v View) readValuesConcurrently(records []kv.Record, size int) error {
	readerCount := min(1+size/bytesPerPageReader, maxPageReaderCount)
	var readers errgroup.Group
	for part := range slices.Chunk(records, 1+max(len(records)-1, 0)/readerCount) {
		readers.Go(func() error {
			keys := getKeys(part)
			for i := range part {
				record, err := v.getAt(keys, i, nil)
				if err != nil {
					return err
				}
				part[i] = record
			}
			return nil
		})
	}
	return readers.Wait()
}
