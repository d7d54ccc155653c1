// Package signing lets a voter vouch for a saved batch to replicas that receive the batch from other replicas.
//
// A voter signs the hash of a batch with an Ed25519 key that exists only in its memory. The key of its
// TLS certificate, which may be a slow RSA key, signs only that Ed25519 key. See journal/batch-signatures.md.
package signing

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
)

// These prefixes keep a signature from being valid for another purpose, such as a TLS handshake.
const (
	endorsementPrefix = "Tidemark batch signing key\x00"
	batchPrefix       = "Tidemark saved batch\x00"
)

// maxChainSize is the limit of crypto/tls for the certificates of a handshake.
const maxChainSize = 256 << 10

// Key is the public part of a voter's signing key.
type Key struct {
	PublicKey ed25519.PublicKey
	// Chain is the voter's certificate and its intermediate CAs, in DER.
	Chain [][]byte
	// Endorsement is the signature of PublicKey by the key of Chain[0].
	Endorsement []byte
	// checkChain is nil on the voter itself.
	checkChain func() error
}

// ChainChecker returns a function that succeeds while chain is a valid certificate of a voter, and is not revoked.
// That function is called for each batch, and must be safe for concurrent use.
type ChainChecker func(chain []*x509.Certificate) func() error

// ParseKey verifies the endorsement of a received key. Signature.Verify checks its chain, whose validity changes over time.
func ParseKey(publicKey []byte, chain [][]byte, endorsement []byte, newCheck ChainChecker) (*Key, error) {
	encoded := slices.Concat(chain...)
	if len(publicKey) != ed25519.PublicKeySize || len(encoded) == 0 || len(encoded) > maxChainSize {
		return nil, fmt.Errorf("the signing key has %d bytes and its certificates have %d, expected %d and 1 to %d",
			len(publicKey), len(encoded), ed25519.PublicKeySize, maxChainSize)
	}
	certificates, err := x509.ParseCertificates(encoded)
	if err != nil {
		return nil, fmt.Errorf("certificates of the signing key: %w", err)
	}
	algorithm, _ := selectAlgorithm(certificates[0])
	if err := certificates[0].CheckSignature(algorithm, encodeEndorsed(publicKey), endorsement); err != nil {
		return nil, fmt.Errorf("endorsement of the signing key: %w", err)
	}
	return &Key{PublicKey: publicKey, Chain: chain, Endorsement: endorsement, checkChain: newCheck(certificates)}, nil
}

func generateKey(certificate *tls.Certificate) (*Key, ed25519.PrivateKey, error) {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, nil, err
	}
	endorser, canSign := certificate.PrivateKey.(crypto.Signer)
	if !canSign {
		return nil, nil, errors.New("the key of the certificate cannot sign")
	}
	_, options := selectAlgorithm(certificate.Leaf)
	endorsement, err := crypto.SignMessage(endorser, rand.Reader, encodeEndorsed(publicKey), options)
	return &Key{PublicKey: publicKey, Chain: certificate.Certificate, Endorsement: endorsement}, privateKey, err
}

func encodeEndorsed(publicKey []byte) []byte { return append([]byte(endorsementPrefix), publicKey...) }

// selectAlgorithm covers the types of key that TLS 1.3 supports.
func selectAlgorithm(certificate *x509.Certificate) (x509.SignatureAlgorithm, crypto.SignerOpts) {
	switch certificate.PublicKeyAlgorithm {
	case x509.RSA:
		return x509.SHA256WithRSAPSS, &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthEqualsHash, Hash: crypto.SHA256}
	case x509.Ed25519:
		return x509.PureEd25519, crypto.Hash(0)
	default:
		return x509.ECDSAWithSHA256, crypto.SHA256
	}
}
