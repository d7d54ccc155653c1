package test

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// maxRequestAllocation bounds what a node allocates for one request, including garbage.
	maxRequestAllocation = 96 << 20
	// acceptedElementCount is just within the fields that wire.MeasureDecoded accepts.
	acceptedElementCount = 130_000
	peerMethodPrefix     = "/tidemark.peer."
	maxFieldDepth        = 3
	// streamResponseTimeout ends the wait for a stream that answers nothing. What it allocates later counts toward the next request.
	streamResponseTimeout = 100 * time.Millisecond
)

// costlyRequest fills one field.
type costlyRequest struct {
	fieldPath string
	encode    func() []byte
}

// listCostlyRequests fills each list with empty elements, and each text with zeros, which are empty rows or grants where it is opaque.
func listCostlyRequests(message protoreflect.MessageDescriptor, depth int) (requests []costlyRequest) {
	const size = rpc.MaxRequestSize - 1024
	for index := range message.Fields().Len() {
		field := message.Fields().Get(index)
		name, emptyElement := string(field.Name()), wire.AppendFieldPrefix(nil, field.Number(), 0)
		isText := field.Kind() == protoreflect.BytesKind || field.Kind() == protoreflect.StringKind
		switch {
		case field.IsPacked() || isText && !field.IsList():
			requests = append(requests, costlyRequest{name, func() []byte { return wire.AppendBytesField(nil, field.Number(), make([]byte, size)) }})
		case field.IsList():
			for _, count := range []int{acceptedElementCount, size / len(emptyElement)} {
				requests = append(requests, costlyRequest{fmt.Sprintf("%s[%d]", name, count), func() []byte { return bytes.Repeat(emptyElement, count) }})
			}
		}
		if field.Message() != nil && depth < maxFieldDepth {
			for _, nested := range listCostlyRequests(field.Message(), depth+1) {
				requests = append(requests, costlyRequest{name + "." + nested.fieldPath, func() []byte { return wire.AppendBytesField(nil, field.Number(), nested.encode()) }})
			}
		}
	}
	return requests
}

// TestCostliestRequestsStayWithinAMemoryCap sends the writer the requests that cost most to decode, validate and answer, for every
// gRPC method and every role that is not trusted with the cluster. It measures what they allocate, and not their size on the wire.
func TestCostliestRequestsStayWithinAMemoryCap(t *testing.T) {
	regions, err := topology.Load("../internal/dev/topology/three-zones.json")
	require.NoError(t, err)
	s := startSerialCluster(t, devcluster.Options{Topology: regions, UsesTLS: true, OmitsFaultLayer: true, Executable: writeCappedExecutable(t), VoterHistory: testcluster.History})
	f := newRouteFixture(s, s.findWriter())
	s.runAdmin(exitSuccess, "permissions", "grant", "--client", "costly", "--read", "", "--write", "", "--manage", "managed/", "--wait-fleet=false")
	manager := f.connectAs(f.issueConfig(auth.RoleClient, "costly", false))
	for _, role := range []auth.Role{auth.RoleClient, auth.RoleRemover, auth.RoleReplica, auth.RoleVoter} {
		t.Run("revoked "+string(role), func(t *testing.T) {
			require.NoError(t, f.sendCostlyRequests(t, f.issueConfig(role, "revoked", true), peerMethodPrefix))
		})
	}
	// Every role has the same limits in the clients' methods.
	for role, methodPrefix := range map[auth.Role]string{auth.RoleClient: "/", auth.RoleRemover: peerMethodPrefix} {
		t.Run(string(role), func(t *testing.T) {
			require.NoError(t, f.sendCostlyRequests(t, f.issueConfig(role, "costly", false), methodPrefix))
		})
	}
	t.Run("replica", func(t *testing.T) {
		require.NoError(t, f.sendCostlyRequests(t, f.issueConfig(auth.RoleReplica, "costly", false), peerMethodPrefix))
	})
	t.Run("listing", func(t *testing.T) {
		var grants strings.Builder
		for index := range 20_000 {
			fmt.Fprintf(&grants, "[[grants]]\nclient = 'service-%d'\nread = ['services/%[1]d/']\n", index)
		}
		s.runAdmin(exitSuccess, "permissions", "apply", writeFile(t, s.runAdmin(exitSuccess, "permissions", "show")+grants.String()), "--wait-fleet=false")
		f.checkConcurrentCalls(t, manager, peerpb.Admin_GetPolicy_FullMethodName, &peerpb.GetPolicyRequest{}, 100, 1<<20)
	})
	t.Run("validation", func(t *testing.T) {
		s.runAdmin(exitSuccess, "schema", "set", "policy/", writeFile(t, allowListSchema))
		request := &api.PutRequest{Key: []byte("policy/a"), Value: []byte(`{"allow":[` + strings.Repeat("7,", 450_000) + `7]}`)}
		f.checkConcurrentCalls(t, manager, api.Tidemark_Put_FullMethodName, request, 16, maxRequestAllocation)
	})
	require.Empty(t, s.cluster.GetExitedNodes())
	checkPeakSizes(t, s)
}

func (f *routeFixture) issueConfig(role auth.Role, name string, isRevoked bool) *tls.Config {
	t := f.scenario.t
	authority, err := auth.OpenAuthority(filepath.Join(f.target.DataDirectory, "..", "..", "tls"))
	require.NoError(t, err)
	files, err := authority.IssueCertificate(auth.Identity{Role: role, Name: name}, nil, 24*time.Hour)
	require.NoError(t, err)
	if isRevoked {
		f.scenario.runAdmin(exitSuccess, "revoke", files.CertificateFile)
	}
	credentials, err := auth.LoadCredentials(files)
	require.NoError(t, err)
	return credentials.NewClientConfig(auth.RoleVoter, auth.RoleReplica)
}

func (f *routeFixture) connectAs(tlsConfig *tls.Config) *grpc.ClientConn {
	connection, err := transport.Network{Dialer: new(net.Dialer), TLS: tlsConfig}.Connect(f.target.Address)
	require.NoError(f.scenario.t, err)
	f.scenario.t.Cleanup(func() { connection.Close() })
	return connection
}

func (f *routeFixture) measureAllocatedSize(t *testing.T) int {
	match := regexp.MustCompile(`(?m)^go_memstats_alloc_bytes_total (.+)`).FindStringSubmatch(f.fetchPage("/metrics"))
	require.NotNil(t, match)
	size, err := strconv.ParseFloat(match[1], 64)
	require.NoError(t, err)
	return int(size)
}

// sendCostlyRequests returns an error if a request to a method with methodPrefix exceeds maxRequestAllocation.
// A method that the caller is denied gets only its first requests.
func (f *routeFixture) sendCostlyRequests(t *testing.T, tlsConfig *tls.Config, methodPrefix string) error {
	connection, allocatedSize := f.connectAs(tlsConfig), f.measureAllocatedSize(t)
	for _, r := range listRoutes(t) {
		if r.httpMethod != "" || !strings.HasPrefix(r.path, methodPrefix) {
			continue
		}
		for index, request := range listCostlyRequests(r.method.Input(), 1) {
			err := sendEncodedRequest(t.Context(), connection, r, request.encode())
			previousSize := allocatedSize
			allocatedSize = f.measureAllocatedSize(t)
			if size := allocatedSize - previousSize; size > maxRequestAllocation {
				return fmt.Errorf("%s with %s allocated %d bytes, and returned %.200q", r.path, request.fieldPath, size, fmt.Sprint(err))
			}
			if index > 0 && (status.Code(err) == codes.Unimplemented || strings.Contains(status.Convert(err).Message(), "may not call") || strings.HasSuffix(status.Convert(err).Message(), "is revoked")) {
				break
			}
		}
	}
	return nil
}

// sendEncodedRequest returns the result of the first response.
func sendEncodedRequest(ctx context.Context, connection *grpc.ClientConn, r route, request []byte) error {
	ctx, cancel := context.WithTimeout(ctx, progressTimeout)
	defer cancel()
	stream, err := connection.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, r.path, grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	_, _ = stream.SendMsg(encodedRequest(request)), stream.CloseSend() // RecvMsg returns the cause of a failure.
	if r.method.IsStreamingServer() {
		defer time.AfterFunc(streamResponseTimeout, cancel).Stop()
	}
	return stream.RecvMsg(discardedResponse{})
}

func (f *routeFixture) checkConcurrentCalls(t *testing.T, connection *grpc.ClientConn, method string, request proto.Message, callCount, maxAllocation int) {
	initialSize := f.measureAllocatedSize(t)
	var calls errgroup.Group
	for range callCount {
		calls.Go(func() error { return connection.Invoke(f.scenario.newContext(), method, request, discardedResponse{}) })
	}
	require.NoError(t, calls.Wait())
	require.Less(t, (f.measureAllocatedSize(t)-initialSize)/callCount, maxAllocation)
}
