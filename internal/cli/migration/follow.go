package migration

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

const (
	progressInterval = time.Second
	// gatherDuration lets one transaction take the events that etcd sent during the previous one.
	gatherDuration = 10 * time.Millisecond
)

// followSource copies each change after the snapshot, in order. Of the earlier ones, which
// an interrupted run missed, it needs only those that removed one of extraKeys.
func (m *Migration) followSource(ctx context.Context, snapshot *Snapshot, extraKeys map[string]bool) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := m.Source.Watch(ctx, m.Prefix, clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(m.state.Revision+1))
	var events []*clientv3.Event
	var gathered <-chan time.Time
	for revision, progressTicks := m.state.Revision, time.Tick(progressInterval); ; {
		var err error
		select {
		case response, isOpen := <-responses:
			switch {
			case response.CompactRevision != 0:
				return fmt.Errorf("etcd has compacted the revisions after %d, so its deletes are unknown; run again with --overwrite", m.state.Revision)
			case !isOpen || response.Err() != nil:
				return cmp.Or(ctx.Err(), response.Err(), errors.New("etcd ended the watch"))
			case len(response.Events) == 0:
				revision = max(revision, response.Header.Revision)
			default:
				events, revision = append(events, response.Events...), response.Events[len(response.Events)-1].Kv.ModRevision
			}
			if gathered == nil {
				gathered = time.After(gatherDuration)
			}
		case <-gathered:
			err = m.copyEvents(ctx, events, snapshot.Revision, extraKeys)
			events, gathered, m.state.Revision = nil, nil, revision
		case <-progressTicks:
			err = m.reportProgress(ctx, snapshot)
		}
		if err != nil {
			return err
		}
	}
}

func (m *Migration) copyEvents(ctx context.Context, events []*clientv3.Event, snapshotRevision int64, extraKeys map[string]bool) error {
	writes, ctx := errgroup.WithContext(ctx)
	writes.SetLimit(1)
	batcher := batcher{ctx: ctx, destination: m.Destination, writes: writes}
	operations := make([]client.Operation, 0, kv.MaxOperationCount)
	for i, event := range events {
		key, isNew := string(event.Kv.Key), event.Kv.ModRevision > snapshotRevision
		wasCopied := !event.IsCreate() && event.PrevKv.GetLease() == 0
		if isRemoval := event.Type == clientv3.EventTypeDelete || event.Kv.Lease != 0; isRemoval && wasCopied && (isNew || extraKeys[key]) {
			operations = append(operations, client.NewDelete(key))
		} else if isNew && !isRemoval {
			operations = append(operations, client.NewPut(key, event.Kv.Value))
		}
		if i+1 == len(events) || events[i+1].Kv.ModRevision != event.Kv.ModRevision {
			batcher.addOperations(operations...)
			operations = operations[:0]
		}
	}
	batcher.flushOperations()
	return writes.Wait()
}

func (m *Migration) reportProgress(ctx context.Context, snapshot *Snapshot) error {
	header, err := m.readHeader(ctx)
	if err = cmp.Or(err, m.saveState()); err != nil {
		return err
	}
	m.ReportProgress(Progress{Revision: m.state.Revision, Lag: header.Revision - m.state.Revision, LeasedCount: snapshot.LeasedCount})
	return m.Source.RequestProgress(ctx)
}
