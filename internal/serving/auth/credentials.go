package auth

import (
	"context"
	"crypto"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// Credentials are a certificate and the CA that signs the cluster's certificates.
// A nil *Credentials means plaintext, and its TLS configurations are nil.
type Credentials struct {
	// AdmitHandshake, if set before a listener starts, precedes the cryptography of each of its handshakes. An error ends the handshake.
	AdmitHandshake func(ctx context.Context, socket net.Conn) error

	files   config.TLS
	current atomic.Pointer[keyMaterial]
	// former maps each name that Reload has replaced by another to its last *keyMaterial.
	former sync.Map
}

type keyMaterial struct {
	// filesPEM is the content of the certificate, key, CA and clients' CA files.
	filesPEM    [4]string
	certificate tls.Certificate
	client      identity.Client
	// renewalTime is when the files were read.
	renewalTime time.Time
	validityPeriod
	roots *trustRoots
}

// LoadCredentials reads and verifies files. It returns nil if TLS is off.
func LoadCredentials(files config.TLS) (*Credentials, error) {
	if err := files.Validate(); err != nil || !files.IsEnabled() {
		return nil, err
	}
	credentials := &Credentials{files: files}
	return credentials, credentials.Reload(acceptIdentity)
}

func acceptIdentity(identity.Client) error { return nil }

// Reload reads the files again, and takes them if they are valid and checkIdentity accepts
// the certificate. After an error the previous ones stay in use.
func (c *Credentials) Reload(checkIdentity func(identity.Client) error) (err error) {
	var filesPEM [4]string
	for i, path := range [...]string{c.files.CertificateFile, c.files.KeyFile, c.files.CAFile, c.files.ClientCAFile} {
		if path == "" {
			continue
		}
		text, err := config.ReadText(path)
		if err != nil {
			return err
		}
		filesPEM[i] = string(text)
	}
	material := c.current.Load()
	if material == nil || material.filesPEM != filesPEM || time.Now().After(material.expiry) {
		if material, err = c.parseMaterial(filesPEM); err != nil {
			return err
		}
	}
	if err := checkIdentity(material.client); err != nil {
		return fmt.Errorf("certificate %s: %w", c.files.CertificateFile, err)
	}
	if previous := c.current.Load(); previous != nil && previous.client.Name != material.client.Name {
		c.former.Store(previous.client.Name, previous)
	}
	c.current.Store(material)
	return nil
}

// ListFormer returns the last certificate of each name that Reload has replaced by another, with the current CAs.
func (c *Credentials) ListFormer() (list []*Credentials) {
	current := c.current.Load()
	for _, value := range c.former.Range {
		material, former := *value.(*keyMaterial), &Credentials{files: c.files}
		material.roots = current.roots
		former.current.Store(&material)
		list = append(list, former)
	}
	return list
}

func (c *Credentials) parseMaterial(filesPEM [4]string) (*keyMaterial, error) {
	certificate, err := tls.X509KeyPair([]byte(filesPEM[0]), []byte(filesPEM[1]))
	if err == nil {
		err = checkSigningKey(&certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("load certificate %s with key %s: %w", c.files.CertificateFile, c.files.KeyFile, err)
	}
	roots, err := c.parseRoots(filesPEM[2], filesPEM[3])
	if err != nil {
		return nil, err
	}
	material := &keyMaterial{filesPEM: filesPEM, certificate: certificate, client: ParseClient(certificate.Leaf), renewalTime: time.Now(), roots: roots}
	if material.validityPeriod, err = verifyOwnCertificate(material); err != nil {
		return nil, fmt.Errorf("verify %s against %s: %w", c.files.CertificateFile, c.files.CAFile, err)
	}
	return material, nil
}

func (c *Credentials) parseRoots(clusterPEM, clientPEM string) (*trustRoots, error) {
	clusterCAs, err := ParseCertificates([]byte(clusterPEM))
	if err != nil {
		return nil, fmt.Errorf("CA file %s: %w", c.files.CAFile, err)
	}
	if strings.TrimSpace(clientPEM) == "" { // Emptying the file removes the last CA.
		return newTrustRoots(clusterCAs, nil)
	}
	var roots *trustRoots
	clientCAs, err := ParseCertificates([]byte(clientPEM))
	if err == nil {
		roots, err = newTrustRoots(clusterCAs, clientCAs)
	}
	if err != nil {
		return nil, fmt.Errorf("client CA file %s: %w", c.files.ClientCAFile, err)
	}
	return roots, nil
}

// verifyOwnCertificate returns an error if peers would refuse the certificate.
func verifyOwnCertificate(material *keyMaterial) (validityPeriod, error) {
	presented, err := x509.ParseCertificates(slices.Concat(material.certificate.Certificate...))
	if err == nil {
		err = checkKeySizes(presented)
	}
	if err != nil {
		return validityPeriod{}, err
	}
	chains, err := material.roots.verifyChain(presented, x509.ExtKeyUsageClientAuth)
	_, hasOtherCA := errors.AsType[x509.UnknownAuthorityError](err)
	if hasOtherCA && material.client.Role == identity.RoleClient { // Only the nodes know the clients' CAs.
		return getChainValidity(presented), nil
	}
	if err == nil && isNode(material.client) {
		if _, err = material.roots.verifyChain(presented, x509.ExtKeyUsageServerAuth); err != nil {
			err = fmt.Errorf("a node's certificate needs the server extended key usage too: %w", err)
		}
	}
	return material.roots.getValidity(chains), err
}

// checkSigningKey returns an error unless the key of certificate can sign a TLS 1.3 handshake.
func checkSigningKey(certificate *tls.Certificate) error {
	request := tls.CertificateRequestInfo{Version: tls.VersionTLS13, SignatureSchemes: []tls.SignatureScheme{
		tls.ECDSAWithP256AndSHA256, tls.ECDSAWithP384AndSHA384, tls.ECDSAWithP521AndSHA512, tls.Ed25519, tls.PSSWithSHA256,
	}}
	err := request.SupportsCertificate(certificate)
	if key, isRSA := certificate.PrivateKey.(*rsa.PrivateKey); isRSA && err == nil { // Only signing checks the minimum key size.
		_, err = rsa.SignPKCS1v15(nil, key, crypto.SHA256, make([]byte, crypto.SHA256.Size()))
	}
	if err != nil {
		return fmt.Errorf("TLS 1.3 cannot use the key: %w", err)
	}
	return nil
}

// checkKeySizes returns an error if crypto/tls refuses a peer that presents chain.
func checkKeySizes(chain []*x509.Certificate) error {
	const maxRSAKeyBits = 8192
	for _, certificate := range chain {
		if key, isRSA := certificate.PublicKey.(*rsa.PublicKey); isRSA && key.N.BitLen() > maxRSAKeyBits {
			return fmt.Errorf("the RSA key of %q has %d bits, and peers accept at most %d", certificate.Subject.CommonName, key.N.BitLen(), maxRSAKeyBits)
		}
	}
	return nil
}

func isNode(subject identity.Client) bool {
	return subject.Role == identity.RoleVoter || subject.Role == identity.RoleReplica
}

// ParseCertificates returns the certificates of a PEM file, which must have at least one.
func ParseCertificates(text []byte) ([]*x509.Certificate, error) {
	var encoded []byte
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == "CERTIFICATE" {
			encoded = append(encoded, block.Bytes...)
		}
	}
	if len(encoded) == 0 {
		return nil, errors.New("it has no PEM certificate")
	}
	return x509.ParseCertificates(encoded)
}

// CheckIssuer returns an error unless a CA that may sign for chain[0] has done so, through the rest of chain. Any of them may have expired.
func (c *Credentials) CheckIssuer(chain []*x509.Certificate) error {
	return c.current.Load().roots.checkIssuer(chain)
}

// GetClient returns the identity that the certificate proves.
func (c *Credentials) GetClient() identity.Client { return c.current.Load().client }

// GetExpiry returns the time at which the certificate, or one that it depends on, expires.
func (c *Credentials) GetExpiry() time.Time { return c.current.Load().expiry }

// GetLifetime returns the length of the validity period of the certificate that expires at GetExpiry.
func (c *Credentials) GetLifetime() time.Duration {
	material := c.current.Load()
	return material.expiry.Sub(material.start)
}

// NewServerConfig returns the configuration of a listener.
func (c *Credentials) NewServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	if c == nil {
		return nil
	}
	protocols := []string{"h2", "http/1.1"}
	if clientAuth == tls.RequireAndVerifyClientCert {
		protocols = []string{rpc.DirectProtocol, "h2", "http/1.1"} // This is the gRPC address.
	}
	return &tls.Config{GetConfigForClient: func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c.AdmitHandshake != nil {
			if err := c.AdmitHandshake(hello.Context(), hello.Conn); err != nil {
				return nil, err
			}
		}
		material := c.current.Load()
		return &tls.Config{
			MinVersion:   tls.VersionTLS13,
			NextProtos:   protocols,
			Certificates: []tls.Certificate{material.certificate},
			ClientCAs:    material.roots.pool,
			ClientAuth:   clientAuth,
			VerifyPeerCertificate: func(_ [][]byte, chains [][]*x509.Certificate) error {
				return material.roots.checkChains(chains)
			},
			// A resumed session would skip the check against a reloaded CA.
			SessionTicketsDisabled: true,
		}, nil
	}}
}

// NewClientConfig returns the configuration for connections to servers that have one of serverRoles.
func (c *Credentials) NewClientConfig(serverRoles ...Role) *tls.Config {
	if c == nil {
		return nil
	}
	getRoots := func() (*trustRoots, error) { return c.current.Load().roots, nil }
	getCertificate := func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return &c.current.Load().certificate, nil }
	return newClientConfig(getRoots, getCertificate, serverRoles...)
}

// NewVoterClientConfig is NewClientConfig for the voters whose names isMember accepts.
func (c *Credentials) NewVoterClientConfig(isMember func(name string) bool) *tls.Config {
	if c == nil {
		return nil
	}
	tlsConfig := c.NewClientConfig(RoleVoter)
	verifyRole := tlsConfig.VerifyConnection
	tlsConfig.VerifyConnection = func(state tls.ConnectionState) error {
		err := verifyRole(state)
		if server := ParseClient(state.PeerCertificates[0]); err == nil && !isMember(server.Name) {
			return access.NewMembershipError(server)
		}
		return err
	}
	return tlsConfig
}
