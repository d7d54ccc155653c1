package auth

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/spiffe/go-spiffe/v2/spiffeid"

	"github.com/dosmark/tidemark/internal/model/identity"
)

// trustRoots holds the cluster's CAs, which sign for any role, and the clients' CAs, which sign only for clients.
type trustRoots struct {
	clusterCAs, clientCAs []*x509.Certificate
	// pool holds both lists, so each chain that ends in it must also pass checkChain.
	pool *x509.CertPool
}

func newTrustRoots(clusterCAs, clientCAs []*x509.Certificate) (*trustRoots, error) {
	roots := &trustRoots{clusterCAs: clusterCAs, clientCAs: clientCAs, pool: x509.NewCertPool()}
	for _, authority := range slices.Concat(clusterCAs, clientCAs) {
		roots.pool.AddCert(authority)
	}
	for _, clientCA := range clientCAs {
		if _, err := parseTrustDomain(clientCA); err != nil {
			return nil, err
		}
		if findByKey(clusterCAs, clientCA) != nil || findIssuer(clientCA, clusterCAs) != nil {
			return nil, fmt.Errorf("the cluster's CA file already trusts %q, so it could sign for a node or an administrator", clientCA.Subject)
		}
	}
	return roots, nil
}

// findIssuer returns the one of candidates that has signed certificate, or nil.
func findIssuer(certificate *x509.Certificate, candidates []*x509.Certificate) *x509.Certificate {
	for _, candidate := range candidates {
		if certificate.CheckSignatureFrom(candidate) == nil {
			return candidate
		}
	}
	return nil
}

// findByKey returns the one of candidates that has the key of certificate, or nil. A CA can have several certificates.
func findByKey(candidates []*x509.Certificate, certificate *x509.Certificate) *x509.Certificate {
	for _, candidate := range candidates {
		if bytes.Equal(candidate.RawSubjectPublicKeyInfo, certificate.RawSubjectPublicKeyInfo) {
			return candidate
		}
	}
	return nil
}

// checkChain returns an error unless chain, whose signatures are valid, ends at a trusted CA, and each CA in it may sign for chain[0].
// A clients' CA is confined at any depth, since one that descends from the cluster's CA can present the path to it.
func (r *trustRoots) checkChain(chain []*x509.Certificate) error {
	root := chain[len(chain)-1]
	if !slices.ContainsFunc(r.clusterCAs, root.Equal) && !slices.ContainsFunc(r.clientCAs, root.Equal) {
		return fmt.Errorf("CA %q is not trusted", root.Subject)
	}
	for _, certificate := range chain {
		if clientCA := findByKey(r.clientCAs, certificate); clientCA != nil {
			return checkClientCA(clientCA, ParseClient(chain[0]))
		}
	}
	return nil
}

// checkClientCA returns an error unless subject is a client and, if root has a SPIFFE ID, belongs to its trust domain.
func checkClientCA(root *x509.Certificate, subject identity.Client) error {
	if subject.Role != identity.RoleClient {
		return fmt.Errorf("CA %q may not sign for %v", root.Subject, subject)
	}
	domain, _ := parseTrustDomain(root) // newTrustRoots has accepted it.
	subjectID, _ := spiffeid.FromString(subject.Name)
	if !domain.IsZero() && !subjectID.MemberOf(domain) {
		return fmt.Errorf("the CA of trust domain %q may not sign for %v", domain, subject)
	}
	return nil
}

// parseTrustDomain returns the trust domain in the spiffe URIs of a CA, or zero if it has none.
func parseTrustDomain(authority *x509.Certificate) (domain spiffeid.TrustDomain, _ error) {
	for _, uri := range authority.URIs {
		if uri.Scheme != "spiffe" { // net/url has made it lowercase.
			continue
		}
		id, err := spiffeid.FromURI(uri)
		if err != nil {
			return domain, fmt.Errorf("CA %q has the URI %q, which names no trust domain: %w", authority.Subject, uri, err)
		}
		if !domain.IsZero() && !id.MemberOf(domain) {
			return domain, fmt.Errorf("CA %q has the trust domains %q and %q, expected one", authority.Subject, domain, id.TrustDomain())
		}
		domain = id.TrustDomain()
	}
	return domain, nil
}

// checkChains returns nil if one of chains passes checkChain, or if there are none.
func (r *trustRoots) checkChains(chains [][]*x509.Certificate) (err error) {
	for _, chain := range chains {
		if err = r.checkChain(chain); err == nil {
			break
		}
	}
	return err
}

// verifyChain returns every chain from presented[0], which must have an identity, to a CA.
func (r *trustRoots) verifyChain(presented []*x509.Certificate, usage x509.ExtKeyUsage) ([][]*x509.Certificate, error) {
	if _, err := parseIdentity(presented[0]); err != nil {
		return nil, err
	}
	options := x509.VerifyOptions{Roots: r.pool, Intermediates: x509.NewCertPool(), KeyUsages: []x509.ExtKeyUsage{usage}}
	for _, intermediate := range presented[1:] {
		options.Intermediates.AddCert(intermediate)
	}
	chains, err := presented[0].Verify(options)
	if err != nil {
		return nil, err
	}
	return chains, r.checkChains(chains)
}

// validityPeriod is that of one certificate.
type validityPeriod struct{ start, expiry time.Time }

// getChainValidity returns the period of the certificate in chain that expires first.
func getChainValidity(chain []*x509.Certificate) validityPeriod {
	first := slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) })
	return validityPeriod{first.NotBefore, first.NotAfter}
}

// getValidity returns getChainValidity of the longest-lasting of chains that passes checkChain. It is zero if none does.
func (r *trustRoots) getValidity(chains [][]*x509.Certificate) (longest validityPeriod) {
	for _, chain := range chains {
		validity := getChainValidity(chain)
		if validity.expiry.After(longest.expiry) && r.checkChain(chain) == nil {
			longest = validity
		}
	}
	return longest
}

// checkIssuer returns an error unless signatures lead from chain[0], through the rest
// of chain, to a CA that may sign for it. Any of them may have expired.
func (r *trustRoots) checkIssuer(chain []*x509.Certificate) error {
	for i, certificate := range chain {
		if root := findIssuer(certificate, slices.Concat(r.clusterCAs, r.clientCAs)); root != nil {
			return r.checkChain([]*x509.Certificate{chain[0], root})
		}
		if i+1 == len(chain) || certificate.CheckSignatureFrom(chain[i+1]) != nil {
			break
		}
	}
	return fmt.Errorf("no CA of this cluster has issued the certificate of %v", ParseClient(chain[0]))
}
