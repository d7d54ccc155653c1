package cli

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/importer"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

func TestImportStopsIfItCannotReadTheSchemas(t *testing.T) {
	t.Parallel()
	c, err := client.New(client.Options{Endpoints: []string{testnode.ReserveAddress(t)}})
	require.NoError(t, err)
	defer c.Close()
	err = checkImportedValues(t.Context(), &clientFlags{timeout: 50 * time.Millisecond}, c, importer.Plan{RecordCount: 2}, nil)
	require.ErrorContains(t, err, "nothing was imported")
}

func TestImportThatSavedAPartIsNotReportedAsRefused(t *testing.T) {
	shell := startTestShell(t)
	c, err := client.New(client.Options{Endpoints: strings.Split(shell.endpoint, ","), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "locker")})
	require.NoError(t, err)
	defer c.Close()
	shell.runCommand("list --linearizable", "", exitSuccess)
	_, err = c.Transact(testnode.NewContext(t), client.Transaction{Operations: []client.Operation{{Type: api.OperationType_OPERATION_TYPE_LOCK_PREFIX, Key: "z/"}}})
	require.NoError(t, err)
	const lockedRecord = `{"key":"z/rule","value":""}` + "\n"
	require.Contains(t, shell.runCommand("import - -o json", lockedRecord, exitRefused), `"outcome":"refused"`)
	require.Contains(t, shell.runCommand("import - -o json", formatRecords(0, 5000, "1")+lockedRecord, exitFailure), `"outcome":"partial"`)
}
