package devcluster

import (
	"crypto/tls"
	"errors"
	"os"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

const (
	certificateLifetime = 30 * 24 * time.Hour
	// permissions lets replicas forward every write.
	permissions = "[[grants]]\nreplica = \"*\"\nread = [\"\"]\nwrite = [\"\"]\n"
)

// security holds the files of a cluster with TLS. The zero value means plaintext.
type security struct {
	authority              *auth.Authority
	replica, administrator config.TLS
	permissionsFile        string
	// client has the administrator role.
	client *tls.Config
}

// issueCertificates makes one certificate for each role but that of voters, which need one each.
func (c *Cluster) issueCertificates() (security, error) {
	authority, err := auth.OpenAuthority(c.getPath("tls"))
	if err != nil {
		return security{}, err
	}
	issue := func(role auth.Role) config.TLS {
		files, issueError := authority.IssueCertificate(auth.Identity{Name: "dev", Role: role}, []string{"127.0.0.1"}, certificateLifetime)
		err = errors.Join(err, issueError)
		return files
	}
	result := security{authority: authority, replica: issue(auth.RoleReplica), permissionsFile: c.getPath("tls", "permissions.toml")}
	result.administrator = issue(auth.RoleAdministrator)
	credentials, loadError := auth.LoadCredentials(result.administrator)
	result.client = credentials.NewClientConfig(auth.RoleVoter, auth.RoleReplica)
	return result, errors.Join(err, loadError, os.WriteFile(result.permissionsFile, []byte(permissions), 0o644))
}

func (s security) issueVoterCertificate(name string) (config.TLS, error) {
	if s.authority == nil {
		return config.TLS{}, nil
	}
	return s.authority.IssueCertificate(auth.Identity{Name: name, Role: auth.RoleVoter}, []string{"127.0.0.1"}, certificateLifetime)
}

// GetCertificateFiles returns the files of two roles, which are empty without TLS.
func (c *Cluster) GetCertificateFiles() (administrator, replica config.TLS) {
	return c.security.administrator, c.security.replica
}

func (s security) listReplicaFlags() []string {
	if s.client == nil {
		return nil
	}
	return []string{
		"--tls-ca", s.replica.CAFile, "--tls-cert", s.replica.CertificateFile, "--tls-key", s.replica.KeyFile,
		"--permissions-file", s.permissionsFile,
	}
}
