package driver

import (
	"context"
	"errors"
	"strings"
	"sync"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	// natsImportWindow keeps the importers together below the limit of a stream's inbound queue.
	natsImportWindow = 250
	natsWatchWindow  = 10_000
)

// natsClient writes to the replicated stream. It reads from its server's mirror or, on a voter, from
// the stream's leader, because a direct get would be answered by a copy in any region.
type natsClient struct {
	jetStream  jetstream.JetStream
	streamName string
	deadlines  deadlineSource

	// streamMutex makes concurrent first reads share one lookup of stream. The server drops
	// management requests that arrive by the thousand.
	streamMutex sync.Mutex
	stream      jetstream.Stream
}

func connectNATS(node bench.Endpoint) (*natsClient, error) {
	options := []nats.Option{nats.RetryOnFailedConnect(true), nats.MaxReconnects(-1), nats.ReconnectWait(redialDelay), nats.IgnoreDiscoveredServers()}
	if node.TLS != nil {
		options = append(options, nats.Secure(node.TLS))
	}
	connection, err := nats.Connect("nats://"+node.Address, options...)
	if err != nil {
		return nil, err
	}
	client := &natsClient{streamName: node.Name}
	if node.IsVoter {
		client.streamName = natsStreamName
	}
	client.jetStream, err = jetstream.New(connection)
	return client, err
}

func (n *natsClient) getStream(ctx context.Context) (_ jetstream.Stream, err error) {
	n.streamMutex.Lock()
	defer n.streamMutex.Unlock()
	if n.stream == nil {
		n.stream, err = n.lookUpStream(ctx)
	}
	return n.stream, err
}

func (n *natsClient) lookUpStream(ctx context.Context) (jetstream.Stream, error) {
	ctx, cancel := context.WithTimeout(ctx, natsAttemptTimeout)
	defer cancel()
	return n.jetStream.Stream(ctx, n.streamName)
}

func (n *natsClient) Import(ctx context.Context, records []workload.Record) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(natsImportWindow)
	for index := range records {
		group.Go(func() (err error) {
			records[index].Version, err = n.publishPut(ctx, bench.Put{Key: records[index].Key, Value: records[index].Value})
			return err
		})
	}
	return group.Wait()
}

func (n *natsClient) Put(put bench.Put, done func(uint64, error)) {
	ctx := n.deadlines.getContext()
	go func() { done(n.publishPut(ctx, put)) }()
}

func (n *natsClient) publishPut(ctx context.Context, put bench.Put) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, bench.RequestTimeout) // The library's default is shorter.
	defer cancel()
	var options []jetstream.PublishOpt
	if put.ExpectedVersion != 0 {
		options = append(options, jetstream.WithExpectLastSequencePerSubject(put.ExpectedVersion))
	}
	acknowledgement, err := n.jetStream.Publish(ctx, natsSubjectPrefix+string(put.Key), put.Value, options...)
	if err == nil {
		return acknowledgement.Sequence, nil
	}
	if apiError, ok := errors.AsType[*jetstream.APIError](err); ok && strings.HasPrefix(apiError.Description, "wrong last sequence") {
		err = markRefused(err)
	}
	return 0, err
}

func (n *natsClient) Get(key []byte, done func(workload.Record, uint64, error)) {
	ctx := n.deadlines.getContext()
	go func() {
		record, err := n.readRecord(ctx, key)
		done(record, 0, err)
	}()
}

func (n *natsClient) readRecord(ctx context.Context, key []byte) (workload.Record, error) {
	stream, err := n.getStream(ctx)
	if err != nil {
		return workload.Record{}, err
	}
	message, err := stream.GetLastMsgForSubject(ctx, natsSubjectPrefix+string(key))
	if errors.Is(err, jetstream.ErrMsgNotFound) {
		return workload.Record{}, nil
	} else if err != nil {
		return workload.Record{}, err
	}
	return workload.Record{Key: key, Value: message.Data, Version: message.Sequence}, nil
}

// Watch supports only workload.KeyPrefix.
func (n *natsClient) Watch(ctx context.Context, _ string, afterVersion uint64, deliver func(workload.Record)) error {
	consumer, err := n.jetStream.OrderedConsumer(ctx, n.streamName, jetstream.OrderedConsumerConfig{
		DeliverPolicy: jetstream.DeliverByStartSequencePolicy, OptStartSeq: afterVersion + 1,
	})
	if err != nil {
		return err
	}
	messages, err := consumer.Messages(jetstream.PullMaxMessages(natsWatchWindow))
	if err != nil {
		return err
	}
	defer messages.Stop()
	defer context.AfterFunc(ctx, messages.Stop)()
	for {
		message, err := messages.Next()
		if err != nil {
			return err
		}
		metadata, err := message.Metadata()
		if err != nil {
			return err
		}
		key := strings.TrimPrefix(message.Subject(), natsSubjectPrefix)
		deliver(workload.Record{Key: []byte(key), Value: message.Data(), Version: metadata.Sequence.Stream})
	}
}

func (n *natsClient) GetStatus(ctx context.Context) (bench.Status, error) {
	stream, err := n.lookUpStream(ctx)
	if err != nil {
		return bench.Status{}, err
	}
	return bench.Status{Cursor: stream.CachedInfo().State.LastSeq, IsComplete: true}, nil
}

func (n *natsClient) Close() error {
	n.jetStream.Conn().Close()
	return nil
}
