package auth

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/config"
)

const workloadID = "spiffe://example.org/ns/shop/sa/cart"

func parseURLs(t *testing.T, texts ...string) (urls []*url.URL) {
	for _, text := range texts {
		parsed, err := url.Parse(text)
		require.NoError(t, err)
		urls = append(urls, parsed)
	}
	return urls
}

// newAuthority returns a CA whose certificate has spiffeIDs.
func newAuthority(t *testing.T, spiffeIDs ...string) *Authority {
	creator := &Authority{directory: t.TempDir()}
	require.NoError(t, creator.writePair(creator.getFiles(authorityName), &x509.Certificate{
		Subject: pkix.Name{CommonName: "test CA"}, URIs: parseURLs(t, spiffeIDs...),
		NotAfter: time.Now().Add(24 * time.Hour), KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}))
	authority, err := OpenAuthority(creator.directory)
	require.NoError(t, err)
	return authority
}

func issueFiles(t *testing.T, authority *Authority, role Role, name string) config.TLS {
	files, err := authority.IssueCertificate(Identity{Name: name, Role: role}, nil, time.Hour)
	require.NoError(t, err)
	return files
}

func TestSPIFFEIDNamesOnlyAWorkloadWithoutARole(t *testing.T) {
	for _, test := range []struct {
		units, ids []string
		isCA       bool
		expected   string
	}{
		{nil, []string{workloadID}, false, `client "` + workloadID + `"`},
		{[]string{"payments"}, []string{workloadID}, false, `client "` + workloadID + `"`},
		{[]string{"client"}, []string{workloadID}, false, `client "billing"`},
		{[]string{"administrator"}, []string{workloadID}, false, `administrator "billing"`},
		{[]string{"payments", "voter"}, []string{workloadID}, false, "expected exactly one"},
		{nil, nil, false, "expected exactly one"},
		{nil, []string{workloadID, workloadID + "2"}, false, "more than one URI"},
		{nil, []string{"https://example.org/a"}, false, "no valid SPIFFE ID"},
		{nil, []string{"spiffe://example.org/a/../b"}, false, "no valid SPIFFE ID"},
		{nil, []string{"spiffe://example.org/a%2Fb"}, false, "no valid SPIFFE ID"},
		{nil, []string{workloadID + strings.Repeat("a", maxSPIFFEIDSize)}, false, "the limit is 2048"},
		{nil, []string{workloadID}, true, "that of a CA"},
	} {
		subject, err := parseIdentity(&x509.Certificate{
			Subject: pkix.Name{CommonName: "billing", OrganizationalUnit: test.units}, URIs: parseURLs(t, test.ids...), IsCA: test.isCA,
		})
		if err == nil {
			require.Equal(t, test.expected, subject.String())
		} else {
			require.ErrorContains(t, err, test.expected)
		}
	}
}

func TestClientCASignsOnlyForClientsOfItsTrustDomain(t *testing.T) {
	cluster, domainCA, plainCA := newAuthority(t), newAuthority(t, "spiffe://example.org"), newAuthority(t)
	for _, test := range []struct {
		clientCA   *Authority
		role       Role
		name       string
		isAccepted bool
	}{
		{domainCA, RoleClient, workloadID, true},
		{domainCA, RoleClient, "spiffe://other.org/ns/shop/sa/cart", false},
		{domainCA, RoleClient, "billing", false},
		{plainCA, RoleClient, "billing", true},
		{plainCA, RoleClient, workloadID, true},
		{plainCA, RoleAdministrator, "ops", false},
		{plainCA, RoleVoter, "east", false},
		{plainCA, RoleReplica, "edge", false},
		{plainCA, RoleRemover, "hook", false},
	} {
		nodeFiles, files := issueFiles(t, cluster, RoleReplica, "node"), issueFiles(t, test.clientCA, test.role, test.name)
		nodeFiles.ClientCAFile = files.CAFile
		node, err := LoadCredentials(nodeFiles)
		require.NoError(t, err)
		peer, err := LoadCredentials(files)
		require.NoError(t, err)
		clientConfig := peer.NewClientConfig(RoleReplica)
		clientConfig.VerifyConnection = nil

		_, err = runHandshake(t, node, clientConfig)
		require.Equal(t, test.isAccepted, err == nil, "%v %s: %v", test.role, test.name, err)
		err = node.CheckIssuer([]*x509.Certificate{peer.current.Load().certificate.Leaf})
		require.Equal(t, test.isAccepted, err == nil, "%v %s: %v", test.role, test.name, err)
		_, err = runHandshake(t, peer, node.NewClientConfig(RoleVoter, RoleReplica))
		require.Error(t, err, "%v %s is accepted as a server", test.role, test.name)
	}
}

func TestClientCAThatTheClusterTrustsIsRefused(t *testing.T) {
	files := issueFiles(t, newAuthority(t), RoleReplica, "node")
	files.ClientCAFile = files.CAFile
	_, err := LoadCredentials(files)
	require.ErrorContains(t, err, "could sign for a node or an administrator")
}

func TestClientConfigReadsItsFilesForEachHandshake(t *testing.T) {
	cluster, clientCA := newAuthority(t), newAuthority(t)
	nodeFiles, files := issueFiles(t, cluster, RoleReplica, "node"), issueFiles(t, clientCA, RoleClient, workloadID)
	nodeFiles.ClientCAFile, files.CAFile = files.CAFile, nodeFiles.CAFile
	node, err := LoadCredentials(nodeFiles)
	require.NoError(t, err)
	clientConfig, err := LoadClientConfig(files)
	require.NoError(t, err)
	getPresentedKey := func() string {
		subject, err := runHandshake(t, node, clientConfig)
		require.NoError(t, err)
		return subject.keyFingerprint
	}
	firstKey := getPresentedKey()
	issueFiles(t, clientCA, RoleClient, workloadID)
	renewedKey := getPresentedKey()
	require.NotEqual(t, firstKey, renewedKey)
	require.NoError(t, os.Truncate(files.KeyFile, 0))
	require.Equal(t, renewedKey, getPresentedKey())
}

func TestClientsWithoutACommonNameKeepTheirSPIFFEIDs(t *testing.T) {
	subject := pkix.Name{OrganizationalUnit: []string{"client"}}
	require.Equal(t, workloadID, ParseClient(&x509.Certificate{Subject: subject, URIs: parseURLs(t, workloadID)}).Name)
	require.Equal(t, "client", ParseClient(&x509.Certificate{Subject: subject, URIs: parseURLs(t, "https://example.org")}).Role)
}

// newSubordinate returns a CA that parent has signed. Its pair has the chain without the root.
func newSubordinate(t *testing.T, parent *Authority, name string) *Authority {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: name}, NotAfter: time.Now().Add(time.Hour), KeyUsage: x509.KeyUsageCertSign, IsCA: true, BasicConstraintsValid: true,
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, parent.pair.Leaf, key.Public(), parent.pair.PrivateKey)
	require.NoError(t, err)
	certificate, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "ca.pem"), pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	chain := append([][]byte{encoded}, parent.pair.Certificate...)
	return &Authority{directory: directory, pair: tls.Certificate{Certificate: chain, Leaf: certificate, PrivateKey: key}}
}

func TestClientCABelowAnIntermediateOfTheClusterSignsOnlyForClients(t *testing.T) {
	cluster := newAuthority(t)
	clientCA := newSubordinate(t, newSubordinate(t, cluster, "intermediate"), "workloads")
	for _, role := range Roles {
		nodeFiles, files := issueFiles(t, cluster, RoleReplica, "node"), issueFiles(t, clientCA, role, "caller")
		nodeFiles.ClientCAFile = files.CAFile
		node, err := LoadCredentials(nodeFiles)
		require.NoError(t, err)
		pair, err := tls.LoadX509KeyPair(files.CertificateFile, files.KeyFile)
		require.NoError(t, err)
		pair.Certificate = append(pair.Certificate, clientCA.pair.Certificate...)
		_, err = runHandshake(t, node, &tls.Config{Certificates: []tls.Certificate{pair}, InsecureSkipVerify: true})
		require.Equal(t, role == RoleClient, err == nil, "%v: %v", role, err)
	}
}
