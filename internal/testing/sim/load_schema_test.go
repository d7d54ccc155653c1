package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// K1034. The lag lasts long enough for a resend of the write.
func TestLaggingNodeKeepsTheValuesThatItMustValidateAgain(t *testing.T) {
	t.Run("the schema remains", func(t *testing.T) { checkRevalidatedValues(t, false) })
	t.Run("the schema is deleted before the resend (K1081)", func(t *testing.T) { checkRevalidatedValues(t, true) })
}

func checkRevalidatedValues(t *testing.T, deletesSchema bool) {
	c := startLoadCluster(t, gigabitRate)
	current, lagging := c.gateways[1], c.gateways[3]
	c.startOpenClient(current, "current", recordSize, 2e6)
	c.startOpenClient(lagging, "lagging", recordSize, 1e6)
	c.runFor(2 * time.Second)
	lagging.link.idleTime = c.now + 2900*time.Millisecond

	errorsByName, releasedKeys := map[string]error{}, []string{}
	submitRequest := func(g *loadGateway, name string, request forward.Request) {
		c.updateSession(g, func() {
			g.session.Submit(request, func(result forward.Result) { errorsByName[name] = result.Err }, c.now)
		})
	}
	compiled, err := schema.New("validated", []byte("{}"))
	require.NoError(t, err)
	submitRequest(current, "schema", forward.Request{StateUpdate: peerpb.NewStateUpdate(compiled.EncodeRow())})
	c.runFor(300 * time.Millisecond)
	for _, key := range []string{"validated", "other"} {
		submitRequest(lagging, key, forward.Request{
			Transaction:      txn.New(txn.NewPut([]byte(key), []byte("1"))),
			OnValuesReleased: func(*txn.Transaction) { releasedKeys = append(releasedKeys, key) },
		})
	}
	c.runFor(time.Second)
	if deletesSchema {
		submitRequest(current, "schema", forward.Request{StateUpdate: peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Schemas, Key: "validated"})})
	}
	c.runFor(3 * time.Second)
	require.Equal(t, map[string]error{"schema": nil, "validated": forward.ErrSchemaChanged, "other": nil}, errorsByName)
	require.Equal(t, []string{"other"}, releasedKeys)
}
