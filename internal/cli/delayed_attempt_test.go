package cli

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// recordLastRequest runs commandLine through a proxy to voterAddress. replayRequest sends the command's
// last request again, which is equivalent to the arrival of a first attempt that was delayed.
func recordLastRequest(t *testing.T, voterAddress, commandLine string) (replayRequest func() error) {
	network := transport.Network{Dialer: new(net.Dialer), TLS: testtls.Current.NewClientConfig(auth.RoleAdministrator, "proxy")}
	voter, err := network.Connect(voterAddress)
	require.NoError(t, err)
	t.Cleanup(func() { voter.Close() })

	var lastCall atomic.Pointer[func() error]
	proxy := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		method, _ := grpc.MethodFromServerStream(stream)
		var request, response emptypb.Empty // These retain every field as an unknown one.
		if err := stream.RecvMsg(&request); err != nil {
			return err
		}
		callVoter := func() error { return voter.Invoke(testnode.NewContext(t), method, &request, &response) }
		lastCall.Store(&callVoter)
		if err := callVoter(); err != nil {
			return err
		}
		return stream.SendMsg(&response)
	}))
	defer proxy.Stop()
	peer := &peerpb.Peer{Name: "proxy", Address: testnode.ReserveAddress(t)}
	status := &peerpb.NodeStatus{Peer: peer, IsVoter: true, Voters: []*peerpb.Peer{peer}, MaxFormatVersion: batch.FormatVersion3}
	peerpb.RegisterInspectionServer(proxy, fakeFleetVoter{status: status})
	listener, err := net.Listen("tcp", peer.Address)
	require.NoError(t, err)
	go func() { _ = proxy.Serve(listener) }()

	runWithoutTLS(t, exitSuccess, append(strings.Fields(commandLine), "--timeout", "1m", "--endpoint", peer.Address)...)
	return *lastCall.Load()
}

func TestDelayedRequestUndoesNoWithdrawal(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	path := filepath.Join(t.TempDir(), "permissions.toml")
	withBaseVersion := shell.runCommand("admin permissions show", "", exitSuccess)
	withoutBaseVersion := strings.ReplaceAll(withBaseVersion, "base_version =", "# base_version =")
	for _, grants := range []string{withBaseVersion, withoutBaseVersion} {
		require.NoError(t, os.WriteFile(path, []byte(grants+"[[grants]]\nclient = 'contractor'\nread = ['']\n"), 0o600))
		replayRequest := recordLastRequest(t, cluster.Endpoints[0], "admin permissions apply --wait-fleet=false "+path)
		shell.applyGrants(withoutBaseVersion, exitSuccess)
		err := replayRequest()
		require.Equal(t, withBaseVersion, shell.runCommand("admin permissions show", "", exitSuccess))
		require.ErrorContains(t, err, "was saved first")
	}
}

func TestDelayedRequestUndoesNoSetting(t *testing.T) {
	shell, cluster := startSecuredShell(t)
	waitUntilServing(t, cluster.Nodes...)
	for _, setting := range []string{"max-staleness", "max-staleness --prefix access/", "member-timeout"} {
		for range 2 { // The second iteration changes the setting back to the value that the request has replaced.
			replayRequest := recordLastRequest(t, cluster.Endpoints[0], "admin set "+setting+" 0s")
			shell.runCommand("admin set "+setting+" 1h", "", exitSuccess)
			require.ErrorContains(t, replayRequest(), "was saved first", setting)
		}
	}
}
