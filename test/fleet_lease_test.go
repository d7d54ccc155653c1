package test

import (
	"encoding/binary"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/node/statuspage"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func TestSilentMembersExpireWithoutAnOperator(t *testing.T) {
	const killedReplica = "sa-east-replica-1"
	s := startCluster(t, devcluster.Options{})
	workload := getDefaultWorkload()
	workload.IsExclusive = false
	s.startWorkload(workload)
	require.Empty(t, s.runFleetCommand(0, "admin set max-staleness 2s --prefix access/").Pending)
	s.runFleetCommand(0, "put routing/a old --wait-fleet")
	replica := api.NewTidemarkClient(s.connectNode(remoteReplica))
	watch, err := replica.Watch(s.newContext(), &api.WatchRequest{Prefix: []byte("access/")})
	require.NoError(t, err)
	s.injectAction(devcluster.ActionIsolate, "ap-south")
	s.injectAction(devcluster.ActionKill, killedReplica)
	s.restartNodes(s.injectAction(devcluster.ActionKill, "writer")...)

	var confirmation fleetOutput
	runJSON(t, exitUnconfirmed, &confirmation, "put", "routing/a", "new", "--wait-fleet", "--endpoint", s.getNode("us-west-replica-1").Address)
	require.Equal(t, len(s.listNodes())-2, confirmation.ConfirmedCount)
	require.ElementsMatch(t, []any{remoteReplica, killedReplica}, confirmation.Expired)
	requireExplicitAcceptanceOfExpiredNodes(s, "us-west-replica-1")
	response, err := replica.Get(s.newContext(), &api.GetRequest{Key: []byte("routing/a")})
	require.NoError(t, err)
	require.True(t, response.Header.Stale)
	for path, expected := range map[string]int{
		"/v1/list?prefix=routing/": http.StatusOK, "/v1/get?key=access/a": http.StatusServiceUnavailable,
		"/v1/list?prefix=acc": http.StatusServiceUnavailable, "/v1/list": http.StatusServiceUnavailable,
	} {
		require.Equal(t, expected, s.callHTTP(remoteReplica, path, ""), path)
	}
	for err == nil {
		_, err = watch.Recv()
	}
	require.ErrorContains(t, err, "fenced")
	fleet := s.runFleetCommand(0, "fleet")
	require.Len(t, fleet.Nodes, len(s.listNodes())-2)
	require.Len(t, fleet.Expired, 2)
	require.Len(t, s.runFleetCommand(1, "verify").Expired, 2)
	require.Len(t, s.runFleetCommand(0, "verify --accept-expired").Expired, 2)
	_, stderr := runCommand(t, exitRefused, "admin", "upgrade", "--endpoint", s.getNode("us-west-replica-1").Address)
	require.Contains(t, stderr, "may run an earlier release")
	runCommand(t, exitSuccess, "admin", "upgrade", "--accept-expired", "--endpoint", s.getNode("us-west-replica-1").Address)

	s.restartNodes(killedReplica)
	s.healFaults()
	testnode.WaitUntil(t, "both replicas have registered again", func() bool {
		return s.runFleetCommand(0, "fleet wait --accept-expired").ConfirmedCount == len(s.listNodes())
	})
	require.Zero(t, s.runFleetCommand(0, "fleet wait").ExpiredCount)
	require.Positive(t, s.checkPromises().GetResult(checker.PromiseConfirmations).CheckCount)
}

// requireExplicitAcceptanceOfExpiredNodes calls each interface of one node while remoteReplica is expired (K376).
func requireExplicitAcceptanceOfExpiredNodes(s *scenario, name string) {
	t, address := s.t, s.getNode(name).Address
	_, stderr := runCommand(t, exitUnconfirmed, "fleet", "wait", "--endpoint", address)
	for _, expected := range []string{remoteReplica, "fleet remove", "max-staleness", "--accept-expired"} {
		require.Contains(t, stderr, expected)
	}
	runCommand(t, exitSuccess, "fleet", "wait", "--accept-expired", "--endpoint", address)

	require.Equal(t, http.StatusGatewayTimeout, s.callHTTP(name, "/v1/wait-fleet", "{}"))
	require.Equal(t, http.StatusOK, s.callHTTP(name, "/v1/wait-fleet", `{"options": {"accept_expired": true}}`))
	require.Equal(t, http.StatusAccepted, s.callHTTP(name, "/v1/put", `{"key": "routing/b", "options": {"wait_fleet": {}}}`))
	require.Equal(t, http.StatusOK, s.callHTTP(name, "/v1/put", `{"key": "routing/b", "options": {"wait_fleet": {"accept_expired": true}}}`))

	for acceptsExpired, expectedError := range map[bool]error{false: client.ErrUnconfirmed, true: nil} {
		c, err := client.New(client.Options{Endpoints: []string{address}, AcceptExpired: acceptsExpired})
		require.NoError(t, err)
		defer c.Close()
		_, err = c.WaitFleet(s.newContext(), 0)
		require.ErrorIs(t, err, expectedError)
	}
	response, err := api.NewTidemarkClient(s.connectNode(name)).WaitFleet(s.newContext(), &api.WaitFleetRequest{})
	require.NoError(t, err)
	require.False(t, response.Confirmed)
}

func listTLSFlags(files config.TLS) []string {
	return []string{"--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile}
}

func TestEachKeyDecidesOnlyItsOwnPartOfAConfirmation(t *testing.T) {
	s := startCluster(t, devcluster.Options{UsesTLS: true, ReplicasPerRegion: 2})
	administrator, _ := s.cluster.GetCertificateFiles()
	authority, voter := testtls.NewAuthority(filepath.Dir(administrator.CAFile), replicaGrants), s.cluster.GetNodes()[0]
	runAs := func(files config.TLS, expectedStatus int, arguments ...string) (output fleetOutput) {
		arguments = slices.Concat(arguments, listTLSFlags(files), []string{"--endpoint", voter.Address})
		if expectedStatus == exitSuccess || expectedStatus == exitUnconfirmed {
			runJSON(t, expectedStatus, &output, arguments...)
		} else {
			_, stderr := runCommand(t, expectedStatus, arguments...)
			require.Regexp(t, "may not", stderr)
		}
		return output
	}

	// The region has its two relays, so this replica gets a parent with another certificate.
	edge := newCommand(t.Context(), t, slices.Concat(listTLSFlags(authority.GetFiles(auth.RoleReplica, "edge")), []string{
		"replica", "--name", "edge", "--region", "us-east", "--data-dir", t.TempDir(), "--join", voter.Address,
		"--listen", testnode.ReserveAddress(t), "--http-listen", testnode.ReserveAddress(t),
	})...)
	require.NoError(t, edge.Start())
	t.Cleanup(func() { _ = edge.Wait() }) // The end of the test's context kills it.
	testnode.WaitUntil(t, "the replica is a member below a relay", func() bool {
		return slices.ContainsFunc(runAs(administrator, exitSuccess, "fleet").Nodes, func(row statuspage.Row) bool {
			return row.Name == "edge" && row.IsMember && row.Role == "replica" && row.Upstream != ""
		})
	})
	require.Equal(t, len(s.listNodes())+1, runAs(administrator, exitSuccess, "put", "a", "allow", "--wait-fleet").ConfirmedCount)

	s.injectAction(devcluster.ActionKill, remoteReplica)
	for _, recipient := range []string{voter.Name, "us-east-replica-1", "us-east-replica-2"} {
		network := transport.Network{Dialer: new(net.Dialer), TLS: authority.NewClientConfig(auth.RoleReplica, "other")}
		connection, err := network.Connect(s.getNode(recipient).Address)
		require.NoError(t, err)
		defer connection.Close()
		sendFalseReport(s, peerpb.NewFleetClient(connection), recipient != voter.Name)
	}
	require.Contains(t, runAs(administrator, exitUnconfirmed, "put", "a", "deny", "--wait-fleet", "--timeout", "2s").Unconfirmed, remoteReplica)

	leaked := authority.GetFiles(auth.RoleClient, "leaked").CertificateFile
	require.Equal(t, []any{remoteReplica}, runAs(administrator, exitUnconfirmed, "admin", "revoke", leaked).Expired)

	remover := authority.GetFiles(auth.RoleRemover, "autoscaler")
	runAs(remover, exitRefused, "put", "a", "allow")
	runAs(remover, exitFailure, "admin", "set", "member-timeout", "1m")
	runAs(remover, exitFailure, "fleet")
	runAs(authority.GetFiles(auth.RoleReplica, "other"), exitFailure, "fleet", "remove", remoteReplica)
	require.Equal(t, []string{remoteReplica}, runAs(remover, exitSuccess, "fleet", "remove", "--silent-for", "3s").Removed)
	require.Empty(t, runAs(remover, exitSuccess, "fleet", "remove", remoteReplica).Removed)
	logCount := 0
	for _, name := range s.listVoters() {
		logCount += s.countInLog(name, "autoscaler")
	}
	require.GreaterOrEqual(t, logCount, 2)
	require.Zero(t, runAs(administrator, exitSuccess, "fleet", "wait").ExpiredCount)
}

// sendFalseReport reports that remoteReplica has reached a batch far in the future.
func sendFalseReport(s *scenario, node peerpb.FleetClient, isForParent bool) {
	listed, err := node.ListMembers(s.newContext(), &peerpb.ListMembersRequest{})
	require.NoError(s.t, err)
	position := &peerpb.ConfirmedPosition{Index: 1 << 60, Cursor: 1 << 60}
	for _, member := range listed.Members {
		if member.Entry.Name == remoteReplica {
			position.MemberIds = binary.LittleEndian.AppendUint64(position.MemberIds, member.Entry.MemberId)
		}
	}
	stream, err := node.SendReports(s.newContext())
	require.NoError(s.t, err)
	require.NoError(s.t, stream.Send(&peerpb.FleetReport{SenderId: 1, IsForParent: isForParent, Positions: []*peerpb.ConfirmedPosition{position}}))
}
