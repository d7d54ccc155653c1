// Package auth turns certificates into identities, and decides what each identity may do.
package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
)

// Role is the organizational unit (OU) of a certificate.
type Role string

// The roles that a certificate can have.
const (
	RoleVoter         Role = "voter"
	RoleReplica       Role = "replica"
	RoleClient        Role = "client"
	RoleAdministrator Role = "administrator"
)

// Roles lists every role.
var Roles = []Role{RoleVoter, RoleReplica, RoleClient, RoleAdministrator}

// Identity is the subject of a verified certificate. The zero value is a caller without one.
type Identity struct {
	// Name is the certificate's common name (CN).
	Name string
	Role Role
}

func (i Identity) String() string {
	if i.Role == "" {
		return "a caller without a certificate"
	}
	return fmt.Sprintf("%s %q", i.Role, i.Name)
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	name, units := certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit
	if len(units) != 1 || !slices.Contains(Roles, Role(units[0])) {
		return Identity{}, fmt.Errorf("certificate %q has organizational units %q, expected exactly one of %q", name, units, Roles)
	}
	return Identity{Name: name, Role: Role(units[0])}, nil
}

// GetConnectionIdentity returns the identity of the client on a server's
// connection. state is nil for plaintext.
func GetConnectionIdentity(state *tls.ConnectionState) Identity {
	if state == nil || len(state.VerifiedChains) == 0 {
		return Identity{}
	}
	identity, _ := parseIdentity(state.VerifiedChains[0][0]) // An invalid role leaves the zero Identity.
	return identity
}

type identityKey struct{}

// WithIdentity returns a context for a call that does not arrive over gRPC.
func WithIdentity(ctx context.Context, identity Identity) context.Context {
	return context.WithValue(ctx, identityKey{}, identity)
}

// GetIdentity returns the identity that WithIdentity set, or else that of the gRPC caller.
func GetIdentity(ctx context.Context) Identity {
	if identity, ok := ctx.Value(identityKey{}).(Identity); ok {
		return identity
	}
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			return GetConnectionIdentity(&info.State)
		}
	}
	return Identity{}
}
