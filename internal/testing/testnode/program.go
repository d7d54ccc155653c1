package testnode

import (
	"bytes"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/dosmark/tidemark/internal/testing/testtls"

	"github.com/dosmark/tidemark/internal/dev/loopback"
)

// FindProgram returns the path of a third-party program on PATH. Without it the
// test is skipped, or fails if TIDEMARK_REQUIRE_PROGRAMS is set, as it is in CI.
func FindProgram(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	if err != nil && os.Getenv("TIDEMARK_REQUIRE_PROGRAMS") == "" {
		t.Skipf("%s is not on PATH", name)
	}
	require.NoError(t, err)
	return path
}

// StartProgram runs a server until the test ends, and logs its output if the test fails.
func StartProgram(t testing.TB, name string, arguments ...string) {
	t.Helper()
	var output bytes.Buffer
	command := exec.CommandContext(t.Context(), FindProgram(t, name), arguments...)
	command.Dir, command.Stdout, command.Stderr = t.TempDir(), &output, &output
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Wait() // The end of the test's context has killed it.
		if t.Failed() {
			t.Logf("the output of %s ends with:\n%s", name, output.Bytes()[max(0, output.Len()-4096):])
		}
	})
}

// ReserveAddress returns a loopback address on which nothing listens, and which
// no other test gets before this one ends.
func ReserveAddress(t testing.TB) string {
	t.Helper()
	reservation, err := loopback.ReserveAnyPort()
	require.NoError(t, err)
	t.Cleanup(reservation.Release)
	return reservation.Address
}

// StartEtcd runs an empty single-member etcd, and returns its client address.
// The server may not be listening yet.
func StartEtcd(t testing.TB) string {
	t.Helper()
	address := ReserveAddress(t)
	StartEtcdAt(t, address, ReserveAddress(t), t.TempDir())
	return address
}

// StartEtcdAt runs a single-member etcd, whose cluster ID depends only on peerAddress.
func StartEtcdAt(t testing.TB, address, peerAddress, dataDirectory string) {
	t.Helper()
	peerURL := "http://" + peerAddress
	StartProgram(t, "etcd", "--data-dir="+dataDirectory, "--unsafe-no-fsync", "--log-level=error", "--heartbeat-interval=20", "--election-timeout=200",
		"--listen-client-urls=http://"+address, "--advertise-client-urls=http://"+address,
		"--listen-peer-urls="+peerURL, "--initial-advertise-peer-urls="+peerURL, "--initial-cluster=default="+peerURL)
}

// ConnectEtcdClient returns etcd's own Go client, which the end of the test closes.
func ConnectEtcdClient(t testing.TB, address string) *clientv3.Client {
	t.Helper()
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, TLS: testtls.GetClientConfig(), Logger: zap.NewNop()})
	require.NoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}
