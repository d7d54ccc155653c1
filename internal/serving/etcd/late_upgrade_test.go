package etcd_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func startFormatVersion2Node(t *testing.T) *testnode.Instance {
	options := store.Options{FS: faultfs.NewMemory(1), Directory: "store", Clock: clock.System{}, TrackRequests: true}
	saved, err := store.Open(options)
	require.NoError(t, err)
	builder := batch.Cluster{FormatVersion: batch.FormatVersion2}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	require.NoError(t, saved.Apply(builder.Seal(&batch.Membership{Voters: []batch.Voter{{Name: "test-voter"}}})))
	require.NoError(t, saved.Close())
	node := testnode.Start(t, testnode.Options{Store: options})
	require.EqualValues(t, batch.FormatVersion2, node.Service.GetFormatVersion())
	return node
}

// commitAcrossUpgrade submits a transaction in format version 2, which the writer orders after the upgrade.
// Its compare finds the key "grant". The TTL clock then advances by sealDelay before the node builds the response.
func commitAcrossUpgrade(t *testing.T, operation clientv3.Op, sealDelay time.Duration) (response *clientv3.TxnResponse, err error) {
	node, ctx := startFormatVersion2Node(t), testnode.NewContext(t)
	client := testnode.ConnectEtcdClient(t, node.Address)
	putTemporaryGrant(t, node)

	node.Writer.SetPaused(true)
	upgradeResult, committed := make(chan error, 1), make(chan struct{})
	node.Forwarder.Submit(forward.Request{UpgradeVersion: batch.FormatVersion3}, func(result forward.Result) { upgradeResult <- result.Err })
	go func() {
		defer close(committed)
		response, err = client.Txn(ctx).If(clientv3.Compare(clientv3.Version("grant"), ">", 0)).Then(operation, clientv3.OpPut("audit", "")).Commit()
	}()
	testnode.WaitUntil(t, "the writer holds the transaction", node.Writer.HoldsTransaction)
	node.Writer.SetSealDelay(sealDelay)
	node.Writer.SetPaused(false)
	require.NoError(t, <-upgradeResult)
	<-committed
	require.EqualValues(t, batch.FormatVersion3, node.Service.GetFormatVersion())
	audit, readError := client.Get(ctx, "audit")
	require.NoError(t, readError)
	require.Len(t, audit.Kvs, 1)
	return response, err
}

func TestTransactionInFlightAcrossAnUpgradeOmitsNoKeyThatItsCompareFound(t *testing.T) {
	for name, operation := range map[string]clientv3.Op{
		"get":    clientv3.OpGet("grant"),
		"range":  clientv3.OpGet("g", clientv3.WithPrefix()),
		"count":  clientv3.OpGet("g", clientv3.WithPrefix(), clientv3.WithCountOnly()),
		"delete": clientv3.OpDelete("grant"),
	} {
		t.Run(name, func(t *testing.T) {
			response, err := commitAcrossUpgrade(t, operation, 0)
			require.NoError(t, err)
			require.True(t, response.Succeeded)
			require.EqualValues(t, 1, response.Responses[0].GetResponseRange().GetCount()+response.Responses[0].GetResponseDeleteRange().GetDeleted())

			_, err = commitAcrossUpgrade(t, operation, grantTTL)
			require.ErrorContains(t, err, "the transaction was saved")
			require.ErrorContains(t, err, "may have expired after the write")
		})
	}
}
