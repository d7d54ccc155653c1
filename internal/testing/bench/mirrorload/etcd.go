package mirrorload

import (
	"context"
	"crypto/tls"
	"fmt"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

// etcdCache is what an application keeps of one prefix.
type etcdCache struct {
	recorder
	pairs map[string]*mvccpb.KeyValue
}

func hashPair(pair *mvccpb.KeyValue) uint64 {
	return workload.HashRecord(string(pair.GetKey()), pair.GetValue(), uint64(pair.GetModRevision()))
}

func (c *etcdCache) putPair(pair *mvccpb.KeyValue) {
	c.digest += hashPair(pair) - hashPair(c.pairs[string(pair.Key)])
	c.pairs[string(pair.Key)] = pair
}

func subscribeEtcd(ctx context.Context, subscriber Subscriber, tlsConfig *tls.Config, followers *errgroup.Group) (tracks []*recorder, err error) {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{subscriber.Address}, TLS: tlsConfig, Logger: zap.NewNop()})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { etcd.Close() })
	startCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	for index, prefix := range subscriber.Prefixes {
		listed, err := etcd.Get(startCtx, prefix, clientv3.WithPrefix(), clientv3.WithSerializable())
		if err != nil {
			return nil, err
		}
		cache := &etcdCache{pairs: map[string]*mvccpb.KeyValue{}}
		cache.PrefixIndexes = []int{index}
		for _, pair := range listed.Kvs {
			cache.putPair(pair)
		}
		cache.recordState(uint64(listed.Header.Revision))
		responses := etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(listed.Header.Revision+1))
		followers.Go(func() error { return cache.followWatch(ctx, responses) })
		tracks = append(tracks, &cache.recorder)
	}
	return tracks, nil
}

func (c *etcdCache) followWatch(ctx context.Context, responses clientv3.WatchChan) error {
	for response := range responses {
		if err := response.Err(); err != nil && ctx.Err() == nil {
			return fmt.Errorf("watch: %w", err)
		}
		for _, event := range response.Events {
			c.putPair(event.Kv)
		}
		if count := len(response.Events); count > 0 {
			c.recordState(uint64(response.Events[count-1].Kv.ModRevision))
		}
	}
	return nil
}
