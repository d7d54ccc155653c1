package node

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/httpapi"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	adminPrefix       = "/tidemark.peer.v1.Admin/"
	consensusPrefix   = "/tidemark.peer.v1.Consensus/"
	replicationPrefix = "/tidemark.peer.v1.Replication/"
)

var (
	nodeRoles    = []auth.Role{auth.RoleVoter, auth.RoleReplica}
	managerRoles = []auth.Role{auth.RoleAdministrator, auth.RoleClient}
)

// rolesByMethodPrefix says who may call each gRPC service. The longest prefix counts, and a method that matches none is denied.
var rolesByMethodPrefix = map[string][]auth.Role{
	consensusPrefix:                                 {auth.RoleVoter},
	"/tidemark.peer.v1.VoterSecrets/":               {auth.RoleVoter},
	"/tidemark.peer.v1.Forwarding/":                 nodeRoles,
	replicationPrefix:                               nodeRoles,
	"/tidemark.peer.v1.History/":                    nodeRoles,
	"/tidemark.peer.v1.HistoryFiles/":               {auth.RoleVoter},
	"/tidemark.peer.v1.Inspection/":                 {auth.RoleVoter, auth.RoleReplica, auth.RoleAdministrator},
	adminPrefix:                                     {auth.RoleAdministrator},
	"/tidemark.peer.v1.FleetAdmin/":                 {auth.RoleAdministrator},
	peerpb.Fleet_SendReports_FullMethodName:         nodeRoles,
	peerpb.Fleet_ForwardRegistration_FullMethodName: nodeRoles,
	peerpb.Fleet_Deregister_FullMethodName:          nodeRoles,
	peerpb.Fleet_ListMembers_FullMethodName:         {auth.RoleVoter, auth.RoleReplica, auth.RoleAdministrator},
	// A client must manage some prefix.
	peerpb.Admin_GetCommandHeader_FullMethodName: append([]auth.Role{auth.RoleRemover}, managerRoles...),
	peerpb.Admin_GetPolicy_FullMethodName:        managerRoles,
	peerpb.Admin_ReplaceGrants_FullMethodName:    managerRoles,
	// A remover probes to find a voter.
	peerpb.Inspection_Probe_FullMethodName:         {auth.RoleVoter, auth.RoleReplica, auth.RoleAdministrator, auth.RoleRemover},
	peerpb.FleetAdmin_RemoveMembers_FullMethodName: {auth.RoleAdministrator, auth.RoleRemover},
	// The service checks these against the permissions.
	"/tidemark.v1.":  auth.Roles,
	"/etcdserverpb.": auth.Roles,

	"/grpc.health.v1.": auth.Roles,
}

// loadSecurity reads the node's files. It does nothing without TLS.
func (n *Node) loadSecurity() (err error) {
	if n.credentials, err = auth.LoadCredentials(n.settings.TLS); err != nil || n.credentials == nil {
		return err
	}
	if err := n.checkOwnIdentity(n.credentials.GetClient()); err != nil {
		return fmt.Errorf("certificate %s: %w", n.settings.TLS.CertificateFile, err)
	}
	fileGrants, err := auth.LoadGrants(n.settings.PermissionsFile)
	if _, isInvalid := errors.AsType[auth.InvalidGrantError](err); isInvalid {
		fileGrants, n.seedError, err = access.NewGrants(), err, nil
	}
	if err != nil {
		return err
	}
	n.permissions = auth.NewPermissions(fileGrants, auth.PermissionsOptions{
		FilePath: n.settings.PermissionsFile, Credentials: n.credentials, Logger: n.logger,
		GetState: func() *clusterstate.State { return n.store.GetHead().State },
		IsMember: func(name string) bool {
			return n.store.GetHead().Membership.HasVoter(name) || n.voter != nil && n.voter.HasUnsavedSlot(name)
		},
		MayBeJoining: func(name string) bool { return n.voter != nil && n.voter.MayBeJoining(name) },
	})
	n.connections = auth.NewConnections(n.credentials, n.permissions, n.logger)
	n.securityStatus.Store(&securityStatus{})
	return nil
}

// checkSeed returns an error if this node could seed the journal from an invalid permissions file. Otherwise such a file only causes a warning.
func (n *Node) checkSeed() error {
	if n.identity.IsVoter && !access.IsSeeded(n.store.GetHead().State) {
		return n.seedError
	}
	return nil
}

// checkOwnIdentity returns an error unless other nodes accept this node with a certificate of own.
func (n *Node) checkOwnIdentity(own identity.Client) error {
	switch {
	case !n.identity.IsVoter && own.Role != identity.RoleReplica:
		return fmt.Errorf("it is for %v, but this node is a replica", own)
	case n.identity.IsVoter && (own.Role != identity.RoleVoter || own.Name != n.identity.Name):
		return fmt.Errorf("it is for %v, but this node is voter %q; each voter needs a certificate with its own name", own, n.identity.Name)
	}
	return nil
}

// newMemberNetwork returns a network that connects only to voters with a slot, for the calls whose addresses come from the store.
func (n *Node) newMemberNetwork() transport.Network { return n.newMemberNetworkWith(n.credentials) }

func (n *Node) newMemberNetworkWith(credentials *auth.Credentials) transport.Network {
	network := n.newNetwork(auth.RoleVoter)
	network.TLS = credentials.NewVoterClientConfig(func(name string) bool {
		membership := n.store.GetHead().Membership
		return membership == nil || membership.HasVoter(name)
	})
	return network
}

func (n *Node) newRoleInterceptors() []grpc.ServerOption {
	if n.credentials == nil {
		return nil
	}
	revokedStreams := auth.NewRevokedStreams()
	return []grpc.ServerOption{
		grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
			if err := n.checkMethod(ctx, info.FullMethod); err != nil {
				return nil, err
			}
			response, err := handler(ctx, request)
			if err == nil && (info.FullMethod == peerpb.History_ReadArchive_FullMethodName || info.FullMethod == peerpb.HistoryFiles_ReadFile_FullMethodName) {
				err = n.checkRecipient(auth.GetClient(ctx))
			}
			return response, err
		}),
		grpc.ChainStreamInterceptor(func(server any, stream grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
			if err := n.checkMethod(stream.Context(), info.FullMethod); err != nil {
				return err
			}
			caller := auth.GetClient(stream.Context())
			switch {
			case strings.HasPrefix(info.FullMethod, replicationPrefix):
				stream = &authorizedStream{ServerStream: stream, node: n, caller: caller}
			case strings.HasPrefix(info.FullMethod, consensusPrefix) && n.permissions.GetPolicy().CheckRevocation(caller) != nil:
				return revokedStreams.ServeStream(server, stream, handler)
			}
			return handler(server, stream)
		}),
	}
}

// authorizedStream calls checkRecipient for each response.
type authorizedStream struct {
	grpc.ServerStream
	node   *Node
	caller identity.Client
}

func (s *authorizedStream) SendMsg(message any) error {
	if err := s.node.checkRecipient(s.caller); err != nil {
		return err
	}
	return s.ServerStream.SendMsg(message)
}

// checkRecipient must run after the data for caller is read, and before it is sent. The policy is then at least as new
// as the data. The one at the start of the call is not: a node that catches up applies later batches within milliseconds.
func (n *Node) checkRecipient(caller identity.Client) error {
	if err := n.permissions.CheckCertificate(caller); err != nil {
		n.permissions.RecordDenial(caller, err)
		return status.Error(codes.PermissionDenied, err.Error())
	}
	return nil
}

func getMethodRoles(method string) []auth.Role {
	var longestPrefix string
	for prefix := range rolesByMethodPrefix {
		if strings.HasPrefix(method, prefix) && len(prefix) > len(longestPrefix) {
			longestPrefix = prefix
		}
	}
	return rolesByMethodPrefix[longestPrefix]
}

func (n *Node) checkMethod(ctx context.Context, method string) error {
	caller := auth.GetClient(ctx)
	if err := n.checkCaller(caller, method, getMethodRoles(method)); err != nil {
		return status.Error(codes.PermissionDenied, err.Error())
	}
	if err := n.checkFence(caller, method); err != nil {
		return status.Error(codes.Unavailable, err.Error())
	}
	return nil
}

// checkCaller returns and records an error unless caller may use target, a gRPC method or an HTTP path.
func (n *Node) checkCaller(caller identity.Client, target string, allowedRoles []auth.Role) (err error) {
	switch {
	case !slices.Contains(allowedRoles, auth.Role(caller.Role)):
		err = fmt.Errorf("%v may not call %.200q, which needs a role in %q", caller, target, allowedRoles)
	case caller.Role == identity.RoleClient && strings.HasPrefix(target, adminPrefix):
		rights := n.permissions.GetPolicy().GetRights(caller)
		if denial := rights.CheckAnyManage(); denial != nil {
			err = fmt.Errorf("%v may not call %q: %w", caller, target, denial)
		}
	case target == api.Tidemark_StreamWrites_FullMethodName, strings.HasPrefix(target, consensusPrefix):
		// These check each message, so that a client gets an outcome, and a replaced voter learns of its replacement.
	case target == peerpb.Fleet_Deregister_FullMethodName:
		err = n.checkCertificateWithoutSlot(caller)
	default:
		err = n.permissions.CheckCertificate(caller)
	}
	if errors.Is(err, access.ErrUnreviewed) && target == peerpb.Inspection_Probe_FullMethodName {
		return nil // A replica of the old cluster learns of the restore from the answer, and stops.
	}
	n.permissions.RecordDenial(caller, err)
	return err
}

// checkCertificateWithoutSlot is auth.Permissions.CheckCertificate, except that it accepts a voter which has lost its slot.
func (n *Node) checkCertificateWithoutSlot(caller identity.Client) error {
	if n.permissions == nil {
		return nil
	}
	return n.permissions.GetPolicy().CheckCertificate(caller)
}

// requireRole puts the caller's identity in the request's context. With TLS it refuses any role outside roles.
func (n *Node) requireRole(next http.Handler, roles []auth.Role) http.Handler {
	if n.credentials == nil {
		return next
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		caller := auth.GetConnectionIdentity(request.TLS)
		if err := n.checkCaller(caller.GetClient(), request.Method+" "+request.URL.Path, roles); err != nil {
			httpapi.WriteDenialResponse(writer, request, err)
			return
		}
		next.ServeHTTP(writer, request.WithContext(auth.WithIdentity(request.Context(), caller)))
	})
}
