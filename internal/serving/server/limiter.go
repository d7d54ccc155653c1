package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/vmgeneration"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	// exemptMessageSize is small enough that the limit on calls bounds the memory
	// of such messages. Large requests therefore cannot make small ones fail.
	exemptMessageSize = 4 << 10
	exemptDecodedSize = 8 << 10
	exemptHeaderSize  = 1 << 10
	// workersPerStartingCall leaves workers for the calls whose requests have not arrived yet.
	workersPerStartingCall = 2

	peerMethodPrefix = "/tidemark.peer."
	etcdMethodPrefix = "/etcdserverpb."
)

// Limiter applies admission to what clients cost outside the service: their connections, their
// goroutines, and their messages in transit and while they are decoded. Services
// between nodes share the gRPC server, and are never refused because of clients.
type Limiter struct {
	// CheckMethod, if set, precedes each call between nodes, and takes the place of the server's interceptors on a connection with rpc.DirectProtocol.
	CheckMethod MethodCheck
	// MaxConnectionAge is the argument of rpc.WithMaxConnectionAge, for the connections that ProxyGRPC takes.
	MaxConnectionAge time.Duration

	controller *admission.Controller
	logger     *slog.Logger
	// callPools holds the pool for the full name of each client method. It is complete before the server starts.
	callPools map[string]*admission.Pool
	// sharedMethods holds the methods between nodes that some clients or removers may call. It is complete likewise.
	sharedMethods        map[string]bool
	grpcSlots, httpSlots *connectionSlots
	httpListener         *channelListener
	proxy                grpcProxy
	// directHandler serves directMethod with directServer.
	directHandler grpc.StreamHandler
	directServer  any
	// handshakeContext ends with AbortHandshakes.
	handshakeContext context.Context
	cancelHandshakes context.CancelFunc
}

// NewLimiter returns a limiter whose listeners each have at most maxConnectionCount client connections. 0 selects the default.
func NewLimiter(controller *admission.Controller, maxConnectionCount int, logger *slog.Logger) *Limiter {
	maxConnectionCount = cmp.Or(maxConnectionCount, config.DefaultMaxConnections)
	handshakeContext, cancelHandshakes := context.WithCancel(context.Background())
	return &Limiter{
		handshakeContext: handshakeContext, cancelHandshakes: cancelHandshakes,
		controller: controller, logger: logger, callPools: map[string]*admission.Pool{}, sharedMethods: map[string]bool{},
		grpcSlots: newConnectionSlots(controller.GRPCConnections, func() admission.SocketLimits {
			limits, _ := admission.DivideDescriptors(maxConnectionCount)
			return limits
		}),
		httpSlots: newConnectionSlots(controller.HTTPConnections, func() admission.SocketLimits {
			_, limits := admission.DivideDescriptors(maxConnectionCount)
			return limits
		}),
	}
}

// AbortHandshakes closes each socket of the gRPC server that has not finished its handshakes, or has a direct call, now or later.
// gRPC waits for all of them before it drains or closes any other connection.
func (l *Limiter) AbortHandshakes() { l.cancelHandshakes() }

// identifyClient returns the client on a connection. state is nil for plaintext.
func identifyClient(state *tls.ConnectionState, remoteAddress string) admission.Client {
	if identity := auth.GetConnectionIdentity(state); identity.Role != "" {
		return admission.Client(string(identity.Role) + "/" + identity.Name)
	}
	return admission.Client(remoteAddress)
}

// NewServer returns a gRPC server, and the registrar for its client services.
func (l *Limiter) NewServer(security credentials.TransportCredentials, options ...grpc.ServerOption) (*grpc.Server, grpc.ServiceRegistrar) {
	server := transport.NewServer(nil, append([]grpc.ServerOption{
		grpc.Creds(meteringCredentials{security, l}),
		grpc.ReadBufferSize(0), // meteredConnection has the buffer.
		grpc.WriteBufferSize(writeBufferSize),
		grpc.RPCDecompressor(deferredGzip{}), //nolint:staticcheck // Its replacement applies to the whole process.
		// A new goroutine spends a quarter of a short call on growing its stack.
		grpc.NumStreamWorkers(uint32(l.controller.StartingCalls.GetReport().Capacity) * workersPerStartingCall),
		grpc.InTapHandle(l.admitCall),
		grpc.ChainStreamInterceptor(l.limitStream), // First, so that the others see decoded messages.
	}, options...)...)
	return server, limitingRegistrar{Limiter: l, server: server}
}

// admitCall runs before gRPC starts a goroutine for the call. A check in the
// handler would let those goroutines pile up while they wait for a CPU.
func (l *Limiter) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection, method := getConnection(ctx), info.FullMethodName
	pool, isClientMethod := l.callPools[method]
	if l.sharedMethods[method] && isLimitedRole(connection.role) {
		if err := l.CheckMethod(ctx, method); err != nil {
			return ctx, err
		}
		pool, isClientMethod = l.controller.UnaryCalls, true
	}
	if !isClientMethod {
		err := l.admitPeerCall(ctx, connection, method)
		if err == nil && connection.replicaAccount != nil && strings.HasPrefix(method, peerMethodPrefix) {
			ctx = connection.beginReplicaCall(ctx, measureHeaders(info.Header))
		}
		return ctx, err
	}
	if !connection.isAdmitted {
		if err := l.grpcSlots.acquireSlot(connection.socket, connection.client); err != nil {
			return ctx, status.Error(codes.Unavailable, err.Error()) // An etcd client then retries a read or a watch elsewhere.
		}
		connection.isAdmitted = true
	}
	call, err := l.beginCall(pool, connection.client, connection.account, measureHeaders(info.Header))
	if err != nil {
		return ctx, convertRefusal(method, err)
	}
	connection.addCall(call)
	return call.bindContext(vmgeneration.WithConnection(ctx, connection.socket.LocalAddr())), nil
}

// admitPeerCall exempts the connection of a node or an administrator from the limits. It
// checks the caller here, since interceptors run after a unary request is buffered and decoded.
func (l *Limiter) admitPeerCall(ctx context.Context, connection *meteredConnection, method string) error {
	if !strings.HasPrefix(method, peerMethodPrefix) {
		return nil // gRPC answers an unknown method without reading its request.
	}
	if l.CheckMethod != nil {
		if err := l.CheckMethod(ctx, method); err != nil {
			return err
		}
	}
	connection.isAdmitted = true
	connection.isPeer.Store(true)
	l.grpcSlots.removeSocket(connection.socket)
	return nil
}

func convertRefusal(method string, err error) error {
	if errors.Is(err, service.ErrOverloaded) && strings.HasPrefix(method, etcdMethodPrefix) {
		return rpctypes.ErrGRPCRequestTooManyRequests
	}
	if errors.Is(err, io.EOF) {
		return err
	}
	return ConvertReadError(err)
}

type limitingRegistrar struct {
	*Limiter
	server grpc.ServiceRegistrar
}

func (r limitingRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	limited := *description
	limited.Methods = slices.Clone(limited.Methods)
	for i, method := range description.Methods {
		name := "/" + description.ServiceName + "/" + method.MethodName
		r.callPools[name], limited.Methods[i].Handler = r.controller.UnaryCalls, r.wrapMethod(name, method.Handler)
	}
	for _, method := range description.Streams {
		name := "/" + description.ServiceName + "/" + method.StreamName
		r.callPools[name] = r.controller.StreamingCalls
		if name == directMethod {
			r.directHandler, r.directServer = method.Handler, implementation
		}
	}
	if description.ServiceName == api.Tidemark_ServiceDesc.ServiceName {
		limited = *rpc.AddHeartbeats(limited)
	}
	r.server.RegisterService(&limited, implementation)
}

// wrapMethod is no interceptor, because gRPC runs those after it has decoded the request.
func (l *Limiter) wrapMethod(name string, handler grpc.MethodHandler) grpc.MethodHandler {
	// A call with heartbeats has passed limitStream, and must not change the compressor, which their timer reads.
	hasHeartbeats := strings.HasPrefix(name, "/"+api.Tidemark_ServiceDesc.ServiceName+"/")
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		call, err := beginHandler(ctx)
		if err != nil {
			return nil, err
		}
		defer call.endHandler()
		if !hasHeartbeats {
			disableResponseCompression(ctx)
		}
		var requestSize int
		select {
		case requestSize = <-call.requestSize:
			call.replaceStartGrant(admission.Grant{})
		case <-ctx.Done():
			return nil, ConvertReadError(ctx.Err())
		}
		if requestSize > exemptMessageSize {
			const canWait = false // gRPC goes on buffering the request.
			if err := call.reserveRequest(ctx, requestSize, canWait); err != nil {
				return nil, convertRefusal(name, err)
			}
		}
		response, err := handler(server, ctx, func(message any) error {
			return convertRefusal(name, call.receiveRequest(ctx, receive, message))
		}, interceptor)
		if err != nil {
			return nil, err
		}
		return encodeUnaryResponse(call, response)
	}
}

func (l *Limiter) limitStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if call := getReplicaCall(stream.Context()); call != nil {
		return handler(server, newReplicaStream(stream, call))
	}
	pool, isClientMethod := l.callPools[info.FullMethod]
	if isClientMethod {
		disableResponseCompression(stream.Context())
	}
	if pool != l.controller.StreamingCalls {
		return handler(server, stream)
	}
	call, err := beginHandler(stream.Context())
	if err != nil {
		return err
	}
	defer call.endHandler()
	return handler(server, &limitedStream{ServerStream: stream, call: call, method: info.FullMethod})
}

// disableResponseCompression lets a response stream even if its request was compressed.
func disableResponseCompression(ctx context.Context) {
	_ = grpc.SetSendCompressor(ctx, encoding.Identity) // It fails only if the call has ended.
}
