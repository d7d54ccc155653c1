package cli

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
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
	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/chunk"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
	"github.com/dosmark/tidemark/internal/transport"
)

// fakeBackupSource is a node with one record that reports itself as live.
type fakeBackupSource struct {
	api.UnimplementedTidemarkServer
	cursor        uint64
	isPartitioned bool
	// omitsValues sends the record without the value that the digest covers.
	omitsValues bool
	// sourceID defaults to "cluster".
	sourceID string
}

func (s fakeBackupSource) GetStatus(context.Context, *api.GetStatusRequest) (*api.NodeStatus, error) {
	return &api.NodeStatus{State: "live", Cursor: s.cursor}, nil
}

func (s fakeBackupSource) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	if s.isPartitioned && request.Options.Linearizable {
		return status.Error(codes.Unavailable, "no writer")
	}
	key, value := []byte("a"), []byte("allow")
	header := &api.Header{ClusterId: cmp.Or(s.sourceID, "cluster"), Cursor: s.cursor, Stale: !request.Options.Linearizable}
	record := &api.BackupRecord{Key: key, Version: s.cursor, CreateVersion: s.cursor, PutCount: 1}
	if !s.omitsValues {
		record.StoredValue, record.ValueSize = value, uint32(len(value))
	}
	end := &api.BackupEnd{RecordCount: 1, RecordDigest: kv.HashRecord(key, kv.Metadata{}.ApplyPut(s.cursor, value))}
	return errors.Join(stream.Send(&api.BackupResponse{Header: header, Snapshot: []*api.BackupRecord{record}}), stream.Send(&api.BackupResponse{Header: header, End: end}))
}

func (fakeBackupSource) ExportRequestIDs(_ *api.ExportRequestIDsRequest, stream api.Tidemark_ExportRequestIDsServer) error {
	encoder := chunk.NewEncoder(chunk.Header{Position: batch.Genesis, Cluster: batch.Cluster{FormatVersion: batch.LatestFormatVersion}})
	encoder.AppendEnd(0, 0)
	return stream.Send(&api.ExportRequestIDsResponse{Chunk: encoder.SealChunk()})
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
	record := &api.Record{Key: []byte("a"), Version: 5, CreateVersion: 5, PutCount: 1, Lease: new(int64(7))}
	page, err := (&api.ListResponse{Header: &api.Header{ClusterId: "cluster", Cursor: 5}, Records: []*api.Record{record}}).MarshalVT()
	require.NoError(t, err)
	file, checksum := []byte("tidemark backup 1\n"), uint64(0)
	for range 2 { // The base section and the final section.
		checksum = xxh3.HashSeed(page, checksum)
		file = binary.LittleEndian.AppendUint32(file, uint32(len(page)))
		file = append(binary.LittleEndian.AppendUint64(file, checksum), page...)
	}
	require.NoError(t, os.WriteFile(path, file, 0o600))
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

func TestStaleBackupReachesStandardOutput(t *testing.T) {
	endpoint := serveFakeNode(t, fakeBackupSource{cursor: 5, isPartitioned: true})
	output := runWithoutTLS(t, exitSuccess, "backup", "-", "--allow-stale", "-o", "json", "--endpoint", endpoint)
	require.Equal(t, 1, strings.Count(output, "tidemark backup 4\n"))
	require.Contains(t, output, `"stale":true`)
}

// silentExporter is a node that never sends its request IDs.
type silentExporter struct{ fakeBackupSource }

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

func TestBackupSkipsANodeOfAnEarlierRelease(t *testing.T) {
	path, earlier := filepath.Join(t.TempDir(), "backup"), serveFakeNode(t, earlierReleaseSource{fakeBackupSource{cursor: 5}})
	require.Contains(t, runWithoutTLS(t, exitFailure, "backup", path, "--endpoint", earlier), "runs an earlier release")
	require.NoFileExists(t, path)
	runWithoutTLS(t, exitSuccess, "backup", path, "--endpoint", earlier+","+serveFakeNode(t, fakeBackupSource{cursor: 5}))
}

type earlierReleaseSource struct{ fakeBackupSource }

func (s earlierReleaseSource) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	return s.UnimplementedTidemarkServer.Backup(request, stream)
}

// fencedSource reports its cursor, and refuses every read.
type fencedSource struct{ fakeBackupSource }

func (fencedSource) Backup(*api.BackupRequest, api.Tidemark_BackupServer) error {
	return status.Error(codes.Unavailable, "the node is fenced")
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

// quorumLosingSource is a node that proves only provableCount calls.
type quorumLosingSource struct {
	fakeBackupSource
	provableCount atomic.Int64
}

func (s *quorumLosingSource) checkProof(options *api.ReadOptions) error {
	if options.Linearizable && s.provableCount.Add(-1) < 0 {
		return status.Error(codes.Unavailable, "no writer")
	}
	return nil
}

func (s *quorumLosingSource) Backup(request *api.BackupRequest, stream api.Tidemark_BackupServer) error {
	if err := s.checkProof(request.Options); err != nil {
		return err
	}
	return s.fakeBackupSource.Backup(request, stream)
}

func (s *quorumLosingSource) ExportRequestIDs(request *api.ExportRequestIDsRequest, stream api.Tidemark_ExportRequestIDsServer) error {
	if err := s.checkProof(request.Options); err != nil {
		return err
	}
	return s.fakeBackupSource.ExportRequestIDs(request, stream)
}

func TestStaleBackupToStandardOutputOutlastsTheQuorum(t *testing.T) {
	source := &quorumLosingSource{fakeBackupSource: fakeBackupSource{cursor: 5}}
	endpoint := serveFakeNode(t, source)
	for provableCount, isStale := range []bool{true, true, false} {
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

func TestBackupKeepsTheFileOfAClusterWhoseEndpointIsDown(t *testing.T) {
	path, stopped := filepath.Join(t.TempDir(), "backup"), serveFakeNode(t, api.UnimplementedTidemarkServer{})
	original := serveFakeNode(t, clusterMember{fakeBackupSource{cursor: 5}, "cluster"})
	foreign := serveFakeNode(t, clusterMember{fakeBackupSource{cursor: 6, sourceID: "second"}, "second"})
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
