package changeset

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// distantCluster saves each transaction after commitLatency, and checks that no delete overtakes a put.
type distantCluster struct {
	Cluster
	t               *testing.T
	unsavedPutCount atomic.Int64
	cursor          atomic.Uint64
}

const commitLatency = 200 * time.Millisecond

func (c *distantCluster) Transact(_ context.Context, transaction client.Transaction) (uint64, error) {
	isDelete := transaction.Operations[0].Type == api.OperationType_OPERATION_TYPE_DELETE
	assert.False(c.t, isDelete && c.unsavedPutCount.Load() > 0, "a delete was sent before every put was saved")
	time.Sleep(commitLatency)
	if !isDelete {
		c.unsavedPutCount.Add(-int64(len(transaction.Operations)))
	}
	return c.cursor.Add(1), nil
}

func TestPartsAreConcurrentAndPutsPrecedeDeletes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const renamedCount = 20_000
		var changes []Change
		for i := range renamedCount {
			changes = append(changes, Change{Operation: client.NewDelete(fmt.Sprint(i, "/a"))}, Change{Operation: client.NewPermanentPut(fmt.Sprint(i, "/b"), make([]byte, 1000))})
		}
		cluster, startTime, shownCount := &distantCluster{t: t}, time.Now(), 0
		cluster.unsavedPutCount.Store(renamedCount)
		result, err := Saver{Cluster: cluster, Timeout: 10 * time.Second}.SaveInParts(t.Context(), changes, func(count int) { shownCount = count })
		require.NoError(t, err)
		require.Equal(t, []int{len(changes), len(changes)}, []int{result.RecordCount, shownCount})
		require.Equal(t, cluster.cursor.Load(), result.Cursor)
		require.Less(t, time.Since(startTime), 25*commitLatency, "in simulated time")
	})
}
