package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
)

func TestLargeSchemasDisplaceNoRevocationFromTheAuditTrail(t *testing.T) {
	shell := startVoterShell(t)
	shell.runCommand("admin revoke --wait-fleet=false "+issueCopy(t, auth.RoleClient, "displaced").CertificateFile, "", exitSuccess)
	file := filepath.Join(t.TempDir(), "schema.json")
	for index := range 20 {
		require.NoError(t, os.WriteFile(file, fmt.Appendf(nil, `{"title": "%d%s"}`, index, strings.Repeat("a", 125_000)), 0o600))
		shell.runCommand("admin schema set policy/ "+file, "", exitSuccess)
	}
	require.True(t, strings.Contains(shell.runCommand("admin permissions audit", "", exitSuccess), `client "displaced"`))
}
