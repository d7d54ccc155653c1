package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spiffe/go-spiffe/v2/spiffeid"

	"github.com/dosmark/tidemark/internal/config"
)

const (
	authorityName     = "ca"
	authorityLifetime = 10 * 365 * 24 * time.Hour
	// backdating lets a machine whose clock is behind accept a new certificate.
	backdating = time.Hour
)

// Authority is a CA for trials and tests. It keeps its files in one directory.
type Authority struct {
	directory string
	pair      tls.Certificate
}

// OpenAuthority loads the CA in directory, and first creates it if there is none.
func OpenAuthority(directory string) (*Authority, error) {
	authority := &Authority{directory: directory}
	files := authority.getFiles(authorityName)
	if _, err := os.Stat(files.CertificateFile); errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Lstat(files.KeyFile); err == nil {
			return nil, fmt.Errorf("%s is missing; put it back, or remove %s to create a new CA", files.CertificateFile, files.KeyFile)
		}
		template := &x509.Certificate{
			Subject:   pkix.Name{CommonName: "Tidemark CA"},
			NotBefore: time.Now().Add(-backdating),
			NotAfter:  time.Now().Add(authorityLifetime),
			KeyUsage:  x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
		}
		if err := authority.writePair(files, template); err != nil {
			return nil, err
		}
	}
	var err error
	if authority.pair, err = tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile); err != nil {
		return nil, fmt.Errorf("load the CA in %s: %w", directory, err)
	}
	return authority, nil
}

// IssueCertificate writes <role>-<name>.pem and its key, replacing earlier ones. hosts are the DNS names and
// IP addresses that third-party clients check on a node. Without any, the node keeps those of its previous
// certificate, and its first certificate names the local machine.
func (a *Authority) IssueCertificate(identity Identity, hosts []string, lifetime time.Duration) (config.TLS, error) {
	template := &x509.Certificate{
		NotBefore:   time.Now().Add(-backdating),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
	}
	baseName, err := setSubject(template, identity)
	if err != nil {
		return config.TLS{}, err
	}
	files := a.getFiles(string(identity.Role) + "-" + baseName)
	previous, err := LoadCertificate(files.CertificateFile)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return config.TLS{}, fmt.Errorf("read the previous certificate: %w", err)
	}
	// The key file of NAME has the path of the certificate of NAME-key.
	if other, err := LoadCertificate(files.KeyFile); err == nil && ParseClient(other).Name != identity.Name {
		return config.TLS{}, fmt.Errorf("the key of %q would replace %s, the certificate of %q; use another name or directory",
			identity.Name, files.KeyFile, ParseClient(other).Name)
	}
	if identity.Role == RoleVoter || identity.Role == RoleReplica {
		template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
		setHosts(template, hosts, previous)
	}
	// A revocation covers the earlier certificates of a name, and X.509 times have a precision of 1 s.
	if previous != nil && template.NotBefore.Unix() <= previous.NotBefore.Unix() {
		template.NotBefore = previous.NotBefore.Add(time.Second)
	}
	return files, a.writePair(files, template)
}

// setSubject gives template the name and role of identity, and returns the name in a form that suits a file name.
func setSubject(template *x509.Certificate, identity Identity) (baseName string, err error) {
	baseName, isSPIFFE := strings.CutPrefix(identity.Name, "spiffe://")
	switch {
	case isSPIFFE && identity.Role == RoleClient:
		id, err := spiffeid.FromString(identity.Name)
		if err != nil {
			return "", fmt.Errorf("SPIFFE ID %q: %w", identity.Name, err)
		}
		template.URIs = []*url.URL{id.URL()}
	case identity.Name == "" || filepath.Base(identity.Name) != identity.Name:
		return "", fmt.Errorf("certificate name %q is empty or has a slash", identity.Name)
	default:
		template.Subject = pkix.Name{CommonName: identity.Name, OrganizationalUnit: []string{string(identity.Role)}}
	}
	_, err = parseIdentity(template)
	return strings.ReplaceAll(baseName, "/", "+"), err
}

func setHosts(template *x509.Certificate, hosts []string, previous *x509.Certificate) {
	if len(hosts) == 0 && previous != nil {
		template.DNSNames, template.IPAddresses = previous.DNSNames, previous.IPAddresses
		return
	}
	if len(hosts) == 0 {
		hosts = []string{"localhost", "127.0.0.1", "::1"}
	}
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// LoadCertificate returns the first certificate of a PEM file. It verifies nothing.
func LoadCertificate(path string) (*x509.Certificate, error) {
	chain, err := LoadChain(path)
	if err != nil {
		return nil, err
	}
	return chain[0], nil
}

// LoadChain returns all certificates of a PEM file. It verifies nothing.
func LoadChain(path string) ([]*x509.Certificate, error) {
	text, err := config.ReadText(path)
	if err != nil {
		return nil, err
	}
	chain, err := ParseCertificates(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return chain, nil
}

func (a *Authority) getFiles(baseName string) config.TLS {
	return config.TLS{
		CAFile:          filepath.Join(a.directory, authorityName+".pem"),
		CertificateFile: filepath.Join(a.directory, baseName+".pem"),
		KeyFile:         filepath.Join(a.directory, baseName+"-key.pem"),
	}
}

// writePair generates a key, and signs template with the CA or, if it is the CA, with that key.
func (a *Authority) writePair(files config.TLS, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	issuer, issuerKey := a.pair.Leaf, a.pair.PrivateKey
	if template.IsCA {
		issuer, issuerKey = template, key
	}
	certificateDER, err := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), issuerKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		os.MkdirAll(a.directory, 0o700),
		os.WriteFile(files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600),
		os.WriteFile(files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o644),
	)
}
