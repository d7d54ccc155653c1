package testtls

import (
	"log/slog"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/serving/auth"
)

// LoadSigner returns a signer that keeps the present content of files.
func LoadSigner(files config.TLS) *signing.Signer {
	return &signing.Signer{GetCertificate: requireValue(auth.LoadCredentials(files)).GetCertificate}
}

// NewSignerCheck returns the check of a replica whose revocations are those in the result of getState.
func (a *Authority) NewSignerCheck(getState func() *clusterstate.State) signing.ChainChecker {
	credentials := requireValue(auth.LoadCredentials(a.GetFiles(auth.RoleReplica, "verifier")))
	options := auth.PermissionsOptions{Credentials: credentials, GetState: getState, Logger: slog.New(slog.DiscardHandler)}
	return auth.NewPermissions(access.NewGrants(), options).NewSignerCheck
}
