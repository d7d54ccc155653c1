package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestCheckOmitsTTLsOnlyBeforeTheUpgrade(t *testing.T) {
	shell := startTestShell(t)
	options := checkOptions{workload: checker.Workload{TTLClientCount: 3}}
	var notices strings.Builder

	options.clientFlags = &clientFlags{endpointList: serveFakeNode(t, fakeBackupSource{cursor: 5})}
	workload, err := options.omitInactivePromises(t.Context(), &notices)
	require.NoError(t, err)
	require.Zero(t, workload.TTLClientCount)
	require.Contains(t, notices.String(), checker.PromiseTTLs)

	options.clientFlags = addClientFlags(&cobra.Command{})
	options.endpointList = shell.endpoint
	testnode.WaitUntil(t, "a cluster of this release keeps the whole workload", func() bool {
		workload, err := options.omitInactivePromises(t.Context(), &notices)
		return err == nil && workload == options.workload
	})
}
