package test

import (
	"bufio"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/client/credentials"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// mirrorProcessVariable holds the endpoint and the three TLS files of a child process, one in each line.
const mirrorProcessVariable = "TIDEMARK_TEST_MIRROR"

// runMirrorProcess answers each key on the standard input with its version in a mirror, or with the error.
func runMirrorProcess(t *testing.T, settings []string) {
	tlsConfig, err := credentials.LoadFiles(settings[1], settings[2], settings[3])
	require.NoError(t, err)
	mirror := openMirror(t, client.MirrorOptions{Endpoints: settings[:1], TLS: tlsConfig, Prefixes: []string{"policy/"}})
	for keys := bufio.NewScanner(os.Stdin); keys.Scan(); {
		if result, err := mirror.Get(keys.Text()); err != nil {
			fmt.Println(err)
		} else {
			fmt.Println(result.Version)
		}
	}
}

// mirrorProcess is this test program, in runMirrorProcess.
type mirrorProcess struct {
	t       *testing.T
	process *os.Process
	input   io.Writer
	answers *bufio.Scanner
}

func startMirrorProcess(c *securedCluster) mirrorProcess {
	files := c.authority.GetFiles(auth.RoleClient, "policy-editor")
	command := exec.CommandContext(c.t.Context(), "/proc/self/exe", "-test.run", "^"+c.t.Name()+"$", "-executable", executable)
	command.Env = append(os.Environ(), mirrorProcessVariable+"="+strings.Join([]string{c.replica.settings.Listen, files.CAFile, files.CertificateFile, files.KeyFile}, "\n"))
	input, err := command.StdinPipe()
	require.NoError(c.t, err)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	return mirrorProcess{c.t, command.Process, input, bufio.NewScanner(output)}
}

func (p mirrorProcess) sendKey(key string) {
	_, err := fmt.Fprintln(p.input, key)
	require.NoError(p.t, err)
}

func (p mirrorProcess) receiveAnswer() string {
	require.True(p.t, p.answers.Scan())
	return p.answers.Text()
}

func (p mirrorProcess) getReadBytes() uint64 {
	process, err := procfs.NewProc(p.process.Pid)
	require.NoError(p.t, err)
	transfers, err := process.IO()
	require.NoError(p.t, err)
	return transfers.RChar
}

func TestPausedMirrorSlowsNoOtherAndAnswersNothingOld(t *testing.T) {
	if settings := os.Getenv(mirrorProcessVariable); settings != "" {
		runMirrorProcess(t, strings.Split(settings, "\n"))
		return
	}
	const valueSize = 512 << 10
	// The writes exceed what the sockets and gRPC's flow control can hold.
	writeCount := selectSize(96, 2000)
	c := startSecuredCluster(t)
	paused, running := startMirrorProcess(c), openMirror(t, c.getMirrorOptions("policy-editor", "policy/"))
	defer forbidRefusals(t, running)()
	paused.sendKey(editorKey)
	require.Equal(t, "0", paused.receiveAnswer())
	require.NoError(t, paused.process.Signal(syscall.SIGSTOP))
	startBytes := paused.getReadBytes()

	writer, value := c.connectGoClient(c.authority.NewClientConfig(auth.RoleClient, "policy-editor")), make([]byte, valueSize)
	for range writeCount {
		rand.Read(value)
		cursor, err := writer.Put(testnode.NewContext(t), editorKey, value)
		require.NoError(t, err)
		_, err = running.WaitForCursor(testnode.NewContext(t), cursor)
		require.NoError(t, err)
	}
	confirmation, err := writer.TransactAndWaitFleet(testnode.NewContext(t), client.Transaction{Operations: []client.Operation{client.NewPut(editorKey, nil)}})
	require.NoError(t, err)

	// The first read after the pause races with the mirror's backlog and its timers.
	paused.sendKey(editorKey)
	require.NoError(t, paused.process.Signal(syscall.SIGCONT))
	testnode.WaitUntil(t, "the mirror catches up", func() bool {
		answer := paused.receiveAnswer()
		paused.sendKey(editorKey)
		isCurrent := answer == fmt.Sprint(confirmation.Cursor)
		require.True(t, isCurrent || strings.HasPrefix(answer, client.ErrLeaseExpired.Error()), answer)
		return isCurrent
	})
	require.Less(t, paused.getReadBytes()-startBytes, uint64(24<<20), "the replica has queued the writes")
}
