package etcd_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/faultfs"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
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

func TestTransactionInFlightAcrossAnUpgradeReadsTheKeyThatItsCompareFound(t *testing.T) {
	node, ctx := startFormatVersion2Node(t), testnode.NewContext(t)
	client := testnode.ConnectEtcdClient(t, node.Address)
	putTemporaryGrant(t, node)

	// The node submits the transaction in format version 2, and the writer orders it after the upgrade.
	node.Writer.SetPaused(true)
	results := make(chan error, 2)
	node.Forwarder.Submit(forward.Request{UpgradeVersion: batch.FormatVersion3}, func(result forward.Result) { results <- result.Err })
	var response *clientv3.TxnResponse
	go func() {
		var err error
		response, err = client.Txn(ctx).If(clientv3.Compare(clientv3.Version("grant"), ">", 0)).Then(clientv3.OpGet("grant"), clientv3.OpPut("audit", "")).Commit()
		results <- err
	}()
	testnode.WaitUntil(t, "the writer holds the transaction", node.Writer.HoldsTransaction)
	node.Writer.SetSealDelay(grantTTL)
	node.Writer.SetPaused(false)
	require.NoError(t, errors.Join(<-results, <-results))
	require.EqualValues(t, batch.FormatVersion3, node.Service.GetFormatVersion())
	require.True(t, response.Succeeded)

	var violation error
	if len(response.Responses[0].GetResponseRange().Kvs) == 0 {
		violation = errors.New(`the range omits key "grant", which the compare found`)
	}
	knownbug.ExpectFailure(t, "K343", violation, "the range omits key")
}
