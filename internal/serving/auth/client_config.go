package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/config"
)

type certificateGetter func(*tls.CertificateRequestInfo) (*tls.Certificate, error)

// newClientConfig returns the configuration for connections to servers that have one of serverRoles. It checks the role instead of the
// host name, because autoscaled replicas have no stable address and the CA serves one cluster. Each handshake calls getRoots first.
func newClientConfig(getRoots func() (*trustRoots, error), getCertificate certificateGetter, serverRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetClientCertificate: getCertificate,
		InsecureSkipVerify:   true, // VerifyConnection replaces the default verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			roots, err := getRoots()
			if err != nil {
				return err
			}
			_, err = roots.verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if server := ParseClient(state.PeerCertificates[0]); err == nil && !slices.Contains(serverRoles, Role(server.Role)) {
				return fmt.Errorf("server is %v, expected a role in %q", server, serverRoles)
			}
			return err
		},
	}
}

// LoadClientConfig returns the configuration of a client that reads files again for each handshake. While they are
// invalid, as in the middle of a renewal, it uses the previous ones until those expire. It returns nil if TLS is off.
func LoadClientConfig(files config.TLS) (*tls.Config, error) {
	credentials, err := LoadCredentials(files)
	if err != nil || credentials == nil {
		return nil, err
	}
	getRoots := func() (*trustRoots, error) {
		_ = credentials.Reload(acceptIdentity) // getCertificate reports an error that matters.
		return credentials.current.Load().roots, nil
	}
	getCertificate := func(*tls.CertificateRequestInfo) (_ *tls.Certificate, err error) {
		if time.Now().After(credentials.GetExpiry()) {
			err = credentials.Reload(acceptIdentity)
		}
		return &credentials.current.Load().certificate, err
	}
	return newClientConfig(getRoots, getCertificate, RoleVoter, RoleReplica), nil
}

// OpenWorkloadConfig returns the configuration of a client whose certificate comes from the SPIFFE Workload API at address,
// until source is closed. ctx bounds the wait for the first certificate. Servers are verified against caFile, which
// each handshake reads again, and never against the workload's trust bundle, which must not sign for a node.
func OpenWorkloadConfig(ctx context.Context, address, caFile string) (_ *tls.Config, source io.Closer, _ error) {
	getRoots := func() (*trustRoots, error) { return loadClusterRoots(caFile) }
	if _, err := getRoots(); err != nil {
		return nil, nil, fmt.Errorf("the cluster's CA file: %w", err)
	}
	certificates, err := openWorkloadSource(ctx, address)
	if err != nil {
		return nil, nil, fmt.Errorf("get a certificate from the Workload API at %q: %w", address, err)
	}
	return newClientConfig(getRoots, certificates.selectCertificate, RoleVoter, RoleReplica), certificates, nil
}

func loadClusterRoots(caFile string) (*trustRoots, error) {
	clusterCAs, err := LoadChain(caFile)
	if err != nil {
		return nil, err
	}
	return newTrustRoots(clusterCAs, nil)
}
