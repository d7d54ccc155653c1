package auth

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/identity"
)

// GetCertificate returns the same pointer until Reload has read other files.
func (c *Credentials) GetCertificate() *tls.Certificate { return &c.current.Load().certificate }

// NewSignerCheck implements signing.ChainChecker. It applies the rules of a connection to a voter.
func (p *Permissions) NewSignerCheck(chain []*x509.Certificate) func() error {
	signer := ParseClient(chain[0])
	var mutex sync.Mutex
	var verifiedRoots *trustRoots
	var expiry time.Time
	return func() error {
		if signer.Role != identity.RoleVoter {
			return fmt.Errorf("the certificate is that of %v, expected a voter", signer)
		}
		mutex.Lock()
		defer mutex.Unlock()
		if roots := p.options.Credentials.current.Load().roots; roots != verifiedRoots || time.Now().After(expiry) {
			chains, err := roots.verifyChain(chain, x509.ExtKeyUsageServerAuth)
			if err != nil {
				return err
			}
			verifiedRoots, expiry = roots, roots.getValidity(chains).expiry
		}
		return p.GetPolicy().CheckRevocation(signer)
	}
}
