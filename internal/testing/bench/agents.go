package bench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/dosmark/tidemark/internal/dev/loopback"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

const (
	agentStartTimeout        = 2 * time.Minute
	agentCertificateLifetime = 24 * time.Hour
)

// localServer is an agent or an OPA.
type localServer struct {
	process *exec.Cmd
	url     string
	port    *loopback.Reservation
	// startDuration is the time from the start of the process to its readiness.
	startDuration time.Duration
}

// startLocalServer runs the command line that getArguments returns, until readyPath succeeds. The caller must stop the result unless it is nil.
func startLocalServer(ctx context.Context, readyPath string, environment []string, getArguments func(address string) []string) (*localServer, error) {
	port, err := loopback.ReserveAnyPort()
	if err != nil {
		return nil, err
	}
	arguments, startTime := getArguments(port.Address), time.Now()
	server := &localServer{process: exec.CommandContext(ctx, arguments[0], arguments[1:]...), url: "http://" + port.Address, port: port}
	server.process.Env, server.process.Stderr = append(os.Environ(), environment...), os.Stderr
	if err := server.process.Start(); err != nil {
		port.Release()
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, agentStartTimeout)
	defer cancel()
	for err = server.fetchJSON(ctx, readyPath, nil); err != nil && clock.Sleep(ctx, pollInterval); {
		err = server.fetchJSON(ctx, readyPath, nil)
	}
	server.startDuration = time.Since(startTime)
	return server, err
}

// fetchJSON only checks the status if result is nil.
func (s *localServer) fetchJSON(ctx context.Context, path string, result any) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, s.url+path, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s%s has status %d", s.url, path, response.StatusCode)
	}
	if result == nil {
		return nil
	}
	return json.NewDecoder(response.Body).Decode(result)
}

// stopProcess accepts nil.
func (s *localServer) stopProcess() {
	if s != nil {
		_ = s.process.Process.Kill() // It may have exited.
		_ = s.process.Wait()
		s.port.Release()
	}
}

// agentHost is an agent with its own certificate, and perhaps with an OPA.
type agentHost struct {
	name      string
	gateway   Gateway
	prefixes  []string
	arguments []string
	hasOPA    bool

	agent, opa *localServer
}

// startProcesses needs grantMirrorAccess. The caller must call stopProcesses, also after an error.
func (h *agentHost) startProcesses(ctx context.Context, run *Run) (err error) {
	cluster, isLocal := run.Cluster.(InterfaceCluster)
	if !isLocal {
		return fmt.Errorf("%w: agents need a cluster that the benchmark starts", errors.ErrUnsupported)
	}
	arguments := append([]string{cluster.GetExecutable(), "agent", "--name", h.name, "--endpoint", h.gateway.Address, "--log-level", "warn"}, h.arguments...)
	for _, prefix := range h.prefixes {
		arguments = append(arguments, "--prefix", prefix)
	}
	credentialFlags, err := h.issueCertificate()
	if err != nil {
		return err
	}
	h.agent, err = startLocalServer(ctx, "/readyz", nil, func(address string) []string {
		return append(append(arguments, credentialFlags...), "--http-listen", address)
	})
	if err != nil || !h.hasOPA {
		return err
	}
	// Real ones have machines of their own, so these must leave the cluster its cores.
	h.opa, err = startLocalServer(ctx, "/health?bundles", []string{"GOMAXPROCS=2"}, func(address string) []string {
		return []string{
			"opa", "run", "--server", "--skip-version-check", "--log-level=error", "--addr", address, "--set=services.tidemark.url=" + h.agent.url + "/opa",
			"--set=bundles.tidemark.service=tidemark", "--set=bundles.tidemark.polling.long_polling_timeout_seconds=30", "--set=status.service=tidemark",
		}
	})
	return err
}

func (h *agentHost) issueCertificate() (flags []string, err error) {
	if h.gateway.AdministratorFiles.CAFile == "" {
		return nil, nil
	}
	authority, err := auth.OpenAuthority(filepath.Dir(h.gateway.AdministratorFiles.CAFile))
	if err != nil {
		return nil, err
	}
	files, err := authority.IssueCertificate(auth.Identity{Name: h.name, Role: auth.RoleClient}, nil, agentCertificateLifetime)
	return []string{"--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile}, err
}

func (h *agentHost) stopProcesses() {
	h.opa.stopProcess()
	h.agent.stopProcess()
}

// checkCursor asks the OPA, or without one the agent, whether it has the write with a confirmed cursor.
func (h *agentHost) checkCursor(ctx context.Context, cursor uint64) error {
	var answer struct{ Result, Cursor uint64 }
	server, path := h.agent, "/v1/status"
	if h.hasOPA {
		server, path = h.opa, "/v1/data/tidemark/bundle/cursor"
	}
	if err := server.fetchJSON(ctx, path, &answer); err != nil {
		return err
	}
	if actual := max(answer.Result, answer.Cursor); actual < cursor {
		return fmt.Errorf("the consumer of %s has cursor %d after the confirmation of cursor %d", h.name, actual, cursor)
	}
	return nil
}
