package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"math/big"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestKeyThatCannotSignAHandshakeIsRefused(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	credentials := issueCredentials(t, authority, RoleVoter)
	requireKey := func(key crypto.Signer, err error) crypto.Signer {
		require.NoError(t, err)
		return key
	}
	t.Setenv("GODEBUG", "rsa1024min=0")
	shortKey := requireKey(rsa.GenerateKey(rand.Reader, 768))
	t.Setenv("GODEBUG", "rsa1024min=1")
	for name, test := range map[string]struct {
		key      crypto.Signer
		isUsable bool
	}{
		"P-224":    {requireKey(ecdsa.GenerateKey(elliptic.P224(), rand.Reader)), false},
		"P-384":    {requireKey(ecdsa.GenerateKey(elliptic.P384(), rand.Reader)), true},
		"P-521":    {requireKey(ecdsa.GenerateKey(elliptic.P521(), rand.Reader)), true},
		"Ed25519":  {ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), true},
		"RSA-768":  {shortKey, false},
		"RSA-2048": {requireKey(rsa.GenerateKey(rand.Reader, 2048)), true},
	} {
		previous := credentials.current.Load()
		certificateDER, err := x509.CreateCertificate(rand.Reader, previous.certificate.Leaf, authority.pair.Leaf, test.key.Public(), authority.pair.PrivateKey)
		require.NoError(t, err, name)
		keyDER, err := x509.MarshalPKCS8PrivateKey(test.key)
		require.NoError(t, err, name)
		require.NoError(t, os.WriteFile(credentials.files.KeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), 0o600))
		require.NoError(t, os.WriteFile(credentials.files.CertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}), 0o600))
		if err := credentials.Reload(acceptIdentity); test.isUsable {
			require.NoError(t, err, name)
		} else {
			require.ErrorContains(t, err, "TLS 1.3 cannot use the key", name)
			require.Same(t, previous, credentials.current.Load(), name)
		}
	}
}

func TestChainWithAnOversizedRSAKeyIsRefused(t *testing.T) {
	authority, err := OpenAuthority(t.TempDir())
	require.NoError(t, err)
	credentials := issueCredentials(t, authority, RoleVoter)
	reloadWithKeySize := func(bitCount int) error {
		material := credentials.current.Load()
		key := &rsa.PublicKey{N: new(big.Int).SetBit(big.NewInt(1), bitCount-1, 1), E: 65537}
		certificateDER, err := x509.CreateCertificate(rand.Reader, material.certificate.Leaf, authority.pair.Leaf, key, authority.pair.PrivateKey)
		require.NoError(t, err)
		chain := material.filesPEM[0] + string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER}))
		require.NoError(t, os.WriteFile(credentials.files.CertificateFile, []byte(chain), 0o600))
		return credentials.Reload(acceptIdentity)
	}
	require.NoError(t, reloadWithKeySize(8192))
	previous := credentials.current.Load()
	require.ErrorContains(t, reloadWithKeySize(8193), "has 8193 bits")
	require.Same(t, previous, credentials.current.Load())
}
