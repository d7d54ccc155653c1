package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/spiffe/go-spiffe/v2/workloadapi"

	"github.com/dosmark/tidemark/internal/platform/clock"
)

const workloadRetryInterval = time.Second

// workloadSource follows the Workload API until Close. A workloadapi.X509Source gives up after some statuses, and keeps only one SVID.
type workloadSource struct {
	closeClient func() error
	onReceived  func()

	mutex        sync.Mutex
	certificates []*tls.Certificate
	// watchError has ended the latest stream, and no update has followed.
	watchError error
}

// openWorkloadSource returns once the source has a certificate.
func openWorkloadSource(ctx context.Context, address string) (*workloadSource, error) {
	client, err := workloadapi.New(ctx, workloadapi.WithAddr(address))
	if err != nil {
		return nil, err
	}
	lifetime, cancel := context.WithCancel(context.Background())
	received := make(chan struct{})
	s := &workloadSource{onReceived: sync.OnceFunc(func() { close(received) })}
	s.closeClient = sync.OnceValue(func() error {
		cancel()
		return client.Close()
	})
	go func() {
		for isOpen := true; isOpen; isOpen = clock.Sleep(lifetime, workloadRetryInterval) {
			_ = client.WatchX509Context(lifetime, s) // OnX509ContextWatchError has the error.
		}
	}()
	select {
	case <-received:
		return s, nil
	case <-ctx.Done():
		s.mutex.Lock()
		defer s.mutex.Unlock()
		return nil, errors.Join(ctx.Err(), s.watchError, s.Close())
	}
}

// OnX509ContextUpdate implements workloadapi.X509ContextWatcher. An update has at least one SVID.
func (s *workloadSource) OnX509ContextUpdate(update *workloadapi.X509Context) {
	var certificates []*tls.Certificate
	for _, svid := range update.SVIDs {
		certificate := &tls.Certificate{PrivateKey: svid.PrivateKey, Leaf: svid.Certificates[0]}
		for _, link := range svid.Certificates {
			certificate.Certificate = append(certificate.Certificate, link.Raw)
		}
		certificates = append(certificates, certificate)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.certificates, s.watchError = certificates, nil
	s.onReceived()
}

// OnX509ContextWatchError implements workloadapi.X509ContextWatcher.
func (s *workloadSource) OnX509ContextWatchError(err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.watchError = err
}

// selectCertificate returns the first SVID of a CA that the server trusts, or else the first of all.
func (s *workloadSource) selectCertificate(request *tls.CertificateRequestInfo) (*tls.Certificate, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	selected := s.certificates[0]
	for _, certificate := range s.certificates {
		if request.SupportsCertificate(certificate) == nil {
			selected = certificate
			break
		}
	}
	if s.watchError != nil && time.Now().After(selected.Leaf.NotAfter) {
		return nil, fmt.Errorf("the certificate has expired, and the Workload API has not renewed it: %w", s.watchError)
	}
	return selected, nil
}

func (s *workloadSource) Close() error { return s.closeClient() }
