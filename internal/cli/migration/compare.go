package migration

import (
	"bytes"
	"context"
	"errors"
	"iter"

	"github.com/dosmark/tidemark/client"
)

// recordReader reads the records of pages one at a time.
type recordReader struct {
	readPage func() (client.Page, error, bool)
	records  []client.Record
	err      error
}

// peekRecord returns nil after the last record or an error.
func (r *recordReader) peekRecord() *client.Record {
	for len(r.records) == 0 {
		page, err, hasPage := r.readPage()
		if r.records, r.err = page.Records, errors.Join(r.err, err); !hasPage || err != nil {
			return nil
		}
	}
	return &r.records[0]
}

// VisitDifferences calls visit, in key order, with each operation that destination lacks to equal the snapshot,
// and for a put with the revision at which etcd last changed the key.
func (s *Snapshot) VisitDifferences(ctx context.Context, destination *client.Client, visit func(client.Operation, int64)) error {
	readSource, stopSource := iter.Pull2(s.ListPages(ctx))
	defer stopSource()
	readDestination, stopDestination := iter.Pull2(destination.List(ctx, s.Prefix, client.WithLinearizability()))
	defer stopDestination()
	for source, copied := (&recordReader{readPage: readSource}), (&recordReader{readPage: readDestination}); ; {
		expected, actual := source.peekRecord(), copied.peekRecord()
		if err := errors.Join(source.err, copied.err); err != nil || expected == nil && actual == nil {
			return err
		}
		if expected == nil || actual != nil && actual.Key < expected.Key {
			visit(client.NewDelete(actual.Key), 0)
			copied.records = copied.records[1:]
			continue
		}
		hasKey := actual != nil && actual.Key == expected.Key
		if !hasKey || !bytes.Equal(expected.Value, actual.Value) {
			visit(client.NewPut(expected.Key, expected.Value), int64(expected.Version))
		}
		if source.records = source.records[1:]; hasKey {
			copied.records = copied.records[1:]
		}
	}
}
