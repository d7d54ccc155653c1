package driver

import (
	"context"
	"iter"
	"slices"
	"sync"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/embed"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// etcdPageSize is the size of the values in one response of a list, as in the native API.
const etcdPageSize = 2 << 20

func (l *localTidemark) GetExecutable() string { return l.executable }

func (l *localTidemark) ConnectInterfaces(ctx context.Context, run *bench.Run, node bench.Endpoint) (interfaces []bench.Interface, err error) {
	connection, err := client.New(client.Options{Endpoints: []string{node.Address}, TLS: node.TLS})
	if err != nil {
		return nil, err
	}
	native := &tidemarkClient{client: connection}
	interfaces = append(interfaces, bench.Interface{Name: "go", Client: native, Window: 512})
	etcd, err := connectEtcd(node)
	if err != nil {
		return interfaces, err
	}
	interfaces = append(interfaces,
		bench.Interface{Name: "etcd", Client: etcd, Window: 64},
		bench.Interface{Name: "http", Client: newHTTPClient(node, native), Window: httpWindow})
	replica, stop, err := run.StartEmbeddedReplica(ctx, node)
	if err != nil {
		return interfaces, err
	}
	embedded := &embeddedClient{Client: native, replica: replica, stop: stop}
	embedded.buffers.New = func() any { return new([]byte) }
	return append(interfaces, bench.Interface{Name: "embedded", Client: embedded, Window: 1, IsReadOnly: true}), nil
}

func (t *tidemarkClient) List(ctx context.Context, visit func(workload.Record)) error {
	return visitPages(t.client.List(ctx, workload.KeyPrefix), visit)
}

func visitPages(pages iter.Seq2[client.Page, error], visit func(workload.Record)) error {
	var key []byte
	for page, err := range pages {
		if err != nil {
			return err
		}
		for _, record := range page.Records {
			key = append(key[:0], record.Key...)
			visit(workload.Record{Key: key, Value: record.Value, Version: record.Version})
		}
	}
	return nil
}

func (e *etcdClient) List(ctx context.Context, visit func(workload.Record)) error {
	request := &etcdserverpb.RangeRequest{
		Key: []byte(workload.KeyPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(workload.KeyPrefix)), Limit: 1, Serializable: true,
	}
	for {
		response, err := e.selectKV().Range(ctx, request)
		for _, pair := range response.GetKvs() {
			visit(workload.Record{Key: pair.Key, Value: pair.Value, Version: uint64(pair.ModRevision)})
		}
		if err != nil || !response.More {
			return err
		}
		last := response.Kvs[len(response.Kvs)-1]
		request.Key = slices.Concat(last.Key, []byte{0})
		request.Revision, request.Limit = response.Header.Revision, int64(etcdPageSize/len(last.Value))
	}
}

// embeddedClient reads from a replica in this process. It leaves the other methods to the Go client.
type embeddedClient struct {
	bench.Client
	replica *embed.Replica
	stop    func() error
	buffers sync.Pool
}

func (e *embeddedClient) Get(key []byte, done func(workload.Record, uint64, error)) {
	buffer := e.buffers.Get().(*[]byte)
	defer e.buffers.Put(buffer)
	result, err := e.replica.Get(context.Background(), string(key), *buffer)
	*buffer = result.Value
	done(workload.Record{Key: key, Value: result.Value, Version: result.Version}, result.Cursor, err)
}

func (e *embeddedClient) List(ctx context.Context, visit func(workload.Record)) error {
	return visitPages(e.replica.List(ctx, workload.KeyPrefix, embed.ReadOptions{}), visit)
}

func (e *embeddedClient) Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error {
	return deliverUpdates(e.replica.Watch(ctx, prefix, afterVersion), deliver)
}

func (e *embeddedClient) Close() error { return e.stop() }
