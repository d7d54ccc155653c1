package native

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

// F1 accepts writer_changed in place of this code, so it would not detect a wrong mapping.
func TestFailedSyncIsReportedAsStorageFailed(t *testing.T) {
	result := forward.Result{Err: fmt.Errorf("%w: input/output error", forward.ErrStorageFailed)}
	require.Equal(t, api.WriteCode_WRITE_CODE_STORAGE_FAILED, getWriteCode(result))
}
