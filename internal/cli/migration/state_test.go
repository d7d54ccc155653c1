package migration

import (
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// checkKeyCreatedDuringCopy creates a key under the prefix of the chunk logs during a first copy, and returns an error if the copy deletes it.
func (f *fixture) checkKeyCreatedDuringCopy() error {
	f.fillSource("b/", pageRecordCount+1)
	m := f.newMigration()
	key := m.getChunkLogPrefix() + "flag"
	f.source.KV = interceptingKV{f.source.KV, func(startKey string) {
		if startKey[0] == 'b' { // It is etcd's second page.
			f.writeDestination(client.NewPut(key, []byte("kept")))
		}
	}}
	require.NoError(f.t, f.runMigration(m))
	records, err := m.listRecords(testnode.NewContext(f.t), m.getChunkLogPrefix())
	require.NoError(f.t, err)
	if len(records) == 0 {
		return fmt.Errorf("key %q was deleted", key)
	}
	require.Len(f.t, records, 1, "no chunk log may remain")
	require.Equal(f.t, key, records[0].Key)
	return nil
}

func TestKeyCreatedUnderTheStatePrefixDuringACopyIsNotDeleted(t *testing.T) {
	require.NoError(t, startFixture(t).checkKeyCreatedDuringCopy())
}

func TestKeyCreatedWhileAnEarlierReleasesCopyIsFinishedIsNotDeleted(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("a", "1"))
	change := client.NewPut("a", []byte("1"))
	f.writeDestination(change, client.NewPut(f.newMigration().getChunkLogPrefix()+rand.Text(), encodeChunkLog([]client.Operation{change})))
	require.NoError(t, f.checkKeyCreatedDuringCopy())
}

func TestEarlierReleasesChunkLogsMustFitOneTransaction(t *testing.T) {
	f := startFixture(t)
	f.writeSource(clientv3.OpPut("a", "1"))
	logs, logPrefix := make([]client.Operation, maxChangeCount), f.newMigration().getChunkLogPrefix()
	for index := range logs {
		logs[index] = client.NewPut(logPrefix+rand.Text(), encodeChunkLog([]client.Operation{client.NewDelete("b")}))
	}
	f.writeDestination(logs...)
	require.ErrorContains(t, f.migrate(), "finish the copy with that build")
	require.Empty(t, f.readDestination("a"))

	f.writeDestination(client.NewDelete(logs[0].Key))
	require.NoError(t, f.migrate())
	require.Empty(t, f.readDestination(logs[1].Key))
}
