package migration

import (
	"cmp"
	"context"
	"iter"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
)

const (
	// Timeout is the default limit of each call to etcd or to Tidemark.
	Timeout         = 30 * time.Second
	pageRecordCount = 1000
)

// Snapshot is the keys under Prefix in an etcd, without those that have a lease: a copy of one would never expire.
type Snapshot struct {
	Source *clientv3.Client
	Prefix string
	// CallTimeout, if set, replaces Timeout.
	CallTimeout time.Duration
	// ListPages sets Revision, if it is 0, and the counts.
	Revision                 int64
	RecordCount, LeasedCount int
}

// ListPages yields the records in key order.
func (s *Snapshot) ListPages(ctx context.Context) iter.Seq2[client.Page, error] {
	return func(yield func(client.Page, error) bool) {
		// The zero byte is the smallest key.
		for key, end := cmp.Or(s.Prefix, "\x00"), clientv3.GetPrefixRangeEnd(s.Prefix); ; {
			ctx, cancel := context.WithTimeout(ctx, cmp.Or(s.CallTimeout, Timeout))
			response, err := s.Source.Get(ctx, key, clientv3.WithRange(end), clientv3.WithRev(s.Revision), clientv3.WithLimit(pageRecordCount))
			cancel()
			if err != nil {
				yield(client.Page{}, err)
				return
			}
			s.Revision = cmp.Or(s.Revision, response.Header.Revision)
			var page client.Page
			for _, record := range response.Kvs {
				if key = string(record.Key) + "\x00"; record.Lease == 0 {
					page.Records = append(page.Records, client.Record{Key: string(record.Key), Value: record.Value, Version: uint64(record.ModRevision)})
				}
			}
			s.RecordCount, s.LeasedCount = s.RecordCount+len(page.Records), s.LeasedCount+len(response.Kvs)-len(page.Records)
			if !yield(page, nil) || !response.More {
				return
			}
		}
	}
}
