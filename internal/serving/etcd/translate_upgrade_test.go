package etcd

import (
	"testing"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

func TestIgnoreLeaseInFormatVersion1HasAnUpgradedTransaction(t *testing.T) {
	put := &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("k"), IgnoreLease: true}}
	plan, err := translateTxn(&pb.TxnRequest{Success: []*pb.RequestOp{{Request: put}}}, false)
	require.NoError(t, err)
	require.NotNil(t, plan.transaction.Then[0].Nested)
	require.True(t, plan.upgradedTransaction.Then[0].KeepLease)
}
