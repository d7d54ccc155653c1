package importer

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
)

// fakeWriter fails its first transactions with failures, and saves the rest.
type fakeWriter struct {
	mutex    sync.Mutex
	failures []error
	values   map[string][]string
	cursor   uint64
}

func (w *fakeWriter) Transact(_ context.Context, transaction client.Transaction) (cursor uint64, err error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.failures) > 0 {
		err, w.failures = w.failures[0], w.failures[1:]
		return 0, err
	}
	for _, operation := range transaction.Operations {
		w.values[operation.Key] = append(w.values[operation.Key], string(operation.Value))
	}
	w.cursor++
	return w.cursor, nil
}

func importLines(t *testing.T, lineCount, keyCount int, failures ...error) (*fakeWriter, bulk.Result, error) {
	var file strings.Builder
	for i := range lineCount {
		fmt.Fprintf(&file, `{"key":"%d","value":"%d"}`+"\n", i%keyCount, i)
	}
	plan, err := Validate(t.Context(), strings.NewReader(file.String()), func(int) {})
	require.NoError(t, err)
	writer := &fakeWriter{failures: failures, values: map[string][]string{}}
	result, err := plan.Write(t.Context(), strings.NewReader(file.String()), writer, time.Minute, func(int) {})
	return writer, result, err
}

func TestOnlyTheLastLineOfAKeyIsWritten(t *testing.T) {
	writer, result, err := importLines(t, 7500, 2500)
	require.NoError(t, err)
	require.Equal(t, bulk.Result{RecordCount: 2500, Cursor: 3}, result)
	for key := range 2500 {
		require.Equal(t, []string{fmt.Sprint(5000 + key)}, writer.values[fmt.Sprint(key)])
	}
}

func TestOnlyTransientRefusalsAreRetried(t *testing.T) {
	_, result, err := importLines(t, 1, 1, &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_WRITER_CHANGED})
	require.NoError(t, err)
	require.Equal(t, 1, result.RecordCount)

	for _, failure := range []*client.WriteError{
		{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_PERMISSION_DENIED},
		{Outcome: api.Outcome_OUTCOME_UNKNOWN, Code: api.WriteCode_WRITE_CODE_UNAVAILABLE},
	} {
		_, result, err = importLines(t, 1, 1, failure)
		require.ErrorIs(t, err, failure)
		require.Zero(t, result.RecordCount)
	}
}
