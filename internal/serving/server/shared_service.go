package server

import (
	"context"
	"slices"

	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/serving/auth"
)

// MethodCheck returns a gRPC status unless the caller in ctx may call method. It must not block.
type MethodCheck func(ctx context.Context, method string) error

// NewSharedRegistrar returns the registrar for a service between nodes that some clients or removers may also call. Their
// unary call must pass CheckMethod before its request is read, and is then limited like a call of a client service.
// Every service with a unary method for replicas must use it too, so that their messages are measured.
func (l *Limiter) NewSharedRegistrar(server grpc.ServiceRegistrar) grpc.ServiceRegistrar {
	return sharedRegistrar{limiter: l, server: server}
}

func isLimitedRole(role auth.Role) bool { return role == auth.RoleClient || role == auth.RoleRemover }

type sharedRegistrar struct {
	limiter *Limiter
	server  grpc.ServiceRegistrar
}

func (r sharedRegistrar) RegisterService(description *grpc.ServiceDesc, implementation any) {
	shared := *description
	shared.Methods = slices.Clone(shared.Methods)
	for i, method := range description.Methods {
		name := "/" + description.ServiceName + "/" + method.MethodName
		r.limiter.sharedMethods[name] = true
		limitedHandler := r.limiter.wrapMethod(name, method.Handler)
		shared.Methods[i].Handler = func(server any, ctx context.Context, receive func(any) error, interceptor grpc.UnaryServerInterceptor) (any, error) {
			if isLimitedRole(getConnection(ctx).role) {
				return limitedHandler(server, ctx, receive, interceptor)
			}
			if call := getReplicaCall(ctx); call != nil {
				return call.serveReplicaMethod(ctx, method.Handler, server, receive, interceptor)
			}
			return method.Handler(server, ctx, receive, interceptor)
		}
	}
	r.server.RegisterService(&shared, implementation)
}
