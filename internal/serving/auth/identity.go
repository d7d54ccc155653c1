// Package auth turns certificates into identities, and decides what each identity may do.
package auth

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/spiffe/go-spiffe/v2/svid/x509svid"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/model/identity"
)

// Role is the organizational unit (OU) of a certificate.
type Role string

// The roles that a certificate can have.
const (
	RoleVoter         Role = identity.RoleVoter
	RoleReplica       Role = identity.RoleReplica
	RoleClient        Role = identity.RoleClient
	RoleAdministrator Role = identity.RoleAdministrator
	RoleRemover       Role = identity.RoleRemover
)

// Roles lists every role.
var Roles = []Role{RoleVoter, RoleReplica, RoleClient, RoleAdministrator, RoleRemover}

// Identity is the subject of a verified certificate. The zero value is a caller without one.
type Identity struct {
	// Name is the certificate's common name (CN), or its SPIFFE ID if it has no role.
	Name string
	Role Role
	// keyFingerprint is what a revocation names. It is the key that leaks, and a hash of the whole
	// certificate would not do: anyone can turn an ECDSA signature into another valid one.
	keyFingerprint string
	issueTime      uint64
}

const (
	keyFingerprintSize = 16
	// maxSPIFFEIDSize is the size that the SPIFFE standard requires every implementation to support.
	maxSPIFFEIDSize = 2048
)

func (i Identity) String() string { return i.GetClient().String() }

// GetClient returns the identity in the form that travels with a request.
func (i Identity) GetClient() identity.Client {
	return identity.Client{Name: i.Name, Role: string(i.Role), Certificate: i.keyFingerprint, IssueTime: i.issueTime}
}

// ParseClient returns the subject of certificate, or zero if it has no role. It verifies nothing.
func ParseClient(certificate *x509.Certificate) identity.Client {
	subject, _ := parseIdentity(certificate)
	return subject.GetClient()
}

func parseIdentity(certificate *x509.Certificate) (Identity, error) {
	name, role, err := parseSubject(certificate)
	if err != nil {
		return Identity{}, err
	}
	hash := sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
	issueTime := uint64(max(certificate.NotBefore.Unix(), 0))
	return Identity{Name: name, Role: role, keyFingerprint: string(hash[:keyFingerprintSize]), issueTime: issueTime}, nil
}

// parseSubject names a certificate with a role by its common name. One with a SPIFFE ID and no role is a client with that ID
// as its name. So is a client's certificate without a common name, since all of those would otherwise share the name "".
func parseSubject(certificate *x509.Certificate) (name string, _ Role, _ error) {
	name, units := certificate.Subject.CommonName, certificate.Subject.OrganizationalUnit
	hasRole := slices.ContainsFunc(units, func(unit string) bool { return slices.Contains(Roles, Role(unit)) })
	if hasRole && len(units) == 1 {
		role := Role(units[0])
		if role == RoleClient && name == "" {
			name, _ = parseWorkloadID(certificate) // Without a valid one, the name stays empty.
		}
		return name, role, nil
	}
	if hasRole || len(certificate.URIs) == 0 {
		return "", "", fmt.Errorf("certificate %q has organizational units %q, expected exactly one of %q, or a SPIFFE ID and no role", name, units, Roles)
	}
	id, err := parseWorkloadID(certificate)
	return id, RoleClient, err
}

func parseWorkloadID(certificate *x509.Certificate) (string, error) {
	id, err := x509svid.IDFromCert(certificate)
	switch {
	case err != nil:
		return "", fmt.Errorf("certificate %q has no role and no valid SPIFFE ID: %w", certificate.Subject.CommonName, err)
	case certificate.IsCA || certificate.KeyUsage&(x509.KeyUsageCertSign|x509.KeyUsageCRLSign) != 0:
		return "", fmt.Errorf("the certificate of %q is that of a CA, expected that of a workload", id)
	case len(id.String()) > maxSPIFFEIDSize:
		return "", fmt.Errorf("SPIFFE ID %.64q has %d bytes; the limit is %d", id, len(id.String()), maxSPIFFEIDSize)
	}
	return id.String(), nil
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

// GetServer returns the identity of the server of a client stream with ctx, or zero without TLS.
func GetServer(ctx context.Context) identity.Client {
	if server, ok := peer.FromContext(ctx); ok {
		if info, ok := server.AuthInfo.(credentials.TLSInfo); ok {
			return ParseClient(info.State.PeerCertificates[0])
		}
	}
	return identity.Client{}
}
