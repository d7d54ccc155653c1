package cli

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/importer"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestImportStopsIfItCannotReadTheSchemas(t *testing.T) {
	t.Parallel()
	c, err := client.New(client.Options{Endpoints: []string{testnode.ReserveAddress(t)}})
	require.NoError(t, err)
	defer c.Close()
	err = checkImportedValues(t.Context(), &clientFlags{timeout: 50 * time.Millisecond}, c, importer.Plan{RecordCount: 2}, nil)
	require.ErrorContains(t, err, "nothing was imported")
}
