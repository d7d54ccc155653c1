package auth

import (
	"crypto/x509"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestClientCAWithAMalformedTrustDomainIsRefused(t *testing.T) {
	for _, uris := range [][]string{{"spiffe://partner.org/"}, {"spiffe://Partner.org"}, {"spiffe:partner.org"}, {"spiffe://partner.org", "spiffe://example.org"}} {
		_, err := newTrustRoots(nil, []*x509.Certificate{newAuthority(t, uris...).pair.Leaf})
		require.ErrorContains(t, err, "trust domain", uris)
	}
}

func TestClientCAWithASecondURIKeepsItsTrustDomain(t *testing.T) {
	clientCA := newAuthority(t, "https://pki.partner.org/ca", "spiffe://partner.org")
	roots, err := newTrustRoots(nil, []*x509.Certificate{clientCA.pair.Leaf})
	require.NoError(t, err)
	for name, isAccepted := range map[string]bool{"spiffe://partner.org/feed": true, workloadID: false, "billing": false} {
		chain, err := LoadChain(issueFiles(t, clientCA, RoleClient, name).CertificateFile)
		require.NoError(t, err)
		require.Equal(t, isAccepted, roots.checkIssuer(chain) == nil, name)
	}
}

func TestEmptyingTheClientCAFileRemovesItsCA(t *testing.T) {
	nodeFiles, files := issueFiles(t, newAuthority(t), RoleReplica, "node"), issueFiles(t, newAuthority(t), RoleClient, "billing")
	nodeFiles.ClientCAFile = files.CAFile
	node, err := LoadCredentials(nodeFiles)
	require.NoError(t, err)
	chain, err := LoadChain(files.CertificateFile)
	require.NoError(t, err)
	require.NoError(t, node.CheckIssuer(chain))
	require.NoError(t, os.WriteFile(files.CAFile, []byte("\n"), 0o600))
	require.NoError(t, node.Reload(acceptIdentity))
	require.Error(t, node.CheckIssuer(chain))
}
