package service_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestEtcdPutShowsNoValueOfASuspendedKey(t *testing.T) {
	n, ctx := startTTLNode(t), testnode.NewContext(t)
	n.saveDowntime(lease.Downtime{HasGap: true})
	request := &pb.PutRequest{Key: []byte("a/temporary"), Value: []byte("used"), PrevKv: true}
	_, err := n.etcd.Put(ctx, request)
	require.ErrorContains(t, err, "admin resume-ttls")
	require.ErrorContains(t, err, "saved")

	response, err := n.etcd.Put(ctx, request)
	require.NoError(t, err)
	require.Equal(t, request.Value, response.PrevKv.Value)
}
