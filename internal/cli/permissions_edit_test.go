package cli

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/serving/auth"
)

func TestConcurrentGrantsAllSucceed(t *testing.T) {
	shell, _ := startSecuredShell(t)
	var commandLines []string
	for i := range 10 {
		commandLines = append(commandLines, fmt.Sprintf("admin permissions grant --client team-%d --read added/%d/", i%2, i))
	}
	require.Equal(t, map[int]int{exitSuccess: len(commandLines)}, shell.runConcurrently(commandLines))
	require.Equal(t, len(commandLines), strings.Count(shell.runCommand("admin permissions show", "", exitSuccess), "added/"))
}

func TestDelayedGrantUndoesNoWithdrawal(t *testing.T) {
	shell := startVoterShell(t)
	replayRequest := recordLastRequest(t, shell.endpoint, "admin permissions grant --wait-fleet=false --client contractor --read a")
	shell.runCommand("admin permissions withdraw --client contractor", "", exitSuccess)
	require.NoError(t, replayRequest())
	require.NotContains(t, shell.runCommand("admin permissions show", "", exitSuccess), "contractor")
}

func TestManagerGrantsOnlyWithinItsPrefix(t *testing.T) {
	shell, _ := startSecuredShell(t)
	manager, member := issueCopy(t, auth.RoleClient, "spiffe://example.org/shop/admin"), issueCopy(t, auth.RoleClient, "cart")
	shell.runCommand("admin permissions grant --client spiffe://example.org/{team}/admin --manage teams/{team}/", "", exitSuccess)
	shell.runCommand("admin permissions grant --client cart --read a --read foreign/", "", exitSuccess)
	shell.runAs(manager, "admin permissions grant --client cart --write teams/shop/cart/", exitSuccess)
	shell.runAs(member, "put teams/shop/cart/limit 1", exitSuccess)
	for _, arguments := range []string{
		"grant --client cart --read teams/shop", "grant --client cart --manage teams/shop/", "grant --replica edge --write teams/shop/",
		"grant --client * --read teams/shop/", "withdraw --client cart --read a", "withdraw --client test", "withdraw --client cart --write teams/shop/",
	} {
		shell.runAs(manager, "admin permissions "+arguments, exitRefused)
	}
	shell.runAs(manager, buildApplyCommand(t, "grants = []"), exitRefused)
	require.Contains(t, shell.runAs(member, "admin permissions show", exitFailure), "may not call")
	require.NotContains(t, shell.runAs(manager, "admin permissions show", exitSuccess), "foreign/")

	shell.runAs(manager, "admin permissions withdraw --client cart", exitSuccess)
	shell.runAs(member, "put teams/shop/cart/limit 2", exitRefused)
	shell.runAs(member, "get a", exitSuccess)
}

func TestAuditTrailHasEachSavedChangeOnce(t *testing.T) {
	shell := startVoterShell(t)
	auditor := issueCopy(t, auth.RoleAdministrator, "audited")
	shell.runAs(auditor, "admin permissions grant --client maps --read maps/", exitSuccess)
	shell.runAs(auditor, "admin permissions withdraw --client maps --read mpas/", exitRefused)
	shell.runAs(auditor, "admin revoke "+issueCopy(t, auth.RoleClient, "audited").CertificateFile, exitSuccess)
	shell.runAs(auditor, "admin set member-timeout 1h", exitSuccess)
	shell.runAs(auditor, "admin set max-staleness --prefix access/ 2h", exitSuccess)
	const start = `20\S+Z administrator "audited": `
	require.Regexp(t, "^"+start+`grant client "maps" read \["maps/"\]\n`+start+`client "audited".*\n`+start+`.*member-timeout.*1h.*\n`+start+`.*access/.*2h.*\n$`,
		shell.runCommand("admin permissions audit", "", exitSuccess))
}

func TestAuditTrailNamesEveryChangedPrefix(t *testing.T) {
	shell := startVoterShell(t)
	var file strings.Builder
	for i := range 100 {
		fmt.Fprintf(&file, "[[grants]]\nclient = 'service-%d'\nread = ['%s']\nwrite = ['audited/']\n", i, strings.Repeat("a", 2000))
	}
	shell.runCommand(buildApplyCommand(t, file.String()), "", exitSuccess)
	require.Equal(t, 100, strings.Count(shell.runCommand("admin permissions audit", "", exitSuccess), `write ["audited/"]`))
}

func TestFileThatAManagerPrintedRemovesNoOtherGrant(t *testing.T) {
	shell := startVoterShell(t)
	manager := issueCopy(t, auth.RoleClient, "shop-admin")
	shell.runCommand("admin permissions grant --client shop-admin --manage shop/", "", exitSuccess)
	shell.runCommand("admin permissions grant --client cart --read shop/ --read foreign/", "", exitSuccess)
	original := shell.runCommand("admin permissions show", "", exitSuccess)

	edited := strings.ReplaceAll(shell.runAs(manager, "admin permissions show", exitSuccess), "shop/", "shop/cart/")
	require.Contains(t, shell.runCommand(buildApplyCommand(t, edited), "", exitRefused), "a manager printed this file")
	require.Equal(t, original, shell.runCommand("admin permissions show", "", exitSuccess))
}

func TestWithdrawalFromAReplicaLeavesNoneOfItsGrants(t *testing.T) {
	shell := startVoterShell(t)
	shell.runCommand("admin permissions grant --replica relay --write a/", "", exitSuccess)
	shell.runCommand("admin permissions grant --replica relay --for-client billing --write b/", "", exitSuccess)
	shell.runCommand("admin permissions withdraw --replica relay", "", exitSuccess)
	require.NotContains(t, shell.runCommand("admin permissions show", "", exitSuccess), "relay")
}

func TestWithdrawalFromAReplicaCoversAGrantThatFollowsItsListing(t *testing.T) {
	shell := startVoterShell(t)
	for _, hasGrant := range []bool{false, true} {
		if hasGrant {
			shell.runCommand("admin permissions grant --replica relay --write a/", "", exitSuccess)
		}
		var isIntercepted atomic.Bool
		startAdminProxy(t, shell.endpoint, func(method string, callVoter func() error) error {
			if strings.HasSuffix(method, "/GetCommandHeader") && !isIntercepted.Swap(true) {
				shell.assertSuccess("admin permissions grant --wait-fleet=false --replica relay --for-client billing --write b/")
			}
			return callVoter()
		}).runCommand("admin permissions withdraw --wait-fleet=false --replica relay"+withoutTLSFlags, "", exitSuccess)
		require.NotContains(t, shell.runCommand("admin permissions show", "", exitSuccess), "relay")
	}
}
