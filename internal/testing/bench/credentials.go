package bench

import (
	"crypto/tls"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

// Credentials admit the benchmark to a cluster. The zero value means plaintext.
type Credentials struct {
	// TLS is the client configuration for AdministratorFiles.
	TLS                *tls.Config
	AdministratorFiles config.TLS
	// ReplicaFiles admit an embedded replica.
	ReplicaFiles config.TLS
}

// LoadCredentials reads an administrator's certificate.
func LoadCredentials(administratorFiles config.TLS) (Credentials, error) {
	if err := administratorFiles.Validate(); err != nil {
		return Credentials{}, err
	}
	loaded, err := auth.LoadCredentials(administratorFiles)
	if err != nil {
		return Credentials{}, err
	}
	return Credentials{TLS: loaded.NewClientConfig(auth.RoleVoter, auth.RoleReplica), AdministratorFiles: administratorFiles}, nil
}
