package forward

import (
	"bytes"
	"crypto/rand"
	"errors"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// K1035. Each edit changes 1% of the value, and the node's store has none of the edits.
func TestLaggingNodeSendsSmallEditsAsDeltas(t *testing.T) {
	const valueSize, editSize, editCount = 5000, 50, 25
	cluster, value := newTestCluster(t), make([]byte, valueSize)
	newRequest := func() Request {
		return Request{Transaction: txn.New(txn.NewPut([]byte("key"), bytes.Clone(value))), Rights: fullRights{}}
	}
	_, _ = rand.Read(value) // It never fails.
	session, message := cluster.startSession(1, newRequest())
	cluster.saveMessage(message)

	var err error
	for index := range editCount {
		_, _ = rand.Read(value[index*editSize:][:editSize])
		request := newRequest()
		request.EncodeValues(cluster.store.Reader)
		session.Submit(request, func(Result) {}, 0)
		if !slices.ContainsFunc(session.TakeMessage(0).Writes[0].EncodedValues, func(encoded *peerpb.EncodedValue) bool { return encoded.BaseVersion != 0 }) {
			require.Positive(t, index, "the first edit has a current base")
			err = errors.New("an edit was sent as a whole value")
		}
	}
	knownbug.ExpectFailure(t, "K1035", err, "sent as a whole value")
}
