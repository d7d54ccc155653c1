package service_test

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store/ttlclock"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// laggingForwarder releases the values of each write, and leaves its result to the test.
type laggingForwarder struct {
	service.Forwarder
	callbacks []func(forward.Result)
}

func (f *laggingForwarder) Submit(request forward.Request, onResult func(forward.Result)) {
	request.OnValuesReleased(txn.OmitValues(request.Transaction, func(*txn.Operation) bool { return true }))
	f.callbacks = append(f.callbacks, onResult)
}

// K1001. The pool has room for the values of six writes.
func TestWriteWithoutItsValuesHoldsLittleMemoryAndIsNotRepeated(t *testing.T) {
	const writeCount = 50
	node := testnode.Start(t, testnode.Options{})
	forwarder, controller := &laggingForwarder{Forwarder: node.Forwarder}, admission.NewController(admission.Limits{PendingWriteSize: 100 << 10}, slog.Default())
	lagging := service.New(service.Options{
		Store: node.Store.Reader, Forwarder: forwarder, Liveness: node.Liveness, Clock: clock.System{}, Admission: controller, TTLClock: new(ttlclock.Estimator),
	})
	var running sync.WaitGroup
	running.Go(func() { lagging.Run(t.Context()) })
	t.Cleanup(running.Wait)
	lagging.WaitUntilStarted(t.Context())
	var results []forward.Result
	for range writeCount {
		request := service.WriteRequest{Request: forward.Request{Transaction: txn.New(txn.NewPut([]byte("key"), make([]byte, 15<<10)))}}
		lagging.SubmitWrite(testnode.NewContext(t), request, func(result forward.Result) { results = append(results, result) })
	}
	require.Empty(t, results)
	for _, onResult := range forwarder.callbacks {
		onResult(forward.Result{Outcome: forward.Refused, Err: forward.ErrSchemaChanged})
	}
	require.Len(t, results, writeCount)
	require.Zero(t, controller.PendingWrites.GetUsedCount())
}
