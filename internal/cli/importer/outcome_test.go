package importer

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// partlyRefusingWriter refuses a transaction of one operation at once, and never learns the outcome of a larger one.
type partlyRefusingWriter struct{}

func (partlyRefusingWriter) Transact(ctx context.Context, transaction client.Transaction) (uint64, error) {
	if len(transaction.Operations) == 1 {
		return 0, &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID}
	}
	<-ctx.Done()
	return 0, &client.WriteError{Outcome: api.Outcome_OUTCOME_UNKNOWN}
}

func TestRefusalHidesNoUnknownOutcome(t *testing.T) {
	for recordCount, expected := range map[int]error{1: client.ErrRefused, kv.MaxOperationCount + 1: client.ErrUnknown} {
		var input strings.Builder
		for index := range recordCount {
			fmt.Fprintf(&input, "{\"key\":\"%d\",\"value\":\"1\"}\n", index)
		}
		synctest.Test(t, func(t *testing.T) {
			_, err := Plan{RecordCount: recordCount}.Write(t.Context(), strings.NewReader(input.String()), partlyRefusingWriter{}, time.Second, func(int) {})
			require.ErrorIs(t, err, expected)
			require.NotEqual(t, errors.Is(err, client.ErrRefused), errors.Is(err, client.ErrUnknown))
		})
	}
}
