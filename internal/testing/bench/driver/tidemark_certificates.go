package driver

import (
	"crypto/tls"
	"path/filepath"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/bench"
)

// Each region's clients have an identity of their own. Writes are compressed together
// only within one identity, so a single certificate would be the best case.

const regionCertificateLifetime = 24 * time.Hour

// issueRegionCertificates uses the authority in the directory of caFile.
func issueRegionCertificates(caFile string, regions []string) (map[string]*tls.Config, error) {
	directory := filepath.Dir(caFile)
	authority, err := auth.OpenAuthority(directory)
	if err != nil {
		return nil, err
	}
	for _, region := range regions {
		if _, err := authority.IssueCertificate(auth.Identity{Name: region, Role: auth.RoleAdministrator}, nil, regionCertificateLifetime); err != nil {
			return nil, err
		}
	}
	return loadRegionCertificates(directory, caFile, regions)
}

// loadRegionCertificates reads the files that `tidemark certs directory --administrator REGION` writes.
func loadRegionCertificates(directory, caFile string, regions []string) (map[string]*tls.Config, error) {
	configs := map[string]*tls.Config{}
	for _, region := range regions {
		prefix := filepath.Join(directory, "administrator-"+region)
		credentials, err := bench.LoadCredentials(config.TLS{CAFile: caFile, CertificateFile: prefix + ".pem", KeyFile: prefix + "-key.pem"})
		if err != nil {
			return nil, err
		}
		configs[region] = credentials.TLS
	}
	return configs, nil
}
