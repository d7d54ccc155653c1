package voter_test

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

var documentKey = []byte("document")

type readRights bool

func (r readRights) CanRead(kv.Range) bool { return bool(r) }

// buildDocument returns incompressible bytes, so that a file holds them as they are.
func buildDocument(seed byte) []byte {
	document := make([]byte, 15<<10)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(document)
	return document
}

func editDocument(base []byte, text string) []byte {
	return slices.Concat(base[:5000], []byte(text), base[5000:])
}

// saveDocument returns the version, once every running node has it.
func (n *testNode) saveDocument(value []byte) uint64 {
	t := n.cluster.t
	result := n.forwarder.Write(t.Context(), forward.Request{Transaction: txn.New(txn.NewPut(documentKey, value)), Rights: readRights(true)})
	require.NoError(t, result.Err)
	n.cluster.requireDocument(result.Cursor, value)
	return result.Cursor
}

func (c *testCluster) requireDocument(version uint64, expected []byte) {
	for _, n := range c.nodes {
		testnode.WaitUntil(c.t, n.config.Name+" has the document", func() bool { return n.store.GetHead().Cursor >= version })
		record, err := n.store.Get(documentKey, store.HeadCursor, nil)
		require.NoError(c.t, err)
		require.True(c.t, bytes.Equal(expected, record.Value), "the value on %s", n.config.Name)
	}
}

// getDeltaBatchSize returns the size in transit of the batch with version, or 0 if it arrived without deltas.
func (n *testNode) getDeltaBatchSize(version uint64) int {
	previousIndex, err := n.store.FindIndex(version - 1)
	require.NoError(n.cluster.t, err)
	return len(n.store.GetPackedDeltas(previousIndex + 1))
}

func TestEditOfAVersionThatAHotKeyHasLeftTravelsAsADelta(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	_, followers := c.splitRoles()
	for seed := range byte(10) {
		followers[0].saveDocument(buildDocument(seed))
	}
	version := followers[0].saveDocument(editDocument(buildDocument(0), "edit"))
	for _, n := range c.nodes {
		require.InDelta(t, 250, n.getDeltaBatchSize(version), 150, n.config.Name)
	}
}

// The edit's base is an earlier version, which one voter has trimmed, as after a purge.
func TestVoterThatLacksTheBaseReceivesTheWholeValue(t *testing.T) {
	for _, role := range []string{"follower", "writer"} {
		t.Run(role, func(t *testing.T) {
			c := startCluster(t, consensus.DefaultLimits)
			_, followers := c.splitRoles()
			trimming, forwarder := followers[0], followers[1]
			trimming.crashNode()
			trimming.retention = store.Retention{MaxAge: time.Millisecond}
			trimming.startNode()
			c.waitForAdmission(c.nodes...)
			if role == "writer" {
				c.handOverTo(trimming)
			}
			forwarder.saveDocument(buildDocument(1))
			version := forwarder.saveDocument(buildDocument(2))
			testnode.WaitUntil(t, "the base is trimmed", func() bool {
				err := trimming.store.ReadBase(new(compression.Base), documentKey, version-1)
				return err != nil
			})

			version = forwarder.saveDocument(editDocument(buildDocument(1), "edit"))
			require.Equal(t, role == "follower", forwarder.getDeltaBatchSize(version) > 0, "whether the writer sent a delta")
		})
	}
}

// handOverTo returns once every store has the successor's epoch.
func (c *testCluster) handOverTo(successor *testNode) {
	testnode.WaitUntil(c.t, successor.config.Name+" is the writer", func() bool {
		isComplete := true
		for _, n := range c.nodes {
			if n.store.GetHead().Membership.GetWriter().Name != successor.config.Name {
				isComplete = false
				_, _, _ = n.voter.HandOver(successor.config.Name, nil) // It fails unless n is the writer and the successor qualifies.
			}
		}
		return isComplete
	})
}

// The writer's sync fails, so the next epoch gives the same version to another value.
func TestVersionThatIsReusedAfterAFailoverIsNoBaseOfItsFirstValue(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	writer, followers := c.splitRoles()
	version := followers[0].saveDocument(buildDocument(1))
	unsaved := editDocument(buildDocument(1), "the text of a write whose sync failed")
	writer.failNextWriteSync()
	result := writer.forwarder.Write(t.Context(), forward.Request{Transaction: txn.New(txn.NewPut(documentKey, unsaved)), Rights: readRights(true)})
	require.Equal(t, forward.Refused, result.Outcome)
	c.waitForAdmission(c.nodes...)

	require.Equal(t, version+1, writer.saveDocument(editDocument(buildDocument(1), "the text of the write that is saved..")))
	require.Positive(t, writer.getDeltaBatchSize(writer.saveDocument(editDocument(unsaved, "edit"))))
}

func TestTextOfARefusedEditReachesNoOtherNode(t *testing.T) {
	const refusedText, savedText = "text of the refused branch", "text of the saved branch"
	c := startCluster(t, consensus.DefaultLimits)
	_, followers := c.splitRoles()
	version := followers[0].saveDocument(buildDocument(1))
	transaction := &txn.Transaction{
		Conditions: []*txn.Condition{txn.NewVersionCondition(documentKey, version-1)},
		Then:       []*txn.Operation{txn.NewPut(documentKey, editDocument(buildDocument(1), refusedText))},
		Else:       []*txn.Operation{txn.NewPut(documentKey, editDocument(buildDocument(1), savedText))},
	}
	result := followers[0].forwarder.Write(t.Context(), forward.Request{Transaction: transaction, Rights: readRights(true)})
	require.ErrorIs(t, result.Err, forward.ErrConditionFailed)
	c.requireDocument(version+1, transaction.Else[0].Value)
	for _, n := range c.nodes {
		previousIndex, err := n.store.FindIndex(version)
		require.NoError(t, err)
		received := string(n.store.GetPackedDeltas(previousIndex + 1))
		require.Contains(t, received, savedText)
		require.NotContains(t, received, refusedText)
		_, err = n.store.Sync()
		require.NoError(t, err)
		require.NotEmpty(t, n.fs.FindText(savedText))
		require.Empty(t, n.fs.FindText(refusedText))
	}
}

func TestEditsSurviveAPowerLossOnAllVoters(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	document, version := buildDocument(1), uint64(0)
	for i := range 10 {
		document = editDocument(document, "edit")
		version = c.nodes[i%len(c.nodes)].saveDocument(document)
	}
	require.Positive(t, c.nodes[0].getDeltaBatchSize(version))
	c.restartAllAfterPowerLoss()
	c.requireDocument(version, document)
}

func TestPutThatItsTransactionReplacesLeavesNoDelta(t *testing.T) {
	c := startCluster(t, consensus.DefaultLimits)
	c.nodes[0].saveDocument(buildDocument(1))
	put := txn.NewPut(documentKey, editDocument(buildDocument(1), "edit"))
	transaction := txn.New(put, txn.NewDelete(kv.Range{Key: documentKey}), txn.NewIncrement(documentKey, 7))
	result := c.nodes[0].forwarder.Write(t.Context(), forward.Request{Transaction: transaction, Rights: readRights(true)})
	require.NoError(t, result.Err)
	c.requireDocument(result.Cursor, []byte("7"))
	require.Zero(t, c.nodes[0].getDeltaBatchSize(result.Cursor))
}
