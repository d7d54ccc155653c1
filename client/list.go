package client

import (
	"bytes"
	"context"
	"iter"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
)

const (
	// readAheadPageCount is the number of pages that List requests beyond the one that it yields.
	readAheadPageCount = 4
	// slowPageDuration is the time for one page from which the next is requested
	// alone. Concurrent pages share a slow link, so each would take several times as long.
	slowPageDuration = time.Second
	// readAheadTimeout is the wait for one page after which List ends its read-ahead. The first page does not show the size of later ones.
	readAheadTimeout = 2 * time.Second
)

// List yields the records under prefix in key order, in at least one page. All
// pages show the same cursor, and every page after a stale one is stale too. An error ends the sequence; it is ErrTrimmed if the
// iteration outlasts the node's retained history.
func (c *Client) List(ctx context.Context, prefix string, options ...ReadOption) iter.Seq2[Page, error] {
	return func(yield func(Page, error) bool) {
		l := &lister{client: c, prefix: []byte(prefix), options: options}
		var startKey []byte
		var previous Header
		acceptPage := func(page listedPage) (hasMore bool) {
			if previous.Stale { // A live node does not mark the old cursor that a stale node chose.
				page.Header = previous
			}
			previous, startKey = page.Header, page.nextKey
			return yield(page.Page, nil) && len(startKey) > 0
		}
		// Read-ahead is an optimization. Where it stops, one page is requested alone, and only that error counts.
		for {
			startTime := time.Now()
			page, err := l.readPage(ctx, startKey, false)
			isSlow := time.Since(startTime) >= slowPageDuration
			if err != nil {
				yield(Page{}, err)
				return
			}
			l.options = []ReadOption{WithExactCursor(page.Cursor)}
			if !acceptPage(page) {
				return
			}
			if isSlow || l.hasReadAheadTimedOut.Load() {
				continue
			}
			for page := range l.readAhead(ctx, startKey) {
				if !bytes.Equal(page.startKey, startKey) { // Two nodes have ended a page at different keys.
					break
				}
				if !acceptPage(page) {
					return
				}
			}
		}
	}
}

type lister struct {
	client  *Client
	prefix  []byte
	options []ReadOption

	hasReadAheadTimedOut atomic.Bool
}

type listedPage struct {
	Page
	startKey, nextKey []byte
}

func (l *lister) readPage(ctx context.Context, startKey []byte, isNextKeyOnly bool) (listedPage, error) {
	response, err := readWithRetry(ctx, l.client, l.options, func(ctx context.Context, stub api.TidemarkClient, options *api.ReadOptions) (*api.ListResponse, error) {
		return stub.List(ctx, &api.ListRequest{
			Prefix: l.prefix, StartKey: startKey, NextKeyOnly: isNextKeyOnly, Options: options,
		})
	})
	if err != nil {
		return listedPage{}, err
	}
	return listedPage{Page: l.client.acceptPage(response.Header, response.Records), startKey: startKey, nextKey: response.NextKey}, nil
}

// readAhead yields the pages from firstKey up to the first error or readAheadTimeout. It requests several at
// once, so that the node, the network, the decoding and the caller all work in parallel.
func (l *lister) readAhead(ctx context.Context, firstKey []byte) iter.Seq[listedPage] {
	return func(yield func(listedPage) bool) {
		reader := lister{client: l.client, prefix: l.prefix, options: l.options} // Canceled requests can outlast a change of l.options.
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		timer := time.AfterFunc(readAheadTimeout, func() {
			l.hasReadAheadTimedOut.Store(true)
			cancel()
		})
		defer timer.Stop()
		startKeys := func(yield func([]byte, error) bool) {
			for key := firstKey; len(key) > 0 && yield(key, nil); {
				page, _ := reader.readPage(ctx, key, true) // An error leaves nextKey empty.
				key = page.nextKey
			}
		}
		readPage := func(startKey []byte) (listedPage, error) { return reader.readPage(ctx, startKey, false) }
		for page, err := range syncutil.MapInOrder(startKeys, readAheadPageCount, readPage) {
			timer.Stop()
			if err != nil || !yield(page) {
				cancel() // MapInOrder waits for startKeys.
				return
			}
			timer.Reset(readAheadTimeout)
		}
	}
}
