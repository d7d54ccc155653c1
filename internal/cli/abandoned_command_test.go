package cli

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// methodsWithoutAnInverse change nothing, or something that no command can change back.
var methodsWithoutAnInverse = []string{
	"GetCommandHeader", "ListVoters", "GetPolicy", "GetMembershipVersion", "RevokeCertificates", "ApproveAccess", "Upgrade", "AllowRejoin",
}

// abandonedRequestChecks has a check for every other method that operates the cluster.
var abandonedRequestChecks = map[string]func(t *testing.T){
	"ReplaceGrants":      checkAbandonedGrants,
	"SetSchema":          checkAbandonedSchemas,
	"SetMaxStaleness":    func(t *testing.T) { checkAbandonedSetting(t, "max-staleness") },
	"SetPrefixStaleness": func(t *testing.T) { checkAbandonedSetting(t, "max-staleness --prefix access/") },
	"SetMemberTimeout":   func(t *testing.T) { checkAbandonedSetting(t, "member-timeout") },
	"PurgeHistory":       checkAbandonedPurge,
	"ResumeTTLs":         checkAbandonedResumption,
	"RemoveMembers":      checkAbandonedRemoval,
	"HandOver":           checkAbandonedHandover,
	"ForceQuorum":        checkAbandonedForcedQuorum,
	"ReplaceVoter":       checkAbandonedReplacement,
	"ChangeVoters":       checkAbandonedVoterChange,
}

func TestRequestOfAnAbandonedCommandUndoesNoLaterChange(t *testing.T) {
	t.Parallel()
	for _, service := range []grpc.ServiceDesc{peerpb.Admin_ServiceDesc, peerpb.FleetAdmin_ServiceDesc} {
		for _, method := range service.Methods {
			if !slices.Contains(methodsWithoutAnInverse, method.MethodName) {
				require.Contains(t, abandonedRequestChecks, method.MethodName)
				t.Run(method.MethodName, abandonedRequestChecks[method.MethodName])
			}
		}
	}
}

// abandonCommand runs commandLine, whose call of the method that names the subtest gets no answer. deliverRequest sends that call to the voter.
func (s testShell) abandonCommand(commandLine string) (deliverRequest func()) {
	delayedCalls := make(chan func() error, 1)
	proxy := startAdminProxy(s.t, s.endpoint, func(method string, callVoter func() error) error {
		if path.Base(method) != path.Base(s.t.Name()) {
			return callVoter()
		}
		delayedCalls <- callVoter
		return context.DeadlineExceeded
	})
	testnode.WaitUntil(s.t, commandLine+" sends its request", func() bool {
		require.NotEqual(s.t, exitSuccess, Run(proxy.buildArguments(commandLine+withoutTLSFlags), nil, io.Discard, io.Discard))
		return len(delayedCalls) > 0
	})
	return func() { s.t.Logf("the delayed request of %q returned %v", commandLine, (<-delayedCalls)()) }
}

// readAdministeredRows returns the rows that the commands for grants, schemas and settings change.
func (s testShell) readAdministeredRows() (rows []clusterstate.Change) {
	network := transport.Network{Dialer: new(net.Dialer), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "reader")}
	voter, err := network.Connect(s.endpoint)
	require.NoError(s.t, err)
	defer voter.Close()
	var file bytes.Buffer
	source := backup.Source{Node: api.NewTidemarkClient(voter), Timeout: time.Minute, Progress: func(int) {}}
	_, err = source.Write(s.t.Context(), &file)
	require.NoError(s.t, err)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(s.t, err)
	for _, table := range []clusterstate.Table{clusterstate.Grants, clusterstate.GrantTemplates, clusterstate.Schemas, clusterstate.Settings} {
		for key, value := range opened.Cluster.State.GetRows(table).ListFrom("") {
			if key != "downtime" { // Each backup computes it anew.
				rows = append(rows, clusterstate.Change{Table: table, Key: key, Value: value})
			}
		}
	}
	return rows
}

// checkRowsStay delivers the request of abandonedLine after laterLines, which may be refused.
func (s testShell) checkRowsStay(abandonedLine string, laterLines ...string) {
	deliverRequest := s.abandonCommand(abandonedLine)
	for _, line := range laterLines {
		require.Contains(s.t, []int{exitSuccess, exitRefused}, Run(s.buildArguments(line), nil, io.Discard, io.Discard), line)
	}
	expected := s.readAdministeredRows()
	deliverRequest()
	require.Equal(s.t, expected, s.readAdministeredRows(), "%q after %q", abandonedLine, laterLines)
}

func checkAbandonedGrants(t *testing.T) {
	shell := startVoterShell(t)
	const grant, withdraw = "admin permissions grant --wait-fleet=false ", "admin permissions withdraw --wait-fleet=false "
	const contractor = "--client contractor --read a"
	original := shell.runCommand("admin permissions show", "", exitSuccess)
	addition, reset := buildApplyCommand(t, original+contractorGrant), buildApplyCommand(t, strings.ReplaceAll(original, "base_version =", "# base_version ="))
	shell.checkRowsStay(grant+contractor, grant+contractor, withdraw+"--client contractor")
	shell.checkRowsStay(grant+contractor, withdraw+contractor)
	shell.checkRowsStay(grant+contractor, reset)
	shell.checkRowsStay(addition, addition, reset)
	shell.checkRowsStay(addition, withdraw+"--client contractor")
	shell.checkRowsStay(grant+"--replica relay --for-client cart --write a", withdraw+"--replica relay")
	shell.checkRowsStay(withdraw+contractor, grant+contractor)
}

func checkAbandonedSchemas(t *testing.T) {
	shell := startVoterShell(t)
	var setLines []string
	for index, document := range []string{"true", "false"} {
		file := filepath.Join(t.TempDir(), fmt.Sprint(index))
		require.NoError(t, os.WriteFile(file, []byte(document), 0o600))
		setLines = append(setLines, "admin schema set policy/ "+file)
	}
	const deleteLine = "admin schema delete policy/"
	shell.checkRowsStay(setLines[0], deleteLine)
	shell.checkRowsStay(setLines[0], setLines[1])
	shell.checkRowsStay(setLines[0], setLines[1])
	shell.checkRowsStay(deleteLine, setLines[1])
}

func checkAbandonedSetting(t *testing.T, setting string) {
	shell := startVoterShell(t)
	shell.checkRowsStay("admin set "+setting+" 1h", "admin set "+setting+" 0s")
	for range 2 { // The second iteration leaves the setting as it is.
		shell.checkRowsStay("admin set "+setting+" 0s", "admin set "+setting+" 1h")
	}
}

func checkAbandonedPurge(t *testing.T) {
	shell := startVoterShell(t)
	deliverRequest := shell.abandonCommand("admin purge-history")
	shell.runWrite("put a first-value")
	shell.runWrite("put a second-value")
	deliverRequest()
	require.Contains(t, shell.runCommand("history a", "", exitSuccess), "first-value")
}

func checkAbandonedResumption(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	stopVoters := func() {}
	rebootVoters := func() {
		stopVoters()
		for _, settings := range cluster.Voters {
			require.NoError(t, os.RemoveAll(filepath.Join(settings.DataDirectory, "ttl-clock")))
		}
		nodes, stop := runVoters(shell, cluster, cluster.Voters...)
		stopVoters = stop
		waitUntilServing(t, nodes...)
	}
	rebootVoters()
	shell.runWrite("put grant admin --ttl 1h")
	rebootVoters()
	deliverRequest := shell.abandonCommand("admin resume-ttls --outage 1m")
	rebootVoters()
	deliverRequest()
	require.Contains(t, shell.runCommand("get grant --linearizable", "", exitFailure), "admin resume-ttls")
}

func checkAbandonedRemoval(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	majority, stopMajority := runVoters(shell, cluster, cluster.Voters[:2]...)
	others, stopOthers := runVoters(shell, cluster, cluster.Voters[2:]...)
	waitUntilServing(t, append(majority, others...)...)
	deliverRequest := shell.abandonCommand("fleet remove --silent-for 1ms")
	stopOthers()
	others, stopOthers = runVoters(shell, cluster, cluster.Voters[2:]...)
	waitUntilServing(t, others...)
	stopMajority()
	stopOthers() // Without a quorum, voter-3 cannot remove its own entry.
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	deliverRequest()
	require.Contains(t, shell.runCommand("fleet remove --silent-for 1ms", "", exitSuccess), "voter-3")
}

func checkAbandonedHandover(t *testing.T) {
	shell := startVoterShell(t)
	shell.repeatWhileRefused("admin handover voter-1")
	for _, successors := range [][]string{{"voter-1"}, {"voter-2", "voter-1"}} {
		deliverRequest := shell.abandonCommand("admin handover voter-2")
		for _, name := range successors {
			shell.repeatWhileRefused("admin handover " + name)
		}
		deliverRequest()
		require.Regexp(t, "voter-1 .*writer", shell.runCommand("admin voters", "", exitSuccess))
	}
}

func checkAbandonedForcedQuorum(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	stopVoters := startBareMajority(shell, cluster)
	deliverRequest := shell.abandonCommand("admin force-quorum")
	shell.repeatWhileRefused("admin force-quorum")
	stopVoters()
	startBareMajority(shell, cluster)
	deliverRequest()
	require.Contains(t, shell.runCommand("admin voters", "", exitSuccess), "no writer")
}

func checkAbandonedReplacement(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	shell.repeatWhileRefused("admin handover voter-1")
	replaceLine := "admin replace-voter voter-3 voter-4 region-3 " + testnode.ReserveAddress(t)
	deliverRequest := shell.abandonCommand(replaceLine)
	shell.repeatWhileRefused(replaceLine)
	shell.repeatWhileRefused("admin replace-voter voter-4 voter-3 region-3 " + cluster.Endpoints[2])
	deliverRequest()
	require.NotContains(t, shell.runCommand("admin voters", "", exitSuccess), "voter-4")
}

func checkAbandonedVoterChange(t *testing.T) {
	shell := startVoterShell(t)
	addLine := "admin add-voter --rollback-tolerance 0 --timeout 1s voter-4 region-4 " + testnode.ReserveAddress(t)
	deliverRequest := shell.abandonCommand(addLine)
	Run(shell.buildArguments("admin remove-voter --rollback-tolerance 0 voter-4"), nil, io.Discard, io.Discard) // It changes nothing.
	deliverRequest()
	require.NotContains(t, shell.runCommand("admin voters", "", exitSuccess), "voter-4")

	deliverRequest = shell.abandonCommand(addLine)
	testnode.WaitUntil(t, "voter-4, which never starts, is a learner", func() bool {
		Run(shell.buildArguments(addLine), nil, io.Discard, io.Discard)
		return strings.Contains(shell.runCommand("admin voters", "", exitSuccess), "voter-4")
	})
	shell.repeatWhileRefused("admin remove-voter --rollback-tolerance 0 voter-4")
	deliverRequest()
	require.NotContains(t, shell.runCommand("admin voters", "", exitSuccess), "voter-4")
}
