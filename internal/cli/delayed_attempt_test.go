package cli

import (
	"bytes"
	"context"
	"encoding/json"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	withoutTLSFlags      = " --tls-ca= --tls-cert= --tls-key="
	maxProxyResponseSize = 4096
)

// startAdminProxy returns a shell whose endpoint is a proxy to voterAddress, without TLS. interceptCall handles each administrative call.
func startAdminProxy(t *testing.T, voterAddress string, interceptCall func(method string, callVoter func() error) error) testShell {
	network := transport.Network{Dialer: new(net.Dialer), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "proxy")}
	voter, err := network.Connect(voterAddress)
	require.NoError(t, err)
	t.Cleanup(func() { voter.Close() })

	proxy := grpc.NewServer(grpc.MaxSendMsgSize(maxProxyResponseSize), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		var request, response emptypb.Empty // These retain every field as an unknown one.
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		callVoter := func() error {
			return voter.Invoke(testnode.NewContext(t), method, &request, &response, grpc.WaitForReady(true))
		}
		var err error
		if strings.Contains(method, "Admin/") { // force-quorum ends with a call of GetStatus.
			err = interceptCall(method, callVoter)
		} else {
			err = callVoter()
		}
		if err != nil {
			return err
		}
		return stream.SendMsg(&response)
	}))
	t.Cleanup(proxy.Stop)
	peer := &peerpb.Peer{Name: "proxy", Address: testnode.ReserveAddress(t)}
	status := &peerpb.NodeStatus{Peer: peer, IsVoter: true, Voters: []*peerpb.Peer{peer}, MaxFormatVersion: batch.FormatVersion3}
	peerpb.RegisterInspectionServer(proxy, fakeFleetVoter{status: status})
	listener, err := net.Listen("tcp", peer.Address)
	require.NoError(t, err)
	go func() { _ = proxy.Serve(listener) }()
	return testShell{t: t, endpoint: peer.Address}
}

// recordLastRequest runs commandLine through a proxy to voterAddress. replayRequest sends the command's
// last request again, which is equivalent to the arrival of a first attempt that was delayed.
func recordLastRequest(t *testing.T, voterAddress, commandLine string) (replayRequest func() error) {
	var lastCall atomic.Pointer[func() error]
	startAdminProxy(t, voterAddress, func(_ string, callVoter func() error) error {
		lastCall.Store(&callVoter)
		return callVoter()
	}).repeatWhileRefused(commandLine + withoutTLSFlags)
	return *lastCall.Load()
}

// repeatWhileRefused requires that commandLine succeeds. A voter may refuse it until it has the reports of its peers.
func (s testShell) repeatWhileRefused(commandLine string) {
	testnode.WaitUntil(s.t, commandLine+" succeeds", func() bool {
		var output strings.Builder
		status := Run(s.buildArguments(commandLine), nil, &output, &output)
		require.Contains(s.t, []int{exitSuccess, exitRefused}, status, output.String())
		return status == exitSuccess
	})
}

func TestDelayedRequestUndoesNoWithdrawal(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	checkDelayedGrants(t, shell, cluster.Endpoints[0], func(err error) { require.NoError(t, err) })
}

// checkDelayedGrants delivers a copy of a change of the grants after its withdrawal, and passes the reply to checkReply.
func checkDelayedGrants(t *testing.T, shell testShell, voterAddress string, checkReply func(error)) {
	path := filepath.Join(t.TempDir(), "permissions.toml")
	withBaseVersion := shell.runCommand("admin permissions show", "", exitSuccess)
	withoutBaseVersion := strings.ReplaceAll(withBaseVersion, "base_version =", "# base_version =")
	for _, grants := range []string{withBaseVersion, withoutBaseVersion} {
		require.NoError(t, os.WriteFile(path, []byte(grants+"[[grants]]\nclient = 'contractor'\nread = ['']\n"), 0o600))
		replayRequest := recordLastRequest(t, voterAddress, "admin permissions apply --wait-fleet=false "+path)
		shell.applyGrants(withoutBaseVersion, exitSuccess)
		err := replayRequest()
		require.Equal(t, withBaseVersion, shell.runCommand("admin permissions show", "", exitSuccess))
		checkReply(err)
	}
}

func TestDelayedRequestUndoesNoSetting(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	for _, setting := range []string{"max-staleness", "max-staleness --prefix access/", "member-timeout"} {
		for range 2 { // The second iteration changes the setting back to the value that the request has replaced.
			replayRequest := recordLastRequest(t, cluster.Endpoints[0], "admin set "+setting+" 0s")
			shell.runCommand("admin set "+setting+" 1h", "", exitSuccess)
			expected := readSettings(t, cluster.Endpoints[0])
			require.NoError(t, replayRequest(), setting)
			require.Equal(t, expected, readSettings(t, cluster.Endpoints[0]))
		}
	}
}

// formatSecuredCluster returns a cluster whose voters have not started, and a shell for voter-1.
func formatSecuredCluster(t *testing.T) (testShell, *testcluster.Cluster) {
	if testtls.Current == nil {
		t.Skip("needs TLS")
	}
	t.Parallel()
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	shell := newTestShell(t, cluster)
	shell.endpoint = cluster.Endpoints[0]
	for _, settings := range cluster.Voters {
		require.NoError(t, voternode.FormatVoter(settings))
	}
	return shell, cluster
}

// runVoters starts a node for each element of voters. Unlike after cluster.Stop, they can start again after stopVoters.
func runVoters(shell testShell, cluster *testcluster.Cluster, voters ...*config.Voter) (nodes []*node.Node, stopVoters func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var runs errgroup.Group
	stopVoters = sync.OnceFunc(func() {
		cancel()
		require.NoError(shell.t, runs.Wait())
	})
	shell.t.Cleanup(stopVoters)
	for _, settings := range voters {
		voter, err := voternode.OpenVoter(settings, node.Environment{Logger: cluster.Logger})
		require.NoError(shell.t, err)
		runs.Go(func() error { return voter.Run(ctx) })
		nodes = append(nodes, voter)
	}
	return nodes, stopVoters
}

// startBareMajority starts voter-1 and voter-2, which elect no writer without force-quorum.
func startBareMajority(shell testShell, cluster *testcluster.Cluster) (stopVoters func()) {
	_, stopVoters = runVoters(shell, cluster, cluster.Voters[:2]...)
	testnode.WaitUntil(shell.t, "only voter-3 is missing", func() bool {
		return strings.Contains(shell.runCommand("admin voters", "", exitSuccess), "no writer: missing voters voter-3")
	})
	return stopVoters
}

func TestDelayedRequestForcesNoLaterOutage(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	stopVoters := startBareMajority(shell, cluster)
	replayRequest := recordLastRequest(t, shell.endpoint, "admin force-quorum")
	stopVoters()
	startBareMajority(shell, cluster)
	require.ErrorContains(t, replayRequest(), "have changed since")
	shell.repeatWhileRefused("admin force-quorum")
}

func TestDelayedRequestUndoesNoLaterReplacement(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	shell.repeatWhileRefused("admin handover voter-1")
	replayRequest := recordLastRequest(t, shell.endpoint, "admin replace-voter voter-3 voter-4 region-3 "+testnode.ReserveAddress(t))
	shell.repeatWhileRefused("admin replace-voter voter-4 voter-3 region-3 " + cluster.Endpoints[2])
	require.ErrorContains(t, replayRequest(), "have changed since")
	require.NotContains(t, shell.runCommand("admin voters", "", exitSuccess), "voter-4")
}

func TestDelayedRequestPurgesNoLaterHistory(t *testing.T) {
	shell := startVoterShell(t)
	replayRequest := recordLastRequest(t, shell.endpoint, "admin purge-history")
	shell.runWrite("put a first-value")
	shell.runWrite("put a second-value")
	require.NoError(t, replayRequest())
	require.Contains(t, shell.runCommand("history a", "", exitSuccess), "first-value")
}

func TestDelayedRequestEndsNoLaterSuspension(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	stopVoters := func() {}
	rebootVoters := func() {
		stopVoters()
		for _, settings := range cluster.Voters {
			require.NoError(t, os.RemoveAll(filepath.Join(settings.DataDirectory, "ttl-clock")))
		}
		var nodes []*node.Node
		nodes, stopVoters = runVoters(shell, cluster, cluster.Voters...)
		waitUntilServing(t, nodes...)
	}
	rebootVoters()
	shell.runWrite("put grant admin --ttl 1h")
	rebootVoters()
	replayRequest := recordLastRequest(t, shell.endpoint, "admin resume-ttls --outage 1m")
	shell.runCommand("get grant --linearizable", "", exitSuccess)
	rebootVoters()
	require.NoError(t, replayRequest())
	require.Contains(t, shell.runCommand("get grant --linearizable", "", exitFailure), "admin resume-ttls")
}

// readSettings returns the settings of the voter at address, as JSON.
func readSettings(t *testing.T, address string) string {
	network := transport.Network{Dialer: new(net.Dialer), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "reader")}
	voter, err := network.Connect(address)
	require.NoError(t, err)
	defer voter.Close()
	var file bytes.Buffer
	source := backup.Source{Node: api.NewTidemarkClient(voter), Timeout: time.Minute, Progress: func(int) {}}
	_, err = source.Write(t.Context(), &file)
	require.NoError(t, err)
	opened, err := backup.Open(bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	encoded, err := json.Marshal(roster.GetSettings(opened.Cluster.State))
	require.NoError(t, err)
	return string(encoded)
}

func TestDelayedRequestOfAnAbandonedCommandUndoesNoSetting(t *testing.T) {
	shell := startVoterShell(t)
	delayedCalls := make(chan func() error, 1)
	shell.interceptFirstChange("admin set max-staleness 0s", exitUnknown, func(callVoter func() error) error {
		delayedCalls <- callVoter
		return context.DeadlineExceeded
	})
	shell.runCommand("admin set max-staleness 1h", "", exitSuccess)
	require.ErrorContains(t, (<-delayedCalls)(), "was saved first")
}

func TestDelayedRemovalKeepsAProcessThatRanDuringTheCommand(t *testing.T) {
	shell, cluster := formatSecuredCluster(t)
	majority, stopMajority := runVoters(shell, cluster, cluster.Voters[:2]...)
	others, stopOthers := runVoters(shell, cluster, cluster.Voters[2:]...)
	waitUntilServing(t, append(majority, others...)...)
	replayRequest := recordLastRequest(t, shell.endpoint, "fleet remove --silent-for 1ms")
	stopMajority()
	stopOthers() // Without a quorum, voter-3 cannot remove its own entry.
	startBareMajority(shell, cluster)
	shell.repeatWhileRefused("admin force-quorum")
	require.NoError(t, replayRequest())
	require.Contains(t, shell.runCommand("fleet remove --silent-for 1ms", "", exitSuccess), "voter-3")
}
