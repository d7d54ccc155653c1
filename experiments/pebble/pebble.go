package main

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	pebblevfs "github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// positionKey cannot collide with a generated key.
var positionKey = []byte("\x00position")

// pebbleEngine stores each key's metadata and value as one Pebble record.
//
// It is Pebble's best case. It has no write-ahead log, because the upstream can
// resend the tail. It keeps no history, and does not check the state digest,
// which would add a read to every write.
type pebbleEngine struct {
	*pebble.DB
	directory       string
	separatesValues bool
}

// openPebble sizes the cache and memtables to a replica's memory budget of 450 MB.
func openPebble(directory string, separatesValues bool) (*pebbleEngine, error) {
	options := &pebble.Options{
		FormatMajorVersion:          pebble.FormatNewest,
		Logger:                      quietLogger{pebble.DefaultLogger},
		DisableWAL:                  true,
		CacheSize:                   384 << 20, // Memtables are charged to the cache.
		MemTableSize:                64 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       1000,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 4 },
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10) // The other levels inherit it.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionFastest })
	options.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: separatesValues, MinimumSize: 256, MaxBlobReferenceDepth: 10, RewriteMinimumAge: 10 * time.Second, TargetGarbageRatio: 0.2,
		}
	}
	db, err := pebble.Open(directory, options)
	return &pebbleEngine{DB: db, directory: directory, separatesValues: separatesValues}, err
}

type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}

func (p *pebbleEngine) Apply(b batch.Batch) error {
	writes := p.NewBatchWithSize(b.GetSize())
	defer writes.Close()
	var encoded []byte
	err := writes.Set(positionKey, batch.AppendPosition(nil, b.GetPosition()), nil)
	for entry := range b.GetEntries() {
		for mutation := range entry.GetMutations() {
			if !mutation.Exists() {
				err = errors.Join(err, writes.Delete(mutation.Key, nil))
			} else {
				encoded = appendRecord(encoded[:0], kv.Record{Value: mutation.Value.Data, Metadata: mutation.Metadata})
				err = errors.Join(err, writes.Set(mutation.Key, encoded, nil))
			}
		}
	}
	return errors.Join(err, writes.Commit(pebble.NoSync))
}

func appendRecord(buffer []byte, record kv.Record) []byte {
	for _, field := range [...]uint64{record.Version, record.CreateVersion, record.PutCount, record.ValueHash} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return append(buffer, record.Value...)
}

func (p *pebbleEngine) ReadRecord(key, buffer []byte) (kv.Record, error) {
	encoded, closer, err := p.Get(key)
	if err != nil {
		return kv.Record{}, err
	}
	defer closer.Close()
	return decodeRecord(key, encoded, buffer)
}

func decodeRecord(key, encoded, buffer []byte) (kv.Record, error) {
	decoder := wire.NewDecoder(encoded, 0)
	metadata := kv.Metadata{Version: decoder.ReadUint64(), CreateVersion: decoder.ReadUint64(), PutCount: decoder.ReadUint64(), ValueHash: decoder.ReadUint64()}
	return kv.Record{Key: key, Value: append(buffer[:0], encoded[decoder.GetOffset():]...), Metadata: metadata}, decoder.GetError()
}

// Prefetch does nothing: Pebble has no batched read.
func (p *pebbleEngine) Prefetch([][]byte) {}

func (p *pebbleEngine) ScanRecords(visit func(kv.Record)) error {
	iterator, err := p.NewIter(&pebble.IterOptions{LowerBound: []byte{positionKey[0] + 1}})
	if err != nil {
		return err
	}
	var record kv.Record
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		record, err = decodeRecord(iterator.Key(), iterator.Value(), record.Value)
		visit(record)
	}
	return errors.Join(err, iterator.Close())
}

// CopyTo copies the files of a checkpoint, which is Pebble's fastest way to
// clone a database. The copy cannot serve before it has all of them.
func (p *pebbleEngine) CopyTo(directory string) (time.Time, error) {
	checkpoint := p.directory + "-checkpoint"
	defer os.RemoveAll(checkpoint)
	if err := errors.Join(p.Flush(), p.Checkpoint(checkpoint), os.Mkdir(directory, 0o700)); err != nil {
		return time.Time{}, err
	}
	entries, err := os.ReadDir(checkpoint)
	var group errgroup.Group
	group.SetLimit(copyWorkerCount)
	for _, entry := range entries {
		group.Go(func() error {
			return pebblevfs.Copy(pebblevfs.Default, filepath.Join(checkpoint, entry.Name()), filepath.Join(directory, entry.Name()))
		})
	}
	if err := errors.Join(err, group.Wait()); err != nil {
		return time.Time{}, err
	}
	joiner, err := openPebble(directory, p.separatesValues)
	if err != nil {
		return time.Time{}, err
	}
	return time.Now(), joiner.Close()
}

func (p *pebbleEngine) Close() error { return errors.Join(p.Flush(), p.DB.Close()) }
