package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/client/v3/concurrency"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// measureLeaseCalls times etcd's lease calls, its lock and RangeStream, in the writer's region.
func measureLeaseCalls(ctx context.Context, run *Run) error {
	if err := run.Import(ctx); err != nil {
		return err
	}
	table := run.Report.AddTable("call", "p50_ms", "max_ms")
	gateway := run.GetHomeGateway()
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{gateway.Address}, TLS: gateway.TLS})
	if err != nil {
		return err
	}
	defer etcd.Close()
	session, err := concurrency.NewSession(etcd, concurrency.WithContext(ctx))
	if err != nil {
		return err
	}
	calls := listLeaseCalls(ctx, session, run.KeyCount)
	for end := time.Now().Add(run.Duration); time.Now().Before(end); {
		for _, call := range calls {
			startTime := time.Now()
			if _, err := call.send(); err != nil {
				return fmt.Errorf("%s: %w", call.name, err)
			}
			call.latencies.Record(time.Since(startTime))
		}
	}
	for _, call := range calls {
		table.AddRow(call.name, call.latencies.GetPercentile(50), call.latencies.GetPercentile(100))
	}
	return nil
}

type timedCall struct {
	name      string
	send      func() (response any, err error)
	latencies Histogram
}

func listLeaseCalls(ctx context.Context, session *concurrency.Session, keyCount int) (calls []timedCall) {
	etcd, mutex := session.Client(), concurrency.NewMutex(session, "lock")
	addCall := func(name string, send func() (any, error)) {
		calls = append(calls, timedCall{name, send, NewHistogram()})
	}
	var granted *clientv3.LeaseGrantResponse
	addCall("grant", func() (_ any, err error) {
		granted, err = etcd.Grant(ctx, 60)
		return granted, err
	})
	addCall("put", func() (any, error) { return etcd.Put(ctx, "leased", "", clientv3.WithLease(granted.ID)) })
	addCall("keep-alive", func() (any, error) { return etcd.KeepAliveOnce(ctx, granted.ID) })
	addCall("time-to-live", func() (any, error) { return etcd.TimeToLive(ctx, granted.ID, clientv3.WithAttachedKeys()) })
	addCall("list", func() (any, error) { return etcd.Leases(ctx) })
	addCall("revoke", func() (any, error) { return etcd.Revoke(ctx, granted.ID) })
	addCall("lock-and-unlock", func() (any, error) { return nil, errors.Join(mutex.Lock(ctx), mutex.Unlock(ctx)) })
	addCall("range-stream", func() (any, error) {
		stream, err := etcd.GetStream(ctx, workload.KeyPrefix, clientv3.WithPrefix(), clientv3.WithSerializable())
		if err != nil {
			return nil, err
		}
		response, err := clientv3.GetStreamToGetResponse(stream)
		if err == nil && len(response.Kvs) != keyCount {
			err = fmt.Errorf("received %d records, expected %d", len(response.Kvs), keyCount)
		}
		return response, err
	})
	return calls
}
