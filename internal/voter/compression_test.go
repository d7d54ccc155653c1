package voter_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
)

const policyCount = 500

func buildPolicy(number int) (key, value []byte) {
	return fmt.Append(nil, number), bytes.Repeat(fmt.Appendf(nil, `{"principal":"spiffe://example.org/service-%d","effect":"allow","methods":["GET","HEAD"],"audit":true}`, number), 4)
}

// savePolicies returns the size of the keys and values that it wrote.
func (n *testNode) savePolicies() (size int64) {
	transaction := txn.New()
	for number := range policyCount {
		key, value := buildPolicy(number)
		transaction.Then, size = append(transaction.Then, txn.NewPut(key, value)), size+int64(len(key)+len(value))
	}
	require.NoError(n.cluster.t, n.forwarder.Write(n.cluster.t.Context(), forward.Request{Transaction: transaction}).Err)
	return size
}

func (c *testCluster) requirePolicies() {
	c.waitForKeys(c.nodes[0].saveKeys("last", 1), c.nodes...)
	for _, n := range c.nodes {
		for number := range policyCount {
			key, expected := buildPolicy(number)
			record, err := n.store.Get(key, store.HeadCursor, nil)
			require.NoError(c.t, err)
			require.Equal(c.t, expected, record.Value)
		}
	}
}

func TestCompressedValuesSurviveAPowerLossAndAChangeOfTheSetting(t *testing.T) {
	c := startCluster(t, smallLimits)
	n := c.nodes[0]
	size := n.savePolicies()
	require.Less(t, n.store.GetHead().LiveBytes, size/2)

	for _, n := range c.nodes {
		n.crashNode()
		n.config.DisableCompression = true
	}
	c.restartAllAfterPowerLoss()
	c.requirePolicies()
	n.savePolicies()
	require.GreaterOrEqual(t, n.store.GetHead().LiveBytes, size)
	c.requirePolicies()
}
