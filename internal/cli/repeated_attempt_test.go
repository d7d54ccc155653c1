package cli

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const contractorGrant = "[[grants]]\nclient = 'contractor'\nread = ['']\n"

func buildApplyCommand(t *testing.T, grants string) string {
	path := filepath.Join(t.TempDir(), "permissions.toml")
	require.NoError(t, os.WriteFile(path, []byte(grants), 0o600))
	return "admin permissions apply --wait-fleet=false " + path
}

func startVoterShell(t *testing.T) testShell {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	shell.endpoint = cluster.Endpoints[0]
	return shell
}

// interceptFirstChange runs commandLine through a proxy, in which interceptCall handles the first call that is not a read.
func (s testShell) interceptFirstChange(commandLine string, expectedStatus int, interceptCall func(callVoter func() error) error) {
	var isIntercepted atomic.Bool
	startAdminProxy(s.t, s.endpoint, func(method string, callVoter func() error) error {
		if strings.Contains(method, "/Get") || isIntercepted.Swap(true) {
			return callVoter()
		}
		return interceptCall(callVoter)
	}).runCommand(commandLine+withoutTLSFlags, "", expectedStatus)
}

// assertSuccess runs commandLine. Unlike runCommand, any goroutine may call it.
func (s testShell) assertSuccess(commandLine string) {
	assert.Equal(s.t, exitSuccess, Run(s.buildArguments(commandLine), nil, io.Discard, io.Discard), commandLine)
}

// dropFirstResponse runs commandLine, and laterCommandLine between its saved first attempt and the repeat.
func (s testShell) dropFirstResponse(commandLine, laterCommandLine string, expectedStatus int) {
	s.interceptFirstChange(commandLine, expectedStatus, func(callVoter func() error) error {
		assert.NoError(s.t, callVoter())
		s.assertSuccess(laterCommandLine)
		return status.Error(codes.Unavailable, "the proxy dropped the response")
	})
}

func TestRepeatAfterLostResponseUndoesNoWithdrawal(t *testing.T) {
	checkRepeatedGrants(t, startVoterShell(t), exitSuccess)
}

// checkRepeatedGrants expects supersededStatus of a change whose response is lost, and that is withdrawn before its repetition.
func checkRepeatedGrants(t *testing.T, shell testShell, supersededStatus int) {
	original := shell.runCommand("admin permissions show", "", exitSuccess)
	grant := buildApplyCommand(t, original+contractorGrant)
	shell.dropFirstResponse(grant, buildApplyCommand(t, strings.ReplaceAll(original, "base_version =", "# base_version =")), supersededStatus)
	require.Equal(t, original, shell.runCommand("admin permissions show", "", exitSuccess))
	shell.dropFirstResponse(grant, "admin permissions show", exitSuccess)
}

func TestRepeatAfterLostResponseUndoesNoReplacement(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	shell.repeatWhileRefused("admin handover voter-1")
	isSaved, isReverted := make(chan struct{}), make(chan struct{})
	var isDropped atomic.Bool
	proxy := startAdminProxy(t, shell.endpoint, func(method string, callVoter func() error) error {
		if err := callVoter(); err != nil || strings.Contains(method, "/Get") || isDropped.Swap(true) {
			return err
		}
		close(isSaved)
		<-isReverted
		return status.Error(codes.Unavailable, "the proxy dropped the response")
	})
	arguments := proxy.buildArguments("admin replace-voter --timeout 1m voter-3 voter-4 region-3 " + testnode.ReserveAddress(t) + withoutTLSFlags)
	exitStatuses := make(chan int, 1)
	testnode.WaitUntil(t, "the replacement is saved", func() bool {
		go func() { exitStatuses <- Run(arguments, nil, io.Discard, io.Discard) }()
		select {
		case exitStatus := <-exitStatuses:
			require.Equal(t, exitRefused, exitStatus)
			return false
		case <-isSaved:
			return true
		}
	})
	shell.repeatWhileRefused("admin replace-voter voter-4 voter-3 region-3 " + cluster.Endpoints[2])
	close(isReverted)
	require.Equal(t, exitUnknown, <-exitStatuses)
	require.NotContains(t, shell.runCommand("admin voters", "", exitSuccess), "voter-4")
}

func TestApplyRepeatsAConflictAfterTheSearchTimeout(t *testing.T) {
	shell := startVoterShell(t)
	concurrent := buildApplyCommand(t, everyClientGrants)
	shell.interceptFirstChange(buildApplyCommand(t, contractorGrant)+" --timeout 1m", exitSuccess, func(callVoter func() error) error {
		shell.assertSuccess(concurrent)
		time.Sleep(5 * time.Second) // admin.searchTimeout
		return callVoter()
	})
	require.Contains(t, shell.runCommand("admin permissions show", "", exitSuccess), "contractor")
}

// K1411.
func TestUnknownChangeOfPermissionsAdvisesToShowThem(t *testing.T) {
	shell := startVoterShell(t)
	proxy := startAdminProxy(t, shell.endpoint, func(method string, callVoter func() error) error {
		if strings.Contains(method, "/Get") {
			return callVoter()
		}
		return status.Error(codes.DeadlineExceeded, "the proxy has no response")
	})
	for _, commandLine := range []string{buildApplyCommand(t, contractorGrant), "admin permissions grant --client contractor --read a/"} {
		var output strings.Builder
		require.Equal(t, exitUnknown, Run(proxy.buildArguments(commandLine+withoutTLSFlags), nil, io.Discard, &output), &output)
		require.Contains(t, output.String(), "tidemark admin permissions show shows whether")
	}
}

func TestRepeatAfterLostResponseUndoesNoSetting(t *testing.T) {
	shell := startVoterShell(t)
	for index, setting := range []string{"max-staleness", "max-staleness --prefix access/", "member-timeout"} {
		shell.dropFirstResponse("admin set "+setting+" 0s", "admin set "+setting+" 1h", exitSuccess)
		require.Equal(t, index+1, strings.Count(readSettings(t, shell.endpoint), fmt.Sprint(time.Hour.Nanoseconds())), setting)
	}
}
