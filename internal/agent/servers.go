package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/httpapi"
	"github.com/dosmark/tidemark/internal/serving/server"
)

const (
	httpHeaderTimeout = 10 * time.Second
	httpMaxHeaderSize = 64 << 10
	// socketMode admits the agent's user and its group.
	socketMode = 0o660
	// streamWorkerCount replaces a node's 64 for each CPU, whose stacks would be half of a small agent's memory on a large host.
	streamWorkerCount = 64
)

// servers serves the agent's listeners, under the admission control of a node.
type servers struct {
	grpc          *grpc.Server
	http, monitor *http.Server
	limiter       *server.Limiter
}

func (a *Agent) newServers(controller *admission.Controller) (*servers, error) {
	limiter := server.NewLimiter(controller, 0, a.logger)
	grpcServer, registrar := limiter.NewServer(insecure.NewCredentials(), grpc.NumStreamWorkers(streamWorkerCount))
	api.RegisterTidemarkServer(registrar, a.localAPI)
	server.RegisterHealth(grpcServer, registrar, a.checkReady)
	gateway, err := httpapi.NewHandler(a.localAPI, limiter)
	if err != nil {
		return nil, err
	}
	mux, monitorMux := http.NewServeMux(), a.newMonitorMux()
	mux.Handle("/", monitorMux)
	mux.Handle(httpapi.PathPrefix, gateway)
	// The server has no idle timeout, because an open connection shows that an OPA runs.
	httpServer := a.newHTTPServer(httpapi.RejectBrowserRequests(mux))
	needsSlot := func(request *http.Request) bool {
		_, pattern := monitorMux.Handler(request)
		return pattern == ""
	}
	limiter.LimitHTTPConnections(httpServer, needsSlot, httpapi.WriteOverloadResponse)
	a.opa.Register(mux, httpServer)
	monitor := a.newHTTPServer(monitorMux)
	monitor.SetKeepAlivesEnabled(false)
	return &servers{grpc: grpcServer, http: httpServer, monitor: monitor, limiter: limiter}, nil
}

func (a *Agent) newHTTPServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler: handler, ReadHeaderTimeout: httpHeaderTimeout, MaxHeaderBytes: httpMaxHeaderSize,
		ErrorLog: slog.NewLogLogger(a.logger.Handler(), slog.LevelDebug),
	}
}

// startServers calls fail if a listener ends before stopServing.
func (s *servers) startServers(settings *Settings, fail context.CancelCauseFunc) error {
	for _, entry := range []struct {
		address string
		serve   func(net.Listener) error
	}{{settings.Listen, s.grpc.Serve}, {settings.HTTPListen, s.http.Serve}, {settings.MonitorListen, s.monitor.Serve}} {
		if entry.address == "" {
			continue
		}
		listener, err := openListener(entry.address)
		if err != nil {
			return err
		}
		go func() { fail(fmt.Errorf("serve %s: %w", entry.address, entry.serve(listener))) }()
	}
	return nil
}

// stopServing does not drain: the calls that last are polls and streams.
func (s *servers) stopServing() error {
	s.limiter.AbortHandshakes()
	s.grpc.Stop()
	return errors.Join(s.http.Close(), s.monitor.Close())
}

func openListener(address string) (net.Listener, error) {
	path, isUnix := strings.CutPrefix(address, unixScheme)
	if !isUnix {
		return net.Listen("tcp", address)
	}
	path = strings.TrimPrefix(path, "//")
	if isAbandonedSocket(path) {
		_ = os.Remove(path) // Listen fails if it remains.
	}
	listener, err := net.Listen("unix", path)
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, socketMode); err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

// isAbandonedSocket reports whether path is the socket of a process that was killed.
func isAbandonedSocket(path string) bool {
	if info, err := os.Lstat(path); err != nil || info.Mode().Type() != fs.ModeSocket {
		return false
	}
	connection, err := net.Dial("unix", path)
	if err == nil {
		connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
