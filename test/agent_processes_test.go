package test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/netfault"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

// serverProcess is an agent or one of its consumers. A restart keeps its addresses and directories.
type serverProcess struct {
	t         *testing.T
	arguments []string
	// url is where it answers, and readyPath succeeds once it has data.
	url, readyPath string
	directory      string
	command        *exec.Cmd
}

func (p *serverProcess) getPIDPath() string { return filepath.Join(p.directory, "pid") }

func (p *serverProcess) startProcess() *serverProcess {
	logPath := filepath.Join(p.t.ArtifactDir(), filepath.Base(p.arguments[0])+"-"+filepath.Base(p.directory)+".log")
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(p.t, err)
	defer logFile.Close()
	command := exec.CommandContext(p.t.Context(), p.arguments[0], p.arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr = p.directory, logFile, logFile
	command.Env = []string{"PATH=" + os.Getenv("PATH"), "HOME=" + p.directory}
	require.NoError(p.t, command.Start())
	p.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	require.NoError(p.t, os.WriteFile(p.getPIDPath(), fmt.Append(nil, command.Process.Pid), 0o600))
	p.command = command
	return p
}

func (p *serverProcess) waitUntilReady() *serverProcess {
	p.t.Helper()
	testnode.WaitUntil(p.t, p.url+p.readyPath+" succeeds", func() bool {
		status, _ := p.sendRequest(http.MethodGet, p.readyPath, "")
		return status == http.StatusOK
	})
	return p
}

func (p *serverProcess) sendSignal(signal syscall.Signal) {
	require.NoError(p.t, p.command.Process.Signal(signal))
}

// stopProcess returns the exit status.
func (p *serverProcess) stopProcess(signal syscall.Signal) int {
	p.sendSignal(signal)
	_ = p.command.Wait() // The status describes the error.
	require.NoError(p.t, os.Remove(p.getPIDPath()))
	return p.command.ProcessState.ExitCode()
}

// sendRequest returns status 0 and the error if there is no response.
func (p *serverProcess) sendRequest(method, path, body string) (status int, responseBody string) {
	ctx, cancel := context.WithTimeout(p.t.Context(), progressTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, p.url+path, strings.NewReader(body))
	if err != nil {
		return 0, err.Error()
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(content)
}

func newAgent(t *testing.T, name string, arguments ...string) *serverProcess {
	address := testnode.ReserveAddress(t)
	arguments = slices.Concat([]string{executable, "agent", "--name", name, "--http-listen", address}, arguments)
	return &serverProcess{t: t, arguments: arguments, url: "http://" + address, readyPath: "/readyz", directory: t.TempDir()}
}

// startAgent runs an agent with a client's certificate, which may read policy/.
func (c *securedCluster) startAgent(name string, arguments ...string) *serverProcess {
	return c.newClusterAgent(name, arguments...).startProcess().waitUntilReady()
}

func (c *securedCluster) newClusterAgent(name string, arguments ...string) *serverProcess {
	files := c.authority.GetFiles(auth.RoleClient, "policy-editor")
	arguments = append(arguments, "--endpoint", c.replica.settings.Listen, "--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile)
	return newAgent(c.t, name, arguments...)
}

// writeShippedFile copies a file of deploy to directory, with each old string replaced by the one after it.
func writeShippedFile(t *testing.T, name, directory string, replacements ...string) string {
	content, err := os.ReadFile(filepath.Join("../deploy", name))
	require.NoError(t, err)
	path := filepath.Join(directory, filepath.Base(name))
	require.NoError(t, os.WriteFile(path, []byte(strings.NewReplacer(replacements...).Replace(string(content))), 0o600))
	return path
}

type opaProcess struct{ *serverProcess }

// startOPA runs OPA with the shipped configuration.
func startOPA(t *testing.T, agentURL string, arguments ...string) opaProcess {
	address, directory := testnode.ReserveAddress(t), t.TempDir()
	configuration := writeShippedFile(t, "opa/config.yaml", directory, "http://127.0.0.1:7471", agentURL)
	arguments = append([]string{testnode.FindProgram(t, "opa"), "run", "--server", "--skip-version-check", "--log-level=error", "--addr", address, "--config-file", configuration}, arguments...)
	process := &serverProcess{t: t, arguments: arguments, url: "http://" + address, readyPath: "/health?bundles", directory: directory}
	return opaProcess{process.startProcess()}
}

// readData returns the JSON of a document, or "" if it is undefined.
func (p opaProcess) readData(path, input string) (string, error) {
	status, body := p.sendRequest(http.MethodPost, "/v1/data/"+path, `{"input":`+input+`}`)
	var response struct{ Result json.RawMessage }
	if err := json.Unmarshal([]byte(body), &response); err != nil || status != http.StatusOK {
		return "", fmt.Errorf("OPA has answered with status %d: %s", status, body)
	}
	return string(response.Result), nil
}

// getDecision returns "allow", "deny" or an error message.
func (p opaProcess) getDecision(user string) string {
	result, err := p.readData("authz/allow", fmt.Sprintf(`{"user":%q}`, user))
	if decision, isKnown := map[string]string{"true": "allow", "false": "deny"}[result]; isKnown {
		return decision
	}
	return fmt.Sprintf("result %q, error %v", result, err)
}

type traefikProcess struct {
	*serverProcess
	agent *serverProcess
	web   serverProcess
}

// startTraefik runs Traefik and its agent with the shipped configuration and reload command. replacements is as in writeShippedFile.
func (c *securedCluster) startTraefik(replacements ...string) *traefikProcess {
	t := c.t
	webAddress, pingAddress, directory, outputDirectory := testnode.ReserveAddress(t), testnode.ReserveAddress(t), t.TempDir(), t.TempDir()
	configuration := writeShippedFile(t, "traefik/traefik.yml", directory,
		append(replacements, "127.0.0.1:8000", webAddress, "127.0.0.1:8080", pingAddress, "/var/lib/tidemark/files", outputDirectory)...)
	process := &serverProcess{
		t: t, arguments: []string{testnode.FindProgram(t, "traefik"), "--configfile", configuration}, url: "http://" + pingAddress, readyPath: "/ping", directory: directory,
	}
	testnode.FindProgram(t, "curl")
	script, err := filepath.Abs("../deploy/traefik/reload-traefik")
	require.NoError(t, err)
	command := fmt.Sprintf(`%q %s kill -HUP "$(cat %q)"`, script, process.url, process.getPIDPath())
	agent := c.startAgent("traefik-agent", "--prefix", traefikPrefix, "--output-dir", outputDirectory, "--reload-command", command)
	return &traefikProcess{process.startProcess().waitUntilReady(), agent, serverProcess{t: t, url: "http://" + webAddress}}
}

// formatRoute returns a file with which Traefik answers /USER with status 418.
func formatRoute(user string) string {
	return fmt.Sprintf("http: {routers: {%[1]s: {rule: 'Path(`/%[1]s`)', service: noop@internal}}}", user)
}

// getDecision returns "allow", "deny" or an error message.
func (p *traefikProcess) getDecision(user string) string {
	status, body := p.web.sendRequest(http.MethodGet, "/"+user, "")
	if decision, isKnown := map[int]string{http.StatusTeapot: "allow", http.StatusNotFound: "deny"}[status]; isKnown {
		return decision
	}
	return fmt.Sprintf("status %d: %s", status, body)
}

// startLinkProxy returns the URL of a proxy to the server at url, whose connections pass link.
func startLinkProxy(t *testing.T, url string, link *netfault.Link) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var connections sync.WaitGroup
	t.Cleanup(func() {
		listener.Close()
		connections.Wait()
	})
	connections.Go(func() {
		for inbound, err := listener.Accept(); err == nil; inbound, err = listener.Accept() {
			connections.Go(func() { forwardConnection(t.Context(), inbound, strings.TrimPrefix(url, "http://"), link) })
		}
	})
	return "http://" + listener.Addr().String()
}

func forwardConnection(ctx context.Context, inbound net.Conn, address string, link *netfault.Link) {
	defer inbound.Close()
	outbound, err := link.DialContext(ctx, "tcp", address)
	if err != nil {
		return
	}
	defer outbound.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, pair := range [][2]net.Conn{{inbound, outbound}, {outbound, inbound}} {
		go func() {
			_, _ = io.Copy(pair[0], pair[1]) // Any end of one direction closes both.
			cancel()
		}()
	}
	<-ctx.Done()
}
