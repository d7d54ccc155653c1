package driver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// importTimeout bounds the attempts of one transaction of an import.
const importTimeout = time.Minute

// tidemarkClient uses the public Go client.
type tidemarkClient struct {
	client    *client.Client
	deadlines deadlineSource
}

func connectTidemark(address string, tlsConfig *tls.Config) (bench.Client, error) {
	native, err := client.New(client.Options{Endpoints: []string{address}, TLS: tlsConfig, GetConnections: 1})
	if err != nil {
		return nil, err
	}
	return &tidemarkClient{client: native}, nil
}

func (t *tidemarkClient) Import(ctx context.Context, records []workload.Record) error {
	operations := make([]client.Operation, len(records))
	for index, record := range records {
		operations[index] = client.NewPut(string(record.Key), record.Value)
	}
	cursor, err := bulk.SaveWithRetry(ctx, t.client, client.Transaction{Operations: operations}, importTimeout)
	setVersions(records, cursor)
	return err
}

func setVersions(records []workload.Record, version uint64) {
	for index := range records {
		records[index].Version = version
	}
}

func (t *tidemarkClient) Put(put bench.Put, done func(uint64, error)) {
	key := string(put.Key)
	transaction := client.Transaction{Operations: []client.Operation{client.NewPut(key, put.Value)}}
	if put.ExpectedVersion != 0 {
		transaction.Conditions = []client.Condition{{Key: key, Version: put.ExpectedVersion}}
	}
	t.client.TransactAsync(t.deadlines.getContext(), transaction, func(cursor uint64, err error) {
		if errors.Is(err, client.ErrRefused) {
			err = markRefused(err)
		}
		done(cursor, err)
	})
}

// CopiesValues implements bench.ValueCopier.
func (*tidemarkClient) CopiesValues() {}

func markRefused(err error) error { return fmt.Errorf("%w: %w", bench.ErrRefused, err) }

func (t *tidemarkClient) Get(key []byte, done func(workload.Record, uint64, error)) {
	t.client.GetAsync(t.deadlines.getContext(), string(key), func(result client.GetResult, err error) {
		done(workload.Record{Key: key, Value: result.Value, Version: result.Version}, result.Cursor, err)
	})
}

func (t *tidemarkClient) Watch(ctx context.Context, prefix string, afterVersion uint64, deliver func(workload.Record)) error {
	return deliverUpdates(t.client.Watch(ctx, prefix, afterVersion), deliver)
}

func deliverUpdates(updates iter.Seq2[client.Update, error], deliver func(workload.Record)) error {
	var key []byte
	for update, err := range updates {
		if err != nil {
			return err
		}
		for _, event := range update.Events {
			key = append(key[:0], event.Key...)
			deliver(workload.Record{Key: key, Value: event.Value, Version: event.Cursor})
		}
	}
	return nil
}

func (t *tidemarkClient) GetStatus(ctx context.Context) (bench.Status, error) {
	status, err := t.client.GetStatus(ctx)
	if err == nil && !status.Serving {
		err = fmt.Errorf("%s is not serving: %s", status.Name, status.Reason)
	}
	return bench.Status{Cursor: status.GetCursor(), Epoch: status.GetEpoch(), IsComplete: status.GetComplete()}, err
}

func (t *tidemarkClient) Close() error { return t.client.Close() }

// tidemarkEtcdClient uses the etcd API for everything but status, because that API cannot say
// whether a replica is complete.
type tidemarkEtcdClient struct {
	*etcdClient
	native bench.Client
}

func (t tidemarkEtcdClient) GetStatus(ctx context.Context) (bench.Status, error) {
	return t.native.GetStatus(ctx)
}

func (t tidemarkEtcdClient) Close() error { return errors.Join(t.etcdClient.Close(), t.native.Close()) }
