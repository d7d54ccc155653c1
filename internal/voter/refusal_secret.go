package voter

import (
	"context"
	"crypto/rand"
	"path/filepath"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

const (
	refusalSecretFileName = "refusal-secret"
	secretCheckInterval   = 50 * time.Millisecond
	secretRetryInterval   = time.Second
	secretFetchTimeout    = 2 * time.Second
)

// loadRefusalSecret returns the saved secret, or a random one. A wrong one costs only a fetch, so the file has no checksum.
func (v *Voter) loadRefusalSecret() *sequencer.RefusalSecret {
	secret := new(sequencer.RefusalSecret)
	saved, _ := vfs.ReadFile(v.options.FS, v.getRefusalSecretPath())
	if copy(secret[:], saved) < len(secret) || *secret == (sequencer.RefusalSecret{}) {
		rand.Read(secret[:])
	}
	return secret
}

func (v *Voter) getRefusalSecretPath() string {
	return filepath.Join(v.options.Config.DataDirectory, refusalSecretFileName)
}

func (v *Voter) getRefusalSecret() sequencer.RefusalSecret { return *v.refusalSecret.Load() }

// runSecretSync fetches and saves the secret that the journal names, so that this voter can continue with it as the writer.
func (v *Voter) runSecretSync(ctx context.Context) {
	for syncedID := ""; clock.Sleep(ctx, secretCheckInterval); {
		head := v.options.Store.GetHead()
		id := sequencer.GetRefusalSecretID(head.State)
		if id == syncedID || id == "" || head.Membership == nil {
			continue
		}
		secret := v.findRefusalSecret(ctx, id, head.Membership)
		if secret.GetID() != id {
			clock.Sleep(ctx, secretRetryInterval)
			continue
		}
		v.refusalSecret.Store(&secret)
		syncedID = id
		if err := vfs.ReplaceFile(v.options.FS, v.getRefusalSecretPath(), secret[:]); err != nil {
			v.options.Logger.Warn("cannot save the refusal secret; the next start fetches it again", "error", err)
		}
	}
}

// findRefusalSecret asks the voters, the writer first, until it has the secret with id. Otherwise it returns another.
func (v *Voter) findRefusalSecret(ctx context.Context, id string, membership *batch.Membership) sequencer.RefusalSecret {
	secret := v.getRefusalSecret()
	if issued := v.issuedSecret.Load(); issued != nil && issued.GetID() == id { // A fetch may have ended after this voter's election.
		return *issued
	}
	for _, member := range slices.Concat(membership.Voters[membership.Writer:], membership.Voters[:membership.Writer]) {
		if secret.GetID() != id {
			secret = v.fetchRefusalSecret(ctx, member.Address)
		}
	}
	return secret
}

// issueRefusalSecret returns the secret for a new sequencer.
func (v *Voter) issueRefusalSecret() sequencer.RefusalSecret {
	secret := v.refusalSecret.Load()
	v.issuedSecret.Store(secret)
	return *secret
}

// fetchRefusalSecret returns zero if the voter at address does not answer.
func (v *Voter) fetchRefusalSecret(ctx context.Context, address string) (secret sequencer.RefusalSecret) {
	connection, err := v.options.Network.Connect(address)
	if err != nil {
		return secret
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, secretFetchTimeout)
	defer cancel()
	response, _ := peerpb.NewVoterSecretsClient(connection).GetRefusalSecret(ctx, &peerpb.GetRefusalSecretRequest{})
	copy(secret[:], response.GetSecret())
	return secret
}

type secretsServer struct {
	peerpb.UnimplementedVoterSecretsServer
	voter *Voter
}

func (s secretsServer) GetRefusalSecret(context.Context, *peerpb.GetRefusalSecretRequest) (*peerpb.GetRefusalSecretResponse, error) {
	return &peerpb.GetRefusalSecretResponse{Secret: s.voter.refusalSecret.Load()[:]}, nil
}
