package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const reloadInterval = 2 * time.Second

var nodeRoles = []auth.Role{auth.RoleVoter, auth.RoleReplica}

// rolesByMethodPrefix says who may call each gRPC service. A method that matches no prefix is denied.
var rolesByMethodPrefix = map[string][]auth.Role{
	"/tidemark.peer.v1.Consensus/":   {auth.RoleVoter},
	"/tidemark.peer.v1.Forwarding/":  nodeRoles,
	"/tidemark.peer.v1.Replication/": nodeRoles,
	"/tidemark.peer.v1.Inspection/":  {auth.RoleVoter, auth.RoleReplica, auth.RoleAdministrator},
	"/tidemark.peer.v1.Admin/":       {auth.RoleAdministrator},
	// The service checks these against the permissions.
	"/tidemark.v1.":  auth.Roles,
	"/etcdserverpb.": auth.Roles,
}

func (n *Node) loadSecurity() (err error) {
	if n.credentials, err = auth.LoadCredentials(n.settings.TLS); err != nil || n.credentials == nil {
		return err
	}
	expected := auth.RoleReplica
	if n.identity.IsVoter {
		expected = auth.RoleVoter
	}
	if identity := n.credentials.GetIdentity(); identity.Role != expected {
		return fmt.Errorf("certificate %s is for %v, but this node is a %s", n.settings.TLS.CertificateFile, identity, expected)
	}
	n.permissions, err = auth.LoadPermissions(n.settings.PermissionsFile)
	return err
}

// reloadSecurity picks up changes of the certificates and the permissions, until ctx ends.
func (n *Node) reloadSecurity(ctx context.Context) {
	if n.credentials == nil {
		return
	}
	for lastMessage, ticks := "", time.Tick(reloadInterval); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		err := errors.Join(n.credentials.Reload(), n.permissions.Reload())
		if err != nil && err.Error() != lastMessage {
			n.logger.Error("cannot reload a file; its previous content stays in force", "error", err)
		}
		lastMessage = fmt.Sprint(err)
	}
}

func (n *Node) newRoleInterceptors() []grpc.ServerOption {
	if n.credentials == nil {
		return nil
	}
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := checkMethodRole(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			return handler(ctx, request)
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := checkMethodRole(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			if info.FullMethod == peerpb.Forwarding_Forward_FullMethodName {
				stream = checkedForwardStream{ServerStream: stream, access: n.permissions.GetAccess(stream.Context())}
			}
			return handler(server, stream)
		}),
	}
}

func checkMethodRole(ctx context.Context, method string) error {
	identity := auth.GetIdentity(ctx)
	for prefix, roles := range rolesByMethodPrefix {
		if strings.HasPrefix(method, prefix) && slices.Contains(roles, identity.Role) {
			return nil
		}
	}
	return status.Errorf(codes.PermissionDenied, "%v may not call %s", identity, method)
}

// checkedForwardStream holds forwarded writes to the grants of the forwarding
// node. That node has checked its client, but the writer need not trust it:
// replica certificates are on thousands of machines.
type checkedForwardStream struct {
	grpc.ServerStream
	access auth.Access
}

func (s checkedForwardStream) RecvMsg(message any) error {
	if err := s.ServerStream.RecvMsg(message); err != nil {
		return err
	}
	for _, write := range message.(*peerpb.ForwardRequest).Writes {
		write.Forbidden = s.access.CheckTransaction(write.GetTransaction()) != nil || write.GetCompactCursor() != 0 && s.access.CheckCompact() != nil
	}
	return nil
}

// requireRole puts the caller's identity in the request's context. With TLS it refuses any role outside roles.
func (n *Node) requireRole(next http.Handler, roles []auth.Role) http.Handler {
	if n.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		identity := auth.GetConnectionIdentity(request.TLS)
		if !slices.Contains(roles, identity.Role) {
			http.Error(writer, fmt.Sprintf("%v may not use this path, which needs a role in %q", identity, roles), http.StatusForbidden)
			return
		}
		next.ServeHTTP(writer, request.WithContext(auth.WithIdentity(request.Context(), identity)))
	})
}
