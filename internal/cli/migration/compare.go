package migration

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"
	"time"

	"github.com/dosmark/tidemark/client"
)

// Pair is one key on both sides. A side that lacks the key has Version 0.
type Pair struct {
	Key                 string
	Source, Destination client.Record
}

// IsInSource reports whether etcd has the key, without a lease.
func (p Pair) IsInSource() bool { return p.Source.Version != 0 }

// IsEqual reports whether both sides have the key, with the same value and without a TTL or a lease.
func (p Pair) IsEqual() bool {
	return p.IsInSource() && p.Destination.Version != 0 && !p.Destination.HasLease && bytes.Equal(p.Source.Value, p.Destination.Value)
}

func (p Pair) getChange() client.Operation {
	if !p.IsInSource() {
		return client.NewDelete(p.Key)
	}
	return client.NewPut(p.Key, p.Source.Value) // No condition names the key, so this also removes its TTL.
}

// ListPairs yields each key of snapshot or of Destination, in key order.
func (m *Migration) ListPairs(ctx context.Context, snapshot *Snapshot) iter.Seq2[Pair, error] {
	return func(yield func(Pair, error) bool) {
		readSource, stopSource := iter.Pull2(m.flattenPages(snapshot.ListPages(ctx)))
		defer stopSource()
		readDestination, stopDestination := iter.Pull2(m.flattenPages(m.listDestination(ctx)))
		defer stopDestination()
		source, sourceError, hasSource := readSource()
		destination, destinationError, hasDestination := readDestination()
		for hasSource || hasDestination {
			if err := errors.Join(sourceError, destinationError); err != nil {
				yield(Pair{}, err)
				return
			}
			pair := Pair{Key: source.Key}
			if !hasSource || hasDestination && destination.Key < source.Key {
				pair.Key = destination.Key
			}
			if hasSource && source.Key == pair.Key {
				pair.Source = source
				source, sourceError, hasSource = readSource()
			}
			if hasDestination && destination.Key == pair.Key {
				pair.Destination = destination
				destination, destinationError, hasDestination = readDestination()
			}
			if !yield(pair, nil) {
				return
			}
		}
	}
}

// listDestination yields Tidemark's records under Prefix, and applies the timeout to the wait for each page.
func (m *Migration) listDestination(ctx context.Context) iter.Seq2[client.Page, error] {
	return func(yield func(client.Page, error) bool) {
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		pageTimer := time.AfterFunc(m.getTimeout(), func() { cancel(fmt.Errorf("no response for %v", m.getTimeout())) })
		defer pageTimer.Stop()
		for page, err := range m.Destination.List(ctx, m.Prefix, client.WithLinearizability()) {
			pageTimer.Stop()
			if err != nil {
				err = fmt.Errorf("list Tidemark's keys: %w", cmp.Or(context.Cause(ctx), err))
			}
			if !yield(page, err) {
				return
			}
			pageTimer.Reset(m.getTimeout())
		}
	}
}

// flattenPages yields the records of pages, other than those under StatePrefix.
func (m *Migration) flattenPages(pages iter.Seq2[client.Page, error]) iter.Seq2[client.Record, error] {
	return func(yield func(client.Record, error) bool) {
		for page, err := range pages {
			if err != nil {
				yield(client.Record{}, err)
				return
			}
			for _, record := range page.Records {
				if !strings.HasPrefix(record.Key, m.StatePrefix) && !yield(record, nil) {
					return
				}
			}
		}
	}
}
