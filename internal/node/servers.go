package node

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/node/monitoring"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/etcd"
	"github.com/dosmark/tidemark/internal/serving/httpapi"
	"github.com/dosmark/tidemark/internal/serving/native"
	"github.com/dosmark/tidemark/internal/serving/server"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// goAwayTimeout covers a round trip to a client, and the barrier of a read that it has sent meanwhile.
	goAwayTimeout = 600 * time.Millisecond
	// resultTimeout lets the writes and barriers in flight get their results, across a handover of the writer.
	resultTimeout      = 2 * time.Second
	resultPollInterval = 5 * time.Millisecond
	// drainTimeout lets calls send their responses.
	// Streams between nodes never end by themselves, so they are cut afterwards.
	drainTimeout      = 500 * time.Millisecond
	httpHeaderTimeout = 10 * time.Second
	httpIdleTimeout   = 2 * time.Minute
	// httpMaxHeaderSize admits a URL with several percent-encoded keys of the largest size. The default is 1 MiB.
	httpMaxHeaderSize = 64 << 10
	// userTimeout closes a connection whose other end takes no data, which frees what is queued for it.
	userTimeout = 10 * time.Second
	// Linux also ends the keepalive probes at userTimeout, so several must fit before it.
	keepaliveIdleTime, keepaliveInterval = 3 * time.Second, time.Second
	// maxUnsentSize is what a socket may hold beyond the data in flight. By default that is up to 4 MiB, and a write resumes only once a third
	// is free. On a slow link the node would then see no progress for longer than its timeouts, and its pings would wait as long.
	maxUnsentSize = 64 << 10
	// replicaStreamWindowSize bounds the unread requests of one stream. Only a
	// voter's server receives bulk data from other regions, and needs a larger window.
	replicaStreamWindowSize = 1 << 20
)

// openListeners binds the node's addresses, and derives a replica's default address and name from them.
func (n *Node) openListeners() (err error) {
	if n.listener, err = n.openListener(cmp.Or(n.settings.Listen, "127.0.0.1:0")); err != nil {
		return err
	}
	if bound := n.listener.Addr().(*net.TCPAddr); n.identity.Address == "" {
		if bound.IP.IsUnspecified() {
			return fmt.Errorf("other replicas cannot dial the listen address %s: name one interface, or pass --advertise", n.settings.Listen)
		}
		n.identity.Address = bound.String()
	}
	// A template can bracket a host of either IP version.
	if host, port, err := net.SplitHostPort(n.identity.Address); err == nil && !n.identity.IsVoter {
		n.identity.Address = net.JoinHostPort(host, port)
	}
	n.identity.Name = cmp.Or(n.identity.Name, n.identity.Address)
	if n.settings.HTTPListen != "" {
		n.httpListener, err = n.openListener(n.settings.HTTPListen)
	}
	return err
}

func (n *Node) openListener(address string) (net.Listener, error) {
	listenConfig := net.ListenConfig{Control: func(network, address string, socket syscall.RawConn) error {
		return errors.Join(setUserTimeout(socket), limitUnsentSize(socket), transport.GrowReceiveBuffer(network, address, socket))
	}}
	listenConfig.KeepAliveConfig = net.KeepAliveConfig{Enable: true, Idle: keepaliveIdleTime, Interval: keepaliveInterval}
	listenConfig.SetMultipathTCP(false) // Multipath TCP, the default, supports only some TCP options.
	listener, err := listenConfig.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	n.closers = append(n.closers, listener)
	return congestionListener{vmgeneration.GetSystemCounter().GuardListener(listener)}, nil
}

// congestionListener selects the congestion control of each connection that it accepts.
type congestionListener struct{ net.Listener }

func (l congestionListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		rpc.AvoidRegionalBBR(connection)
	}
	return connection, err
}

// setUserTimeout sets TCP_USER_TIMEOUT, which accepted sockets inherit.
func setUserTimeout(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(userTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

// limitUnsentSize sets TCP_NOTSENT_LOWAT, which accepted sockets inherit.
func limitUnsentSize(socket syscall.RawConn) (err error) {
	controlErr := socket.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentSize)
	})
	return errors.Join(controlErr, err)
}

type servers struct {
	node    *Node
	grpc    *grpc.Server
	http    *http.Server
	limiter *server.Limiter
	// sharedListener has the HTTP connections to the gRPC address.
	sharedListener net.Listener
	// proxyListener has the gRPC calls that arrive on those connections.
	proxyListener net.Listener
}

func (n *Node) newServers() (*servers, error) {
	limiter := server.NewLimiter(n.admission, n.settings.MaxConnections, n.logger)
	if n.credentials != nil {
		limiter.CheckMethod = n.checkMethod
		n.credentials.AdmitHandshake = limiter.AdmitHandshake
	}
	options := slices.Concat(n.monitor.GetServerOptions(), n.newRoleInterceptors())
	if n.voter == nil {
		options = append(options, grpc.StaticStreamWindowSize(replicaStreamWindowSize), rpc.WithMaxConnectionAge(n.maxConnectionAge))
		options = append(options, grpc.ChainUnaryInterceptor(n.redirectAdminCall))
		limiter.MaxConnectionAge = n.maxConnectionAge
	}
	credentials := transport.NewCredentials(limiter.DetectMixedClients(n.credentials.NewServerConfig(tls.RequireAndVerifyClientCert)))
	grpcServer, clientRegistrar := limiter.NewServer(n.connections.TrackGRPC(credentials), options...)
	nativeServer := native.Register(clientRegistrar, n.service)
	etcd.Register(clientRegistrar, n.service)
	server.RegisterHealth(grpcServer, clientRegistrar, func() error {
		const isStrict = false
		return monitoring.CheckReadiness(n.service.GetStatus(), n.settings.ReadyWhen == config.ReadyWhenComplete, isStrict)
	})
	sharedRegistrar := limiter.NewSharedRegistrar(grpcServer)
	n.replica.Register(sharedRegistrar)
	n.roster.Register(sharedRegistrar)
	if n.voter == nil {
		peerpb.RegisterAdminServer(sharedRegistrar, peerpb.UnimplementedAdminServer{}) // redirectAdminCall answers.
	} else {
		n.voter.RegisterAdmin(sharedRegistrar)
		n.voter.Register(grpcServer)
		n.history.Local.Register(sharedRegistrar)
	}
	handler, err := n.newHTTPHandler(nativeServer, limiter)
	httpServer := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: httpHeaderTimeout,
		MaxHeaderBytes:    httpMaxHeaderSize,
		IdleTimeout:       httpIdleTimeout,
		ErrorLog:          slog.NewLogLogger(n.logger.Handler(), slog.LevelDebug),
		BaseContext: func(listener net.Listener) context.Context {
			return context.WithValue(context.Background(), listenerAddressKey{}, listener.Addr().String())
		},
	}
	proxyListener := limiter.ProxyGRPC(httpServer, n.listener.Addr())
	limiter.LimitHTTPConnections(httpServer, n.isClientRequest, httpapi.WriteOverloadResponse)
	n.connections.TrackHTTP(httpServer)
	return &servers{
		node: n, grpc: grpcServer, http: httpServer, limiter: limiter,
		sharedListener: limiter.ListenForHTTP(n.listener.Addr()), proxyListener: proxyListener,
	}, err
}

// isClientRequest reports whether request is neither a probe nor a scrape, and has a certificate if it needs one.
func (n *Node) isClientRequest(request *http.Request) bool {
	isMonitoring := slices.Contains([]string{"/livez", "/readyz", "/health", "/metrics"}, request.URL.Path)
	return !isMonitoring && (n.credentials == nil || len(request.TLS.VerifiedChains) > 0)
}

func (n *Node) newHTTPHandler(nativeServer *native.Server, limiter *server.Limiter) (http.Handler, error) {
	gateway, err := httpapi.NewHandler(nativeServer, limiter)
	if err != nil {
		return nil, err
	}
	etcdGateway, err := etcd.NewGateway(n.service, limiter)
	if err != nil {
		return nil, err
	}
	mux := n.newEtcdMux(etcdGateway)
	mux.Handle(httpapi.PathPrefix, n.requireRole(gateway, auth.Roles))
	administration := []auth.Role{auth.RoleAdministrator}
	if profiles := n.environment.ProfileHandler; profiles != nil {
		mux.Handle("/debug/pprof/", n.requireRole(profiles, administration))
	}
	n.registerMonitoring(mux)
	for pattern, handler := range n.environment.AdminHandlers {
		mux.Handle(pattern, n.requireRole(handler, administration))
	}
	hostName, _, err := net.SplitHostPort(n.identity.Address)
	return httpapi.RejectBrowserRequests(n.routeByListener(n.newEtcdMux(etcdGateway), mux), hostName), err
}

// newEtcdMux returns a mux with the HTTP paths that etcd serves on its gRPC address.
func (n *Node) newEtcdMux(gateway http.Handler) *http.ServeMux {
	mux := http.NewServeMux()
	mux.Handle(etcd.GatewayPathPrefix, n.requireRole(gateway, auth.Roles))
	etcd.RegisterProbes(mux, n.service)
	return mux
}

// routeByListener passes the HTTP requests to the gRPC address, which every client can reach, to onGRPCAddress.
func (n *Node) routeByListener(onGRPCAddress, onHTTPAddress http.Handler) http.Handler {
	grpcAddress := n.listener.Addr().String()
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Value(listenerAddressKey{}) == grpcAddress {
			onGRPCAddress.ServeHTTP(writer, request)
		} else {
			onHTTPAddress.ServeHTTP(writer, request)
		}
	})
}

type listenerAddressKey struct{}

// listTasks returns a function for each listener, which serves it until stopServing.
func (s *servers) listTasks() []func(context.Context) error {
	tasks := []func(context.Context) error{
		func(ctx context.Context) error { return s.serveGRPC(ctx, s.node.listener) },
		func(ctx context.Context) error { return s.serveGRPC(ctx, s.proxyListener) },
		func(context.Context) error { return s.http.Serve(s.sharedListener) },
	}
	if listener := s.node.httpListener; listener != nil {
		listener = s.node.connections.NewHTTPListener(listener)
		tasks = append(tasks, func(context.Context) error { return s.http.Serve(listener) })
	}
	return tasks
}

func (s *servers) serveGRPC(ctx context.Context, listener net.Listener) error {
	err := s.grpc.Serve(listener)
	if err == nil || errors.Is(err, grpc.ErrServerStopped) {
		<-ctx.Done() // The other parts outlive beginDrain.
	}
	return err
}

// beginDrain sends GOAWAY while the service still answers, since clientv3 repeats no RangeStream that a stopping node refuses.
func (s *servers) beginDrain() {
	s.limiter.AbortHandshakes()
	drained := make(chan struct{})
	go func() {
		s.grpc.GracefulStop()
		close(drained)
	}()
	select {
	case <-drained:
	case <-time.After(goAwayTimeout):
	}
}

func (s *servers) stopServing() {
	for deadline := time.Now().Add(resultTimeout); s.node.forwarder.GetPendingCount() > 0 && time.Now().Before(deadline); {
		time.Sleep(resultPollInterval)
	}
	ctx, cancel := context.WithTimeout(context.Background(), drainTimeout)
	defer cancel()
	context.AfterFunc(ctx, s.grpc.Stop)
	s.limiter.AbortHandshakes()
	s.grpc.GracefulStop()
	if errors.Is(s.http.Shutdown(ctx), context.DeadlineExceeded) {
		_ = s.http.Close() // Shutdown has closed the listener, the only source of an error.
	}
}
