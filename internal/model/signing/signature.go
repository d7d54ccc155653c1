package signing

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
)

var (
	// ErrUnsigned reports a signature that is absent, or whose certificate is not valid now. The batch may still be a saved one.
	ErrUnsigned = errors.New("no valid certificate of a voter has signed it")
	// ErrForged reports a batch that differs from the one that a voter has signed.
	ErrForged = errors.New("it differs from the batch that a voter has signed")
)

// Signature states that the batch with some hash is saved. That hash covers the batch's cluster ID and index.
type Signature struct {
	Key  *Key
	Data [ed25519.SignatureSize]byte
}

// Verify returns nil if s, which may be nil, is a signature of hash by a key from ParseKey whose certificate is valid now.
func (s *Signature) Verify(hash [sha256.Size]byte) error {
	if s == nil {
		return ErrUnsigned
	}
	if err := s.Key.checkChain(); err != nil {
		return fmt.Errorf("%w: %w", ErrUnsigned, err)
	}
	if !ed25519.Verify(s.Key.PublicKey, encodeSigned(hash), s.Data[:]) {
		return ErrForged
	}
	return nil
}

func encodeSigned(hash [sha256.Size]byte) []byte { return append([]byte(batchPrefix), hash[:]...) }

// Proof is what a node keeps of a saved batch to vouch for it: on a voter the hash, and on a replica the signature that it has verified.
type Proof struct {
	Hash      [sha256.Size]byte
	Signature atomic.Pointer[Signature]
}

// Signer signs for a voter. It is safe for concurrent use.
type Signer struct {
	// GetCertificate returns the voter's current certificate. Each new one gets a new key, so that revoking the old one affects no later signature.
	GetCertificate func() *tls.Certificate

	mutex       sync.Mutex
	certificate *tls.Certificate
	key         *Key
	privateKey  ed25519.PrivateKey
}

// SignProof returns the signature of proof.Hash under the current certificate, and caches it in proof.
func (s *Signer) SignProof(proof *Proof) (*Signature, error) {
	// The streams of all relays ask for a new batch at once, and the mutex lets one of them sign it.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if certificate := s.GetCertificate(); certificate != s.certificate {
		key, privateKey, err := generateKey(certificate)
		if err != nil {
			return nil, fmt.Errorf("generate a signing key: %w", err)
		}
		s.certificate, s.key, s.privateKey = certificate, key, privateKey
	}
	signature := proof.Signature.Load()
	if signature == nil || signature.Key != s.key {
		signature = &Signature{Key: s.key, Data: [ed25519.SignatureSize]byte(ed25519.Sign(s.privateKey, encodeSigned(proof.Hash)))}
		proof.Signature.Store(signature)
	}
	return signature, nil
}
