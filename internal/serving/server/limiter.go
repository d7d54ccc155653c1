package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	defaultRequestMemorySize = 128 << 20
	defaultTransitMemorySize = 256 << 20
	// exemptMessageSize is small enough that the limit on calls bounds the memory
	// of such messages. Large requests therefore cannot make small ones fail.
	exemptMessageSize = 4 << 10

	peerMethodPrefix = "/tidemark.peer."
	etcdMethodPrefix = "/etcdserverpb."
)

// Limits bounds what clients hold outside the service (I10). A zero field selects its default.
type Limits struct {
	// ConnectionCount bounds the gRPC connections, except those of other nodes.
	ConnectionCount int
	// RequestMemorySize bounds the requests of the unary calls in progress. A
	// call beyond it is refused when the first bytes of its request arrive.
	RequestMemorySize int64
	// TransitMemorySize bounds unread requests and unsent responses. Beyond it a client is disconnected.
	TransitMemorySize int64
	// MaxStartDelay is how long a unary call may wait for a CPU before the node admits fewer.
	MaxStartDelay time.Duration
}

// Limiter bounds what clients cost outside the service: their connections, their
// goroutines, and their messages in transit and while they are decoded. Services
// between nodes share the gRPC server, and are never refused because of clients.
type Limiter struct {
	service *service.Service
	// callKinds holds the full name of each client method. It is complete before the server starts.
	callKinds        map[string]service.CallKind
	congestion       congestion
	slots            *connectionSlots
	transit          transitMemory
	requestMemory    *semaphore.Weighted
	errRequestMemory error
	// errConnectionSlot is Unavailable, on which an etcd client retries a read or a watch elsewhere.
	errConnectionSlot error
}

// NewLimiter returns a limiter that also counts against the limits of backend.
func NewLimiter(backend *service.Service, limits Limits, logger *slog.Logger) *Limiter {
	connectionCount := cmp.Or(limits.ConnectionCount, config.DefaultMaxConnections)
	requestMemorySize := cmp.Or(limits.RequestMemorySize, defaultRequestMemorySize)
	return &Limiter{
		service:           backend,
		callKinds:         map[string]service.CallKind{},
		congestion:        congestion{maxStartDelay: cmp.Or(limits.MaxStartDelay, defaultMaxStartDelay)},
		slots:             newConnectionSlots(connectionCount),
		transit:           transitMemory{limit: cmp.Or(limits.TransitMemorySize, defaultTransitMemorySize), logger: logger, accounts: map[*transitAccount]struct{}{}},
		requestMemory:     semaphore.NewWeighted(requestMemorySize),
		errRequestMemory:  fmt.Errorf("%w: it has reached its limit of %d bytes of requests", service.ErrOverloaded, requestMemorySize),
		errConnectionSlot: status.Errorf(codes.Unavailable, "node has reached its limit of %d client connections", connectionCount),
	}
}

// NewServer returns a gRPC server, and the registrar for its client services. tlsConfig is nil for plaintext.
func (l *Limiter) NewServer(tlsConfig *tls.Config, options ...grpc.ServerOption) (*grpc.Server, grpc.ServiceRegistrar) {
	server := transport.NewServer(tlsConfig, append([]grpc.ServerOption{
		grpc.Creds(meteringCredentials{transport.NewCredentials(tlsConfig), l}),
		grpc.ReadBufferSize(0), // meteredConnection has the buffer.
		grpc.InTapHandle(l.admitCall),
		grpc.ChainStreamInterceptor(l.limitStream), // First, so that the others see decoded messages.
	}, options...)...)
	return server, limitingRegistrar{Limiter: l, server: server}
}

// admitCall runs before gRPC starts a goroutine for the call. A check in the
// handler would let those goroutines pile up while they wait for a CPU.
func (l *Limiter) admitCall(ctx context.Context, info *tap.Info) (context.Context, error) {
	connection, method := getConnection(ctx), info.FullMethodName
	kind, isClientMethod := l.callKinds[method]
	if !isClientMethod {
		return ctx, l.admitPeerCall(ctx, connection, method)
	}
	if err := l.beginCall(connection, kind); err != nil {
		return ctx, convertRefusal(method, err)
	}
	call := connection.addCall()
	// gRPC can drop the call before its handler starts, so ctx owns the admission until claimCall.
	call.stopRelease = context.AfterFunc(ctx, func() { l.service.EndCall(kind) })
	return context.WithValue(ctx, callKey{}, call), nil
}

func (l *Limiter) beginCall(connection *meteredConnection, kind service.CallKind) error {
	if connection.isAdmitted = connection.isAdmitted || l.slots.acquireSlot(connection.socket); !connection.isAdmitted {
		return l.errConnectionSlot
	}
	if kind == service.UnaryCall {
		if err := l.checkCongestion(connection); err != nil {
			return err
		}
	}
	return l.service.BeginCall(kind)
}

// admitPeerCall exempts the connection of a node or an administrator from the
// limits. It refuses a client here, since interceptors run after a unary request is buffered.
func (l *Limiter) admitPeerCall(ctx context.Context, connection *meteredConnection, method string) error {
	if !strings.HasPrefix(method, peerMethodPrefix) {
		return nil // gRPC answers an unknown method without reading its request.
	}
	if identity := auth.GetIdentity(ctx); identity.Role == auth.RoleClient {
		return ConvertReadError(fmt.Errorf("%w: %v may not call %s", auth.ErrPermissionDenied, identity, method))
	}
	connection.isAdmitted = true
	l.slots.removeSocket(connection.socket)
	return nil
}

func convertRefusal(method string, err error) error {
	if errors.Is(err, service.ErrOverloaded) && strings.HasPrefix(method, etcdMethodPrefix) {
		return rpctypes.ErrGRPCRequestTooManyRequests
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
		r.callKinds[name], limited.Methods[i].Handler = service.UnaryCall, r.wrapMethod(name, method.Handler)
	}
	for _, method := range description.Streams {
		r.callKinds["/"+description.ServiceName+"/"+method.StreamName] = service.StreamingCall
	}
	r.server.RegisterService(&limited, implementation)
}

// wrapMethod is no interceptor, because gRPC runs those after it has decoded the request.
func (l *Limiter) wrapMethod(name string, handler grpc.MethodHandler) grpc.MethodHandler {
	return func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
		call, err := claimCall(ctx)
		if err != nil {
			return nil, err
		}
		defer l.service.EndCall(service.UnaryCall)
		l.congestion.recordStart(call.admissionTime)
		var requestSize int
		select {
		case requestSize = <-call.requestSize:
		case <-ctx.Done():
			return nil, ConvertReadError(ctx.Err())
		}
		if requestSize > exemptMessageSize {
			if !l.requestMemory.TryAcquire(int64(requestSize)) {
				return nil, convertRefusal(name, l.errRequestMemory)
			}
			defer l.requestMemory.Release(int64(requestSize))
		}
		response, err := handler(server, ctx, func(message any) error {
			size, err := receiveWithinLimits(receive, message)
			call.addBytes(&call.receivedSize, -size)
			return err
		}, interceptor)
		if err != nil {
			return nil, err
		}
		return encodeResponse(l.service, call, response)
	}
}

func (l *Limiter) limitStream(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if _, isClientMethod := l.callKinds[info.FullMethod]; !isClientMethod {
		return handler(server, stream)
	}
	call, err := claimCall(stream.Context())
	if err != nil {
		return err
	}
	defer l.service.EndCall(service.StreamingCall)
	return handler(server, &limitedStream{ServerStream: stream, call: call})
}
