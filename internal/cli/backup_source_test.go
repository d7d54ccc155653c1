package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

// fakeBackupSource is a node of format version 1 that reports itself as live.
type fakeBackupSource struct {
	api.UnimplementedTidemarkServer
	cursor        uint64
	isPartitioned bool
	// omitsValues lists a key that the pages with values lack.
	omitsValues bool
	lease       *int64
}

func (s fakeBackupSource) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{State: "live", Cursor: s.cursor}, nil
}

func (s fakeBackupSource) List(_ context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if s.isPartitioned && request.Options.Linearizable {
		return nil, status.Error(codes.Unavailable, "no writer")
	}
	page := &api.ListResponse{Header: &api.Header{ClusterId: "cluster", Cursor: s.cursor}}
	if request.KeysOnly || !s.omitsValues {
		page.Records = []*api.Record{{Key: []byte("a"), Version: s.cursor, CreateVersion: s.cursor, PutCount: 1, Lease: s.lease}}
	}
	return page, nil
}

func serveFakeNode(t *testing.T, node api.TidemarkServer) (address string) {
	return serveFakeService(t, &api.Tidemark_ServiceDesc, node)
}

// serveFakeService serves without TLS until the test ends.
func serveFakeService(t *testing.T, service *grpc.ServiceDesc, implementation any, options ...grpc.ServerOption) (address string) {
	listener, err := net.Listen("tcp", testnode.ReserveAddress(t))
	require.NoError(t, err)
	server := grpc.NewServer(options...)
	server.RegisterService(service, implementation)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// runWithoutTLS returns standard output and standard error.
func runWithoutTLS(t *testing.T, expectedStatus int, arguments ...string) string {
	var output strings.Builder
	require.Equal(t, expectedStatus, Run(append(arguments, "--tls-ca=", "--tls-cert=", "--tls-key="), nil, &output, &output), &output)
	return output.String()
}

func TestBackupThatCannotBeRestoredKeepsThePreviousFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, os.WriteFile(path, []byte("previous"), 0o600))
	endpoint := serveFakeNode(t, fakeBackupSource{cursor: 5, omitsValues: true})
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--endpoint", endpoint), "failed verification")
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "previous", string(content))
}

func TestStaleBackupIsTheLastResortAndSaysSo(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	endpoints := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true}) + "," + serveFakeNode(t, fakeBackupSource{cursor: 6, isPartitioned: true})
	output := runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "-o", "json", "--endpoint", endpoints)
	require.Contains(t, output, `"cursor":6,`)
	require.Contains(t, output, `"stale":true`)

	endpoints += "," + serveFakeNode(t, fakeBackupSource{cursor: 7})
	output = runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "-o", "json", "--endpoint", endpoints)
	require.Contains(t, output, `"cursor":7,`)
	require.Contains(t, output, `"stale":false`)
}

func TestRestoreMakesNoLeasedKeyPermanent(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "backup")
	runWithoutTLS(t, exitSuccess, "backup", path, "--endpoint", serveFakeNode(t, fakeBackupSource{cursor: 5, lease: new(int64(7))}))
	cluster, err := testcluster.NewCluster(t.TempDir())
	require.NoError(t, err)
	exitStatus, stderr := runRestore(t, path, cluster.Voters[0])
	require.Equal(t, exitFailure, exitStatus)
	require.Contains(t, stderr, "1 record with a TTL or a lease")

	for _, settings := range cluster.Voters {
		exitStatus, stderr := runRestore(t, path, settings, "--omit-leased-keys")
		require.Equal(t, exitSuccess, exitStatus, stderr)
	}
	require.NoError(t, cluster.Start())
	newTestShell(t, cluster).runCommand("get a --linearizable", "", exitNotFound)
}

func TestStaleBackupOfFormatVersion1ReachesStandardOutput(t *testing.T) {
	endpoint := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true})
	output := runWithoutTLS(t, exitSuccess, "backup", "-", "--allow-stale", "-o", "json", "--endpoint", endpoint)
	require.Equal(t, 1, strings.Count(output, "tidemark backup 1\n"))
	require.Contains(t, output, `"stale":true`)
}

// silentExporter is a node of format version 3 that never sends its request IDs.
type silentExporter struct{ fakeBackupSource }

func (s silentExporter) GetClusterState(context.Context, *api.GetClusterStateRequest) (*api.GetClusterStateResponse, error) {
	return &api.GetClusterStateResponse{Header: &api.Header{ClusterId: "cluster", Cursor: s.cursor}, FormatVersion: 3}, nil
}

func (silentExporter) ExportRequestIDs(_ *api.ExportRequestIDsRequest, stream api.Tidemark_ExportRequestIDsServer) error {
	<-stream.Context().Done()
	return stream.Context().Err()
}

func TestBackupTriesTheNextEndpointIfRequestIDsTimeOut(t *testing.T) {
	t.Parallel()
	endpoints := serveFakeNode(t, silentExporter{fakeBackupSource{cursor: 5}}) + "," + serveFakeNode(t, fakeBackupSource{cursor: 6})
	output := runWithoutTLS(t, exitSuccess, "backup", filepath.Join(t.TempDir(), "backup"), "--timeout", "5s", "-o", "json", "--endpoint", endpoints)
	require.Contains(t, output, `"cursor":6,`)
}

// trimmingSource retains too little history for a list of all keys at one cursor.
type trimmingSource struct{ fakeBackupSource }

func (s trimmingSource) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	if request.KeysOnly && request.Limit > 1 {
		return nil, status.Error(codes.OutOfRange, "trimmed")
	}
	return s.fakeBackupSource.List(ctx, request)
}

func TestBackupToAFileIsRepeatedAfterItsCursorIsTrimmed(t *testing.T) {
	directory := t.TempDir()
	endpoint := serveFakeNode(t, trimmingSource{fakeBackupSource{cursor: 5}})
	require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", filepath.Join(directory, "backup"), "-o", "json", "--endpoint", endpoint), `"records":1,`)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "no temporary file remains")
}

func TestBackupToStandardOutputContinuesAfterItsCursorIsTrimmed(t *testing.T) {
	output := runWithoutTLS(t, exitSuccess, "backup", "-", "-o", "json", "--endpoint", serveFakeNode(t, trimmingSource{fakeBackupSource{cursor: 5}}))
	require.Equal(t, 1, strings.Count(output, "tidemark backup 1\n"))
	require.Contains(t, output, `"records":1,`)
}

// fencedSource reports its cursor, and refuses every read.
type fencedSource struct{ fakeBackupSource }

func (fencedSource) List(context.Context, *api.ListRequest) (*api.ListResponse, error) {
	return nil, status.Error(codes.Unavailable, "the node is fenced")
}

func TestStaleBackupSkipsNoEndpointWithAGreaterCursor(t *testing.T) {
	path, fenced := filepath.Join(t.TempDir(), "backup"), serveFakeNode(t, fencedSource{fakeBackupSource{cursor: 6}})
	endpoints := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true}) + "," + fenced
	output := runWithoutTLS(t, exitFailure, "backup", path, "--allow-stale", "--endpoint", endpoints)
	require.Contains(t, output, fenced+" has the greatest cursor, 6,")
	require.Contains(t, output, "the node is fenced")
	require.NoFileExists(t, path)

	endpoints += "," + serveFakeNode(t, fakeBackupSource{cursor: 6, isPartitioned: true})
	require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "-o", "json", "--endpoint", endpoints), `"cursor":6,`)
}

func TestBackupReplacesOnlyARegularFile(t *testing.T) {
	directory, endpoint := t.TempDir(), serveFakeNode(t, fakeBackupSource{cursor: 5})
	pipePath, linkPath := filepath.Join(directory, "pipe"), filepath.Join(directory, "link")
	require.NoError(t, syscall.Mkfifo(pipePath, 0o600))
	require.NoError(t, os.Symlink("target", linkPath))
	for _, path := range []string{pipePath, linkPath} {
		require.Contains(t, runWithoutTLS(t, exitUsage, "backup", path, "--endpoint", endpoint), "is not a regular file")
		info, err := os.Lstat(path)
		require.NoError(t, err)
		require.False(t, info.Mode().IsRegular())
	}
}

// quorumLosingSource is a node of format version 3 that proves only provableCount reads of its cluster state and request IDs.
type quorumLosingSource struct {
	silentExporter
	provableCount atomic.Int64
}

func (s *quorumLosingSource) checkProof(options *api.ReadOptions) error {
	if options.Linearizable && s.provableCount.Add(-1) < 0 {
		return status.Error(codes.Unavailable, "no writer")
	}
	return nil
}

func (s *quorumLosingSource) GetClusterState(ctx context.Context, request *api.GetClusterStateRequest) (*api.GetClusterStateResponse, error) {
	if err := s.checkProof(request.Options); err != nil {
		return nil, err
	}
	return s.silentExporter.GetClusterState(ctx, request)
}

func (s *quorumLosingSource) ExportRequestIDs(request *api.ExportRequestIDsRequest, stream api.Tidemark_ExportRequestIDsServer) error {
	if err := s.checkProof(request.Options); err != nil {
		return err
	}
	return stream.Send(&api.ExportRequestIDsResponse{Chunk: []byte("request IDs")})
}

func TestStaleBackupToStandardOutputOutlastsTheQuorum(t *testing.T) {
	source := &quorumLosingSource{silentExporter: silentExporter{fakeBackupSource{cursor: 5}}}
	endpoint := serveFakeNode(t, source)
	for provableCount, isStale := range []bool{true, true, true, false} {
		source.provableCount.Store(int64(provableCount))
		output := runWithoutTLS(t, exitSuccess, "backup", "-", "--allow-stale", "-o", "json", "--endpoint", endpoint)
		require.Contains(t, output, fmt.Sprintf(`"request_ids":true,"stale":%t`, isStale))
		if isStale {
			source.provableCount.Store(int64(provableCount))
			runWithoutTLS(t, exitFailure, "backup", "-", "--endpoint", endpoint)
		}
	}
}

// clusterMember reports clusterID in its status.
type clusterMember struct {
	fakeBackupSource
	clusterID string
}

func (m clusterMember) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{Cursor: m.cursor, ClusterId: m.clusterID}, nil
}

func TestStaleBackupComparesNoCursorsOfDifferentClusters(t *testing.T) {
	path := filepath.Join(t.TempDir(), "backup")
	var endpoints []string
	for index, clusterID := range []string{"", "first", "first", "second"} {
		endpoints = append(endpoints, serveFakeNode(t, clusterMember{fakeBackupSource{cursor: uint64(5 + index), isPartitioned: true}, clusterID}))
	}
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--allow-stale", "--endpoint", strings.Join(endpoints, ",")), "not comparable")
	require.NoFileExists(t, path)
	runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--endpoint", strings.Join(endpoints[:3], ","))
}

func TestReplaceFileUsesTheDirectoryThatThePathResolvesTo(t *testing.T) {
	t.Chdir(t.TempDir())
	require.NoError(t, os.MkdirAll("parent/child", 0o700))
	require.NoError(t, os.Symlink("parent/child", "link"))
	for path, expectedPattern := range map[string]string{"link/../backup": "parent/.backup-*", "backup": ".backup-*"} {
		require.NoError(t, replaceFile(path, func(io.Writer) error {
			matches, err := filepath.Glob(expectedPattern)
			require.Len(t, matches, 1, "temporary files for %s", path)
			return err
		}, func(io.ReaderAt) error { return nil }))
		require.FileExists(t, path)
	}
}

// slowStatusSource answers GetStatus only after statusTimeout.
type slowStatusSource struct{ fakeBackupSource }

func (s slowStatusSource) GetStatus(ctx context.Context, request *api.GetStatusRequest) (*api.NodeStatus, error) {
	select {
	case <-time.After(statusTimeout + statusTimeout/4):
		return s.fakeBackupSource.GetStatus(ctx, request)
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func TestStaleBackupWaitsForASlowEndpointsCursor(t *testing.T) {
	t.Parallel()
	endpoints := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true}) + "," +
		serveFakeNode(t, slowStatusSource{fakeBackupSource{cursor: 6, isPartitioned: true}})
	path := filepath.Join(t.TempDir(), "backup")
	output := runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--timeout", "1m", "-o", "json", "--endpoint", endpoints)
	require.Contains(t, output, `"cursor":6,`)
}

func TestStaleBackupWaitsForAnEndpointBeyondOneConnectionAttempt(t *testing.T) {
	t.Parallel()
	const pauseDuration = 4 * time.Second // A connection attempt lasts 3 s.
	listener, err := net.Listen("tcp", testnode.ReserveAddress(t))
	require.NoError(t, err)
	server := grpc.NewServer()
	api.RegisterTidemarkServer(server, fakeBackupSource{cursor: 6})
	defer server.Stop()
	time.AfterFunc(pauseDuration, func() { _ = server.Serve(listener) })
	pool := transport.NewPool(transport.Network{Dialer: new(net.Dialer)})
	defer pool.Close()
	statuses := fetchStatusesWithTimeout(t.Context(), pool, []string{listener.Addr().String()}, time.Minute)
	require.EqualValues(t, 6, statuses[0].GetCursor())
}

func TestBackupDoesNotContinueWithAnUnrelatedCluster(t *testing.T) {
	endpoints := serveFakeNode(t, clusterMember{fakeBackupSource{cursor: 5, isPartitioned: true}, "cluster"}) + "," +
		serveFakeNode(t, clusterMember{fakeBackupSource{cursor: 6}, "second"})
	path := filepath.Join(t.TempDir(), "backup")
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--endpoint", endpoints), "--cluster-id")
	require.NoFileExists(t, path)
	require.Contains(t, runWithoutTLS(t, exitSuccess, "backup", path, "--allow-stale", "--cluster-id", "cluster", "-o", "json", "--endpoint", endpoints), `"cursor":5,`)
}

// foreignSource reports clusterID in its pages too.
type foreignSource struct{ clusterMember }

func (s foreignSource) List(ctx context.Context, request *api.ListRequest) (*api.ListResponse, error) {
	page, err := s.clusterMember.List(ctx, request)
	if err == nil {
		page.Header.ClusterId = s.clusterID
	}
	return page, err
}

func TestBackupKeepsTheFileOfAClusterWhoseEndpointIsDown(t *testing.T) {
	path, stopped := filepath.Join(t.TempDir(), "backup"), serveFakeNode(t, api.UnimplementedTidemarkServer{})
	original := serveFakeNode(t, clusterMember{fakeBackupSource{cursor: 5}, "cluster"})
	foreign := serveFakeNode(t, foreignSource{clusterMember{fakeBackupSource{cursor: 6}, "second"}})
	for range 2 {
		runWithoutTLS(t, exitSuccess, "backup", path, "--endpoint", stopped+","+original)
	}
	expected, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--endpoint", stopped+","+foreign), "--cluster-id")
	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	runWithoutTLS(t, exitSuccess, "backup", path, "--cluster-id", "second", "--endpoint", stopped+","+foreign)
	runWithoutTLS(t, exitSuccess, "backup", path, "--endpoint", original) // Every endpoint reports the same cluster, as after a restore.
}

// slowHandshakeCredentials delays each handshake of a server beyond the default connect timeout of 3 s.
type slowHandshakeCredentials struct {
	credentials.TransportCredentials
}

func (c slowHandshakeCredentials) ServerHandshake(connection net.Conn) (net.Conn, credentials.AuthInfo, error) {
	time.Sleep(3500 * time.Millisecond)
	return c.TransportCredentials.ServerHandshake(connection)
}

func TestStaleBackupWaitsForASlowHandshake(t *testing.T) {
	t.Parallel()
	slow := serveFakeService(t, &api.Tidemark_ServiceDesc, fakeBackupSource{cursor: 6, isPartitioned: true}, grpc.Creds(slowHandshakeCredentials{insecure.NewCredentials()}))
	endpoints := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true}) + "," + slow
	output := runWithoutTLS(t, exitSuccess, "backup", "-", "--allow-stale", "--timeout", "30s", "-o", "json", "--endpoint", endpoints)
	require.Contains(t, output, `"cursor":6,`)
}
