package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/node/config"
)

// Credentials are a certificate and the CA that signs the cluster's certificates.
// A nil *Credentials means plaintext, and its TLS configurations are nil.
type Credentials struct {
	files   config.TLS
	current atomic.Pointer[keyMaterial]
}

type keyMaterial struct {
	certificate tls.Certificate
	identity    Identity
	authorities *x509.CertPool
}

// LoadCredentials reads and verifies files. It returns nil if TLS is off.
func LoadCredentials(files config.TLS) (*Credentials, error) {
	if err := files.Validate(); err != nil || !files.IsEnabled() {
		return nil, err
	}
	credentials := &Credentials{files: files}
	return credentials, credentials.Reload()
}

// Reload reads the files again, for new connections. After an error the previous ones stay in use.
func (c *Credentials) Reload() error {
	certificate, err := tls.LoadX509KeyPair(c.files.CertificateFile, c.files.KeyFile)
	if err != nil {
		return fmt.Errorf("load certificate %s with key %s: %w", c.files.CertificateFile, c.files.KeyFile, err)
	}
	authoritiesPEM, err := os.ReadFile(c.files.CAFile)
	if err != nil {
		return err
	}
	material := &keyMaterial{certificate: certificate, authorities: x509.NewCertPool()}
	if !material.authorities.AppendCertsFromPEM(authoritiesPEM) {
		return fmt.Errorf("CA file %s has no PEM certificate", c.files.CAFile)
	}
	chain, err := x509.ParseCertificates(slices.Concat(certificate.Certificate...))
	if err == nil {
		material.identity, err = material.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	}
	if err != nil {
		return fmt.Errorf("verify %s against %s: %w", c.files.CertificateFile, c.files.CAFile, err)
	}
	c.current.Store(material)
	return nil
}

func (m *keyMaterial) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) (Identity, error) {
	options := x509.VerifyOptions{Roots: m.authorities, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range chain[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	if _, err := chain[0].Verify(options); err != nil {
		return Identity{}, err
	}
	return parseIdentity(chain[0])
}

// GetIdentity returns the identity that the certificate proves.
func (c *Credentials) GetIdentity() Identity {
	if c == nil {
		return Identity{}
	}
	return c.current.Load().identity
}

// GetExpiry returns the time at which the certificate expires.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().certificate.Leaf.NotAfter }

// NewServerConfig returns the configuration of a listener.
func (c *Credentials) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		material := c.current.Load()
		return &tls.Config{
			MinVersion:   tls.VersionTLS13,
			NextProtos:   []string{"h2", "http/1.1"},
			Certificates: []tls.Certificate{material.certificate},
			ClientCAs:    material.authorities,
			ClientAuth:   clientAuth,
			// A resumed session would skip the check against a reloaded CA.
			SessionTicketsDisabled: true,
		}, nil
	}}
}

// NewClientConfig returns the configuration for connections to servers that
// have one of serverRoles. It checks the role instead of the host name, because
// autoscaled replicas have no stable address and the CA serves one cluster.
func (c *Credentials) NewClientConfig(serverRoles ...Role) *tls.Config {
	if c == nil {
		return nil
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &c.current.Load().certificate, nil
		},
		InsecureSkipVerify: true, // VerifyConnection replaces the default verification.
		VerifyConnection: func(state tls.ConnectionState) error {
			server, err := c.current.Load().verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			if err == nil && !slices.Contains(serverRoles, server.Role) {
				return fmt.Errorf("server is %v, expected a role in %q", server, serverRoles)
			}
			return err
		},
	}
}
