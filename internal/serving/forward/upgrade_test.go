package forward

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
)

var temporaryKey = []byte("temporary")

// newFormatVersion1Cluster also returns a session that has read the whole journal.
func newFormatVersion1Cluster(t *testing.T) (*testCluster, *Session) {
	saved, err := store.Open(store.Options{FS: faultfs.NewMemory(1), Directory: "/store", Clock: &clock.Manual{}, TrackRequests: true})
	require.NoError(t, err)
	cluster := &testCluster{t: t, store: saved}
	builder := batch.Cluster{FormatVersion: batch.FormatVersion1}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
	cluster.saveBatch(builder.Seal(&batch.Membership{Voters: []batch.Voter{{Name: "writer"}}}))
	cluster.startEpoch(false)
	forwarder := New(Options{Store: saved.Reader})
	forwarder.skipToHead(forwarder.session)
	return cluster, forwarder.session
}

func (c *testCluster) saveRequest(request Request) Result {
	session, message := c.startSession(c.store.GetHead().Index, request)
	c.saveMessage(message)
	return c.requireResult(session, Saved, nil)
}

func (c *testCluster) upgradeAndPutTemporaryKey() {
	c.saveRequest(Request{UpgradeVersion: batch.FormatVersion3})
	c.saveRequest(Request{Transaction: txn.New(&txn.Operation{Key: temporaryKey, Value: []byte("old"), TtlMs: 60_000})})
}

func (c *testCluster) checkKeyHasTTL() error {
	metadata, err := c.store.GetMetadata(temporaryKey, c.getCursor())
	require.NoError(c.t, err)
	if metadata.Lease == 0 {
		return errors.New("the key has no TTL")
	}
	return nil
}

// newConditionalRequest returns a put of temporaryKey as a node of format version 1 builds it.
func newConditionalRequest(condition *txn.Condition) Request {
	newTransaction := func(keepsLease bool) *txn.Transaction {
		return &txn.Transaction{Conditions: []*txn.Condition{condition}, Then: []*txn.Operation{{Key: temporaryKey, KeepLease: keepsLease}}}
	}
	return Request{ID: "edit", Transaction: newTransaction(false), UpgradedTransaction: newTransaction(true)}
}

var existenceCondition = &txn.Condition{Key: temporaryKey, Field: txn.Field_FIELD_VERSION, Relation: txn.Relation_RELATION_GREATER}

func TestWriteBuiltForFormatVersion1KeepsTheTTL(t *testing.T) {
	for name, submitWrite := range map[string]func(*testCluster, *Session){
		"received after the upgrade": func(cluster *testCluster, session *Session) {
			cluster.upgradeAndPutTemporaryKey()
			session.Submit(newConditionalRequest(existenceCondition), nil, 0)
			cluster.saveMessage(session.TakeMessage(0))
		},
		"nested": func(cluster *testCluster, session *Session) {
			cluster.upgradeAndPutTemporaryKey()
			request := newConditionalRequest(existenceCondition)
			request.Transaction = txn.New(&txn.Operation{Kind: txn.Kind_KIND_NESTED, Nested: request.Transaction})
			session.Submit(request, nil, 0)
			cluster.saveMessage(session.TakeMessage(0))
		},
		"deferred across the upgrade": func(cluster *testCluster, session *Session) {
			session.Submit(newConditionalRequest(&txn.Condition{Key: temporaryKey, Field: txn.Field_FIELD_VALUE, Value: []byte("old")}), nil, 0)
			cluster.saveMessage(session.TakeMessage(0))
			cluster.upgradeAndPutTemporaryKey()
			cluster.writer.RunScansNow(cluster.saveBatch)
		},
		"submitted after the upgrade": func(cluster *testCluster, session *Session) {
			cluster.upgradeAndPutTemporaryKey()
			cluster.readResults(session)
			session.Submit(newConditionalRequest(existenceCondition), nil, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, session := newFormatVersion1Cluster(t)
			submitWrite(cluster, session)
			require.Empty(t, cluster.readResults(session))
			cluster.saveMessage(session.TakeMessage(0))
			cluster.writer.RunScansNow(cluster.saveBatch)
			cluster.saveBatch(cluster.writer.Seal(nil))
			cluster.requireResult(session, Saved, nil)
			require.NoError(t, cluster.checkKeyHasTTL())
		})
	}
}

func TestCloseRequestReturnsTheResultOfAWriteBuiltForFormatVersion1(t *testing.T) {
	cluster, session := newFormatVersion1Cluster(t)
	cluster.upgradeAndPutTemporaryKey()
	request := newConditionalRequest(existenceCondition)
	session.Submit(request, nil, 0)
	cluster.saveMessage(session.TakeMessage(0))
	require.Empty(t, cluster.readResults(session))
	cluster.saveMessage(session.TakeMessage(0))
	first := cluster.requireResult(session, Saved, nil)

	cluster.startEpoch(false)
	retry := Request{ID: request.ID, Transaction: request.UpgradedTransaction, FirstAttemptEpoch: session.GetApplied().Epoch}
	require.Equal(t, first.Cursor, cluster.saveRequest(retry).Cursor)
}

func TestWriteThroughALateNodeOfAnEarlierReleaseKeepsTheTTL(t *testing.T) {
	cluster, session := newFormatVersion1Cluster(t)
	cluster.upgradeAndPutTemporaryKey()
	request := newConditionalRequest(existenceCondition)
	request.UpgradedTransaction = nil // An earlier release resends the write unchanged.
	session.Submit(request, nil, 0)
	require.Empty(t, cluster.readResults(session))
	cluster.saveMessage(session.TakeMessage(0))
	cluster.requireResult(session, Saved, nil)
	knownbug.ExpectFailure(t, "K334", cluster.checkKeyHasTTL(), "the key has no TTL")
}
