package cli

import (
	"archive/zip"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testtls"
)

// startFixtureCluster starts the voters of an archive in test/compatibility.
func startFixtureCluster(t *testing.T, name string) *testcluster.Cluster {
	archive, err := zip.OpenReader("../../test/compatibility/testdata/" + name)
	require.NoError(t, err)
	defer archive.Close()
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, archive))
	cluster, err := testcluster.NewCluster(directory)
	require.NoError(t, err)
	require.NoError(t, cluster.Start())
	return cluster
}

// startFormatVersion3Shell uses one voter of a cluster before admin upgrade, in which all grants are one row.
func startFormatVersion3Shell(t *testing.T) testShell {
	if testtls.Current == nil {
		t.Skip("needs TLS")
	}
	t.Parallel()
	cluster := startFixtureCluster(t, "0.1.0.zip") // It converts to format version 3, and its roster has no entries of earlier processes.
	shell := newTestShell(t, cluster)
	waitUntilServing(t, cluster.Nodes...)
	shell.endpoint = cluster.Endpoints[0]
	require.Contains(t, shell.runCommand("status", "", exitSuccess), "the cluster has format version 3")
	return shell
}

func TestWithdrawalTakesEffectInFormatVersion3(t *testing.T) {
	shell := startFormatVersion3Shell(t)
	original := shell.runCommand("admin permissions show", "", exitSuccess)
	contractor := issueCopy(t, auth.RoleClient, "contractor")
	shell.applyGrants(original+contractorGrant, exitSuccess)
	shell.runAs(contractor, "list", exitSuccess)
	shell.applyGrants(strings.ReplaceAll(original, "base_version =", "# base_version ="), exitSuccess)
	shell.runAs(contractor, "list", exitFailure)
}

func TestOnlyOneOfConcurrentEditsIsAppliedInFormatVersion3(t *testing.T) {
	checkConcurrentEdits(t, startFormatVersion3Shell(t))
}

func TestDelayedRequestUndoesNoWithdrawalInFormatVersion3(t *testing.T) {
	shell := startFormatVersion3Shell(t)
	checkDelayedGrants(t, shell, shell.endpoint, func(err error) { require.ErrorContains(t, err, "was saved first") })
}

func TestRepeatAfterLostResponseUndoesNoWithdrawalInFormatVersion3(t *testing.T) {
	checkRepeatedGrants(t, startFormatVersion3Shell(t), exitUnknown)
}

func TestAuditIsRefusedInFormatVersion3(t *testing.T) {
	require.Contains(t, startFormatVersion3Shell(t).runCommand("admin permissions audit", "", exitRefused), "tidemark admin upgrade")
}
