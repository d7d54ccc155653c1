package node_test

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/testing/knownbug"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// callMethod opens a stream to any kind of method without a request, so that an allowed call changes nothing.
func callMethod(ctx context.Context, connection *grpc.ClientConn, method string) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, method)
	if err != nil {
		return err
	}
	// A unary handler decodes its request before the role is checked. A send error shows in RecvMsg.
	_ = stream.SendMsg(&emptypb.Empty{})
	_ = stream.CloseSend()
	return stream.RecvMsg(&emptypb.Empty{})
}

func TestEachRoleIsRefusedTheNodeServicesOfOtherRoles(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	deniedServices := map[auth.Role][]grpc.ServiceDesc{
		auth.RoleReplica:       {peerpb.Consensus_ServiceDesc, peerpb.Admin_ServiceDesc, peerpb.FleetAdmin_ServiceDesc},
		auth.RoleAdministrator: {peerpb.Consensus_ServiceDesc, peerpb.Forwarding_ServiceDesc, peerpb.Replication_ServiceDesc},
		auth.RoleClient: {
			peerpb.Consensus_ServiceDesc, peerpb.Forwarding_ServiceDesc, peerpb.Replication_ServiceDesc,
			peerpb.Inspection_ServiceDesc, peerpb.Admin_ServiceDesc, peerpb.Fleet_ServiceDesc, peerpb.FleetAdmin_ServiceDesc,
		},
	}
	for role, services := range deniedServices {
		network := transport.Network{Dialer: &net.Dialer{}, TLS: c.issueCredentials(role, "other").NewClientConfig(auth.RoleVoter)}
		connection, err := network.Connect(c.voters[0].Listen)
		require.NoError(t, err)
		defer connection.Close()
		for _, service := range services {
			var names []string
			for _, method := range service.Methods {
				names = append(names, method.MethodName)
			}
			for _, stream := range service.Streams {
				names = append(names, stream.StreamName)
			}
			for _, name := range names {
				err := callMethod(testnode.NewContext(t), connection, "/"+service.ServiceName+"/"+name)
				require.Equal(t, codes.PermissionDenied, status.Code(err), "%s calls %s: %v", role, name, err)
			}
		}
		_, err = peerpb.NewInspectionClient(connection).Probe(testnode.NewContext(t), &peerpb.ProbeRequest{})
		require.Equal(t, role != auth.RoleClient, err == nil, "%s probes: %v", role, err)
	}
}

func TestOnlyClientsThatMayWriteCanWaitForTheFleet(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	confirmation, err := c.connectClient("billing", c.replica.Listen).WaitFleet(ctx, 1, c.replica.Region)
	require.NoError(t, err)
	require.Equal(t, 1, confirmation.ConfirmedCount)
	_, err = c.connectClient("stranger", c.replica.Listen).WaitFleet(ctx, 1)
	require.ErrorContains(t, err, "may not write any key")
}

func TestForwardedWriteNeedsTheGrantsOfClientAndReplica(t *testing.T) {
	t.Parallel()
	c, ctx := startTestCluster(t), testnode.NewContext(t)
	throughReplica, throughVoter := c.connectClient("billing", c.replica.Listen), c.connectClient("billing", c.voters[1].Listen)

	_, err := throughReplica.Put(ctx, "billing/rule", []byte("v"))
	require.NoError(t, err)
	_, err = throughReplica.Put(ctx, "other/rule", []byte("v"))
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, `client "billing" may not write key "other/rule"`)
	_, err = throughReplica.Put(ctx, "direct/rule", []byte("forwarded"))
	require.ErrorIs(t, err, client.ErrRefused)
	require.ErrorContains(t, err, `replica "edge" may not write key "direct/rule", so it cannot forward the write: that needs a grant with replica = "edge"`)
	cursor, err := throughVoter.Put(ctx, "direct/rule", []byte("v"))
	require.NoError(t, err)
	require.EqualValues(t, 3, cursor, "a refused write has taken a cursor")
}

func TestTransactionWithoutKeysNeedsAWriteGrant(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	for name, expected := range map[string]api.Outcome{"billing": api.Outcome_OUTCOME_SAVED, "stranger": api.Outcome_OUTCOME_REFUSED} {
		connection := c.connectWith(c.issueFiles(auth.RoleClient, name), c.replica.Listen)
		testnode.WaitUntil(t, name+" gets "+expected.String(), func() bool {
			response, err := api.NewTidemarkClient(connection).Transact(testnode.NewContext(t), &api.TransactRequest{})
			return err == nil && response.Outcome == expected
		})
	}
}

func TestHTTPPathsNeedTheirRoles(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	const noCertificate auth.Role = ""
	allowedPaths := map[auth.Role][]string{
		noCertificate:          {"/livez", "/readyz"},
		auth.RoleClient:        {"/livez", "/readyz", "/v1/status", "/metrics"},
		auth.RoleAdministrator: {"/livez", "/readyz", "/v1/status", "/metrics", "/", "/debug/pprof/"},
	}
	for role, allowed := range allowedPaths {
		tlsConfig := c.issueCredentials(auth.RoleClient, "other").NewClientConfig(auth.RoleReplica)
		if tlsConfig.GetClientCertificate = nil; role != noCertificate {
			tlsConfig = c.issueCredentials(role, "other").NewClientConfig(auth.RoleReplica)
		}
		httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}}
		for _, path := range allowedPaths[auth.RoleAdministrator] {
			response, err := httpClient.Get("https://" + c.replica.HTTPListen + path)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			expected := http.StatusForbidden
			if slices.Contains(allowed, path) {
				expected = http.StatusOK
			}
			require.Equal(t, expected, response.StatusCode, "role %q gets %s", role, path)
		}
	}
}

func TestRefusedCertificateLeavesAnHTTPWriteWithAnIDUnknown(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleClient, "other").NewClientConfig(auth.RoleReplica)
	tlsConfig.GetClientCertificate = nil
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	for body, expected := range map[string]int{
		`{"key": "n"}`: http.StatusForbidden,
		`{"key": "n", "options": {"request_id": "a"}}`: http.StatusGatewayTimeout,
	} {
		response, err := httpClient.Post("https://"+c.replica.HTTPListen+"/v1/increment", "application/json", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, body)
	}
}

func TestGRPCAddressServesNoProfile(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleAdministrator, "ops").NewClientConfig(auth.RoleReplica)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	response, err := httpClient.Get("https://" + c.replica.Listen + "/debug/pprof/")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusNotFound, response.StatusCode)
}

func TestGRPCAddressServesOnlyTheHTTPPathsOfEtcd(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	tlsConfig := c.issueCredentials(auth.RoleAdministrator, "ops").NewClientConfig(auth.RoleReplica)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}, Timeout: testnode.Timeout}
	getStatusCode := func(address, path string) int {
		response, err := httpClient.Get("https://" + address + path)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response.StatusCode
	}
	for path, expected := range map[string]int{
		"/version": http.StatusOK, "/health?serializable=true": http.StatusOK,
		"/": http.StatusNotFound, "/v1/status": http.StatusNotFound, "/metrics": http.StatusNotFound, "/livez": http.StatusNotFound, "/readyz": http.StatusNotFound,
	} {
		require.Equal(t, expected, getStatusCode(c.replica.Listen, path), path)
		require.Equal(t, http.StatusOK, getStatusCode(c.replica.HTTPListen, path), path)
	}
}

func TestReplicaKeyCannotNameAnotherClient(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t)
	ctx := auth.WithIdentity(testnode.NewContext(t), auth.Identity{Role: auth.RoleClient, Name: "billing"}) // No such certificate exists.
	var result forward.Result
	testnode.WaitUntil(t, "the writer decides", func() bool {
		result = c.replicaNode.GetService().Write(ctx, service.WriteRequest{Request: forward.Request{Transaction: txn.New(txn.NewPut([]byte("billing/a"), nil))}})
		return result.Outcome == forward.Saved || errors.Is(result.Err, auth.ErrPermissionDenied)
	})
	var err error
	if result.Outcome == forward.Saved {
		err = errors.New("the write was saved under the claimed name")
	}
	knownbug.ExpectFailure(t, "K29", err, "saved under the claimed name")
}
