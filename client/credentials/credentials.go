// Package credentials builds the TLS configuration for client.Options from a certificate that is renewed.
//
// A node closes a connection when its certificate expires. The Client then connects with the
// renewed one, repeats the calls in flight and resumes its watches, so no call fails.
//
// Both configurations accept any voter or replica that the cluster's CA has signed, under any host name.
package credentials

import (
	"context"
	"crypto/tls"
	"errors"
	"io"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

// LoadFiles returns a configuration that reads the three PEM files again for each new connection. While they
// are invalid, as in the middle of a renewal, it uses the previous ones. caFile holds the cluster's CAs.
func LoadFiles(caFile, certificateFile, keyFile string) (*tls.Config, error) {
	files := config.TLS{CAFile: caFile, CertificateFile: certificateFile, KeyFile: keyFile}
	if !files.IsEnabled() {
		return nil, errors.New("caFile, certificateFile and keyFile are empty")
	}
	return auth.LoadClientConfig(files)
}

// OpenWorkloadAPI returns a configuration whose certificate comes from the SPIFFE Workload API at address, such as
// "unix:///run/spire/agent.sock". ctx bounds the wait for the first certificate. caFile holds the cluster's CAs.
// Close source after the Client.
func OpenWorkloadAPI(ctx context.Context, address, caFile string) (_ *tls.Config, source io.Closer, _ error) {
	return auth.OpenWorkloadConfig(ctx, address, caFile)
}
