package etcd_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/model/kv"
)

func TestLargeRevisionIsDeliveredOrReported(t *testing.T) {
	const keyCount = 134
	node, client, ctx := startClient(t)
	for i := range keyCount {
		node.Put(t, fmt.Sprint("key/", i), strings.Repeat("v", kv.MaxValueSize))
	}
	watch := client.Watch(ctx, "key/", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithCreatedNotify())
	require.True(t, (<-watch).Created)
	_, err := client.Delete(ctx, "key/", clientv3.WithPrefix())
	require.NoError(t, err)
	response, isOpen := <-watch
	require.True(t, isOpen, "the watch ended without an error")
	require.ErrorContains(t, response.Err(), "fragment option")
}
