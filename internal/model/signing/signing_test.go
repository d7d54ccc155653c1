package signing

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"testing"

	"github.com/stretchr/testify/require"
)

func newCertificate(t testing.TB, key crypto.Signer, err error) *tls.Certificate {
	require.NoError(t, err)
	encoded, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(encoded)
	require.NoError(t, err)
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}
}

func newECDSACertificate(t testing.TB, curve elliptic.Curve) *tls.Certificate {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	return newCertificate(t, key, err)
}

func acceptChain([]*x509.Certificate) func() error { return func() error { return nil } }

// transmitSignature returns signature as another node receives it.
func transmitSignature(t testing.TB, signature *Signature) *Signature {
	key, err := ParseKey(signature.Key.PublicKey, signature.Key.Chain, signature.Key.Endorsement, acceptChain)
	require.NoError(t, err)
	return &Signature{Key: key, Data: signature.Data}
}

func TestEveryKeyTypeOfTLSEndorsesOnlyItsOwnSigningKey(t *testing.T) {
	rsaKey, rsaErr := rsa.GenerateKey(rand.Reader, 2048)
	_, ed25519Key, ed25519Err := ed25519.GenerateKey(nil)
	for _, certificate := range []*tls.Certificate{
		newCertificate(t, rsaKey, rsaErr), newCertificate(t, ed25519Key, ed25519Err),
		newECDSACertificate(t, elliptic.P256()), newECDSACertificate(t, elliptic.P384()), newECDSACertificate(t, elliptic.P521()),
	} {
		signer, proof := Signer{GetCertificate: func() *tls.Certificate { return certificate }}, Proof{Hash: [sha256.Size]byte{1}}
		signature, err := signer.SignProof(&proof)
		require.NoError(t, err)
		require.NoError(t, transmitSignature(t, signature).Verify(proof.Hash))
		require.ErrorIs(t, transmitSignature(t, signature).Verify([sha256.Size]byte{2}), ErrForged)

		otherKey := ed25519Key.Public().(ed25519.PublicKey)
		_, err = ParseKey(otherKey, signature.Key.Chain, signature.Key.Endorsement, acceptChain)
		require.ErrorContains(t, err, "endorsement")
		_, err = ParseKey(otherKey[1:], signature.Key.Chain, signature.Key.Endorsement, acceptChain)
		require.ErrorContains(t, err, "has 31 bytes")
		_, err = ParseKey(otherKey, nil, nil, acceptChain)
		require.ErrorContains(t, err, "certificates have 0")
	}
}

func TestRenewedCertificateSignsEarlierBatchesAgain(t *testing.T) {
	certificate := newECDSACertificate(t, elliptic.P256())
	signer, proof := Signer{GetCertificate: func() *tls.Certificate { return certificate }}, Proof{}
	first, err := signer.SignProof(&proof)
	require.NoError(t, err)
	cached, err := signer.SignProof(&proof)
	require.NoError(t, err)
	require.Same(t, first, cached)

	certificate = newECDSACertificate(t, elliptic.P256())
	renewed, err := signer.SignProof(&proof)
	require.NoError(t, err)
	require.Equal(t, certificate.Certificate, renewed.Key.Chain)
	require.NotEqual(t, first.Key.PublicKey, renewed.Key.PublicKey)
	require.NoError(t, transmitSignature(t, renewed).Verify(proof.Hash))
}
