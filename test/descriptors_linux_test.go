package test

import (
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/sys/unix"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

func TestIdleConnectionsLeaveAVoterItsDescriptors(t *testing.T) {
	const descriptorLimit = 1024
	s := startSerialCluster(t, devcluster.Options{})
	voter := s.getNode("us-west-voter-1")
	require.NoError(t, unix.Prlimit(voter.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	for _, address := range slices.Repeat([]string{voter.Address, voter.HTTPAddress}, descriptorLimit) {
		socket, err := net.Dial("tcp", address)
		require.NoError(t, err)
		defer socket.Close()
		if address == voter.Address { // A write fails only if the voter has closed the socket.
			_, _ = socket.Write([]byte(http2.ClientPreface))
			_ = http2.NewFramer(socket, nil).WriteSettings()
		}
	}
	// A listener accepts in order, so the voter has seen the HTTP sockets once it answers.
	response, err := (&http.Client{Timeout: testnode.Timeout}).Get("http://" + voter.HTTPAddress + "/livez")
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())

	process, err := procfs.NewProc(voter.PID)
	require.NoError(t, err)
	testnode.WaitUntil(t, "a quarter of the descriptors is free", func() bool {
		openCount, err := process.FileDescriptorsLen()
		return err == nil && openCount < descriptorLimit*3/4
	})
}
