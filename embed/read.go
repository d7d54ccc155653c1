package embed

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"math"
	"time"
	"unsafe"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/service"
)

// watchRetryDelay is the pause before a watch that the replica has refused as unavailable is opened again.
const watchRetryDelay = 50 * time.Millisecond

// ErrTrimmed means that the requested history is no longer retained.
var ErrTrimmed = client.ErrTrimmed

var errIterationEnded = errors.New("the caller ended the iteration")

// ReadOptions constrains the state that a read shows. The zero value reads the replica's newest state at once.
type ReadOptions = client.ReadOptions

// View is the state at one cursor. It is valid only during the call that received it.
type View struct {
	view service.View
}

// Get reads key from the replica's newest state. An absent key has Version 0.
// The value reuses buffer if that is large enough, so a read need not allocate.
func (r *Replica) Get(ctx context.Context, key string, buffer []byte) (result client.GetResult, err error) {
	result.Header, err = r.Read(ctx, ReadOptions{}, func(view View) (err error) {
		result.Record, err = view.Get(key, buffer)
		return err
	})
	return result, err
}

// Read calls readView with the state at one cursor, and reports that cursor. If
// the state is trimmed meanwhile and options allow a newer one, it calls
// readView again, so readView must overwrite its earlier results.
func (r *Replica) Read(ctx context.Context, options ReadOptions, readView func(View) error) (client.Header, error) {
	converted := service.ReadOptions{
		MinCursor: options.MinCursor, AtCursor: options.ExactCursor, Linearizable: options.Linearizable, MaxStaleness: options.MaxStaleness,
		IsEmbedded: true,
	}
	header, err := r.service.Read(ctx, converted, func(view service.View) error { return readView(View{view}) })
	return convertHeader(header), err
}

// Get reads one key. See Replica.Get.
func (v View) Get(key string, buffer []byte) (client.Record, error) {
	record, err := v.view.Get(aliasKey(key), buffer)
	return v.convertRecord(key, &record), err
}

func (v View) convertRecord(key string, record *kv.Record) client.Record {
	converted := client.Record{Key: key, Value: record.Value, Version: record.Version}
	if record.Lease != 0 {
		converted.HasLease, converted.TTL = true, time.Duration(v.view.GetRemainingTTL(record.Lease))*time.Millisecond
	}
	return converted
}

// VisitRecords calls visit with the record of each key, in order, until it returns
// false. A value is valid only during the call. With tens of keys or more it is
// faster than Get, because it overlaps their cache misses.
func (v View) VisitRecords(keys []string, visit func(client.Record) bool) error {
	aliases := make([][]byte, len(keys))
	for index, key := range keys {
		aliases[index] = aliasKey(key)
	}
	return v.view.VisitRecords(aliases, func(record kv.Record) bool {
		key := keys[0]
		keys = keys[1:]
		return visit(v.convertRecord(key, &record))
	})
}

// aliasKey avoids a copy. A view neither modifies nor retains a key.
func aliasKey(key string) []byte { return unsafe.Slice(unsafe.StringData(key), len(key)) }

// List yields the records under prefix in key order, in at least one page. All
// pages show the same cursor, and every page after a stale one is stale too. An error
// ends the sequence; it is ErrTrimmed if the iteration outlasts the retained history.
func (r *Replica) List(ctx context.Context, prefix string, options ReadOptions) iter.Seq2[client.Page, error] {
	return func(yield func(client.Page, error) bool) {
		var previous client.Header
		for keys, options := kv.NewPrefixRange([]byte(prefix)), options; keys.Key != nil; {
			var page service.Page
			var records []client.Record
			header, err := r.Read(ctx, options, func(view View) (err error) {
				page, err = view.view.ListPage(keys, 0, true)
				records = make([]client.Record, len(page.Records))
				for index := range page.Records {
					records[index] = view.convertRecord(string(page.Records[index].Key), &page.Records[index])
				}
				return err
			})
			if previous.Stale && err == nil { // A replica that is live again does not mark the old cursor.
				header = previous
			}
			previous = header
			if !yield(client.Page{Header: header, Records: records}, err) || err != nil {
				return
			}
			keys.Key, options = page.NextKey, ReadOptions{ExactCursor: header.Cursor}
		}
	}
}

// Watch yields the changes under prefix whose cursor is greater than
// afterCursor, or than the current cursor if afterCursor is 0. Updates hold
// whole transactions, and also report each change between live and stale. While the
// replica is fenced, the watch is stale and delivers no changes; it then resumes. The
// sequence ends with an error: ctx's, ErrTrimmed, or why the replica stopped.
func (r *Replica) Watch(ctx context.Context, prefix string, afterCursor uint64) iter.Seq2[client.Update, error] {
	return r.watchPrefix(ctx, prefix, afterCursor, false)
}

// WatchWithAuthors is Watch with the Author and Time of each event.
func (r *Replica) WatchWithAuthors(ctx context.Context, prefix string, afterCursor uint64) iter.Seq2[client.Update, error] {
	return r.watchPrefix(ctx, prefix, afterCursor, true)
}

func (r *Replica) watchPrefix(ctx context.Context, prefix string, afterCursor uint64, withAuthors bool) iter.Seq2[client.Update, error] {
	options := service.WatchOptions{Keys: kv.NewPrefixRange([]byte(prefix)), IsEmbedded: true}
	if afterCursor != 0 {
		options.FirstCursor = min(afterCursor, math.MaxUint64-1) + 1
	}
	return func(yield func(client.Update, error) bool) {
		var pending []client.Event
		var isStale bool
		resumed := options
		yieldUpdate := func(update service.Update) error {
			resumed.FirstCursor, isStale = update.Cursor+1, update.IsStale()
			for _, event := range update.Events {
				converted := client.Event{Key: string(event.Key), Value: bytes.Clone(event.Value), Cursor: event.Cursor, Deleted: !event.Exists()}
				if withAuthors {
					converted.Author, converted.Time = string(event.Author), event.Time.UTC()
				}
				pending = append(pending, converted)
			}
			if !yield(client.Update{Header: convertHeader(update.Header), Events: kv.CutWholeTransactions(&pending, update.Cursor)}, nil) {
				return errIterationEnded
			}
			return nil
		}
		err := r.service.RunWatch(ctx, options, yieldUpdate)
		for errors.Is(err, service.ErrUnavailable) {
			if r.hasStopped() {
				err = r.service.CheckServing()
				break
			}
			pending = nil
			if !errors.Is(err, service.ErrTransactionTrimmed) {
				if !isStale && yieldUpdate(r.newStaleUpdate(resumed.FirstCursor, err)) != nil {
					return
				}
				if !clock.Sleep(ctx, watchRetryDelay) {
					err = ctx.Err()
					break
				}
			}
			err = r.service.RunWatch(ctx, resumed, yieldUpdate)
		}
		if !errors.Is(err, errIterationEnded) {
			yield(client.Update{}, err)
		}
	}
}

func (r *Replica) hasStopped() bool {
	select {
	case <-r.service.GetStopChannel():
		return true
	default:
		return false
	}
}

// newStaleUpdate reports that a watch from firstCursor, or from the next cursor if that is 0, is unavailable for cause.
func (r *Replica) newStaleUpdate(firstCursor uint64, cause error) service.Update {
	header := r.service.GetStatus().Header
	if firstCursor != 0 {
		header.Cursor = firstCursor - 1
	}
	header.StaleReason = cause.Error()
	return service.Update{Header: header}
}

func convertHeader(header service.Header) client.Header {
	return client.Header{ClusterID: header.ClusterID, Cursor: header.Cursor, Stale: header.IsStale(), StaleReason: header.StaleReason}
}
