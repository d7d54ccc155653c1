package service

import (
	"bytes"
	"cmp"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/kv"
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
func (v View) ListPage(keys kv.Range, limit int, withValues bool) (Page, error) {
	var list RecordList
	size := 0
	nextKey, err := v.ReservePage(keys, limit, withValues, func(record kv.Record, valueSize int) {
		list.AddRecord(record)
		size += valueSize
	})
	if err == nil && withValues {
		err = v.readConcurrently(list.Records, list.GetKeys(), size)
	}
	return Page{Records: list.Records, NextKey: nextKey}, err
}

// ReservePage waits for the memory of a page of ListPage, and then visits its records without their values.
func (v View) ReservePage(keys kv.Range, limit int, withValues bool, visit func(record kv.Record, valueSize int)) (nextKey []byte, err error) {
	recordCount := 0
	nextKey, size, err := v.scanPage(keys, limit, withValues, func(kv.Record, int) { recordCount++ })
	if nextKey != nil {
		v.RetainState()
	}
	if err == nil {
		err = v.ReserveMemory(recordCount, size)
	}
	if err == nil {
		_, _, err = v.scanPage(keys, limit, withValues, visit)
	}
	return nextKey, err
}

// FindPageEnd returns the NextKey of ListPage. It reads no value.
func (v View) FindPageEnd(keys kv.Range, limit int, withValues bool) ([]byte, error) {
	nextKey, _, err := v.scanPage(keys, limit, withValues, func(kv.Record, int) {})
	return nextKey, err
}

// scanPage visits the records of a page without their values. size counts its keys, and with withValues its values.
func (v View) scanPage(keys kv.Range, limit int, withValues bool, visit func(kv.Record, int)) (nextKey []byte, size int, err error) {
	remainingCount := min(cmp.Or(limit, maxPageRecordCount), maxPageRecordCount)
	err = v.ScanMetadata(keys, Ascending, func(record kv.Record, valueSize int) bool {
		if remainingCount == 0 || size > pageSize {
			nextKey = bytes.Clone(record.Key)
			return false
		}
		visit(record, valueSize)
		remainingCount, size = remainingCount-1, size+len(record.Key)
		if withValues {
			size += valueSize
		}
		return true
	})
	return nextKey, size, err
}

// readConcurrently is readRecords for records that total size bytes. Values outside
// the page cache cost one device read each, and a device serves many at once.
func (v View) readConcurrently(records []kv.Record, keys [][]byte, size int) error {
	readerCount := min(1+size/bytesPerPageReader, maxPageReaderCount)
	var readers errgroup.Group
	for i := range readerCount {
		start, end := i*len(keys)/readerCount, (i+1)*len(keys)/readerCount
		readers.Go(func() error { return v.readRecords(records[start:end], keys[start:end]) })
	}
	return readers.Wait()
}
