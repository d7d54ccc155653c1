package subscription

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/faultfs"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/testing/testtls"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// signedFixture is a fixture whose feed verifies signatures. Only the test moves batches from the voter to the parents.
type signedFixture struct {
	*fixture
	authority  *testtls.Authority
	voterStore *store.Store
	voter      *Server
	// forgedJournal has the batches of saveBatch, and then the forger's.
	forgedJournal          *batchtest.Journal
	fetchCount             int
	isOptional, isIsolated bool
}

func newSignedFixture(t *testing.T) *signedFixture {
	f := &signedFixture{fixture: newFixture(t), authority: testtls.NewAuthority(t.TempDir(), ""), forgedJournal: batchtest.NewJournal()}
	var err error
	f.voterStore, err = store.Open(store.Options{FS: faultfs.NewMemory(0), Directory: "store", Clock: &clock.Manual{}, KeepsBatchHashes: true})
	require.NoError(t, err)
	f.voter = &Server{Reader: f.voterStore.Reader, Signer: testtls.LoadSigner(f.authority.GetFiles(auth.RoleVoter, "voter"))}
	f.feed.Verifier = &Verifier{
		NewSignerCheck: f.authority.NewSignerCheck(func() *clusterstate.State { return f.feed.Store.GetHead().State }),
		IsOptional:     func() bool { return f.isOptional },
		FetchSignatures: func(_ context.Context, firstIndex uint64) ([]*peerpb.BatchSignature, error) {
			if f.fetchCount++; f.isIsolated {
				return nil, errors.New("no voter answers")
			}
			response, err := f.voter.ListSignatures(firstIndex)
			return response.GetSignatures(), err
		},
	}
	return f
}

// saveBatch returns a batch that the voter has applied, with the voter's signature.
func (f *signedFixture) saveBatch(writes ...batchtest.Write) (batch.Batch, *signing.Signature) {
	saved := f.journal.BuildBatch(writes...)
	require.NoError(f.t, f.voterStore.Apply(saved))
	signature, err := f.voter.getSignature(saved.GetIndex())
	require.NoError(f.t, err)
	return saved, signature
}

func (f *signedFixture) signBatch(signer *signing.Signer, b batch.Batch) *signing.Signature {
	signature, err := signer.SignProof(&signing.Proof{Hash: b.GetSecureHash()})
	require.NoError(f.t, err)
	return signature
}

func (f *signedFixture) requireAccepted(source *store.Store, b batch.Batch, signature *signing.Signature) {
	require.NoError(f.t, source.ApplySigned(b, signature))
	time.Sleep(4 * MaxPullDelay)
	require.Empty(f.t, f.failures)
	require.Equal(f.t, b.GetPosition(), f.feed.Store.GetHead().Position)
}

func (f *signedFixture) requireRefused(source *store.Store, b batch.Batch, signature *signing.Signature, expected error) {
	require.NoError(f.t, source.ApplySigned(b, signature))
	time.Sleep(4 * MaxPullDelay)
	require.Equal(f.t, b.GetIndex()-1, f.feed.Store.GetHead().Index)
	require.Len(f.t, f.failures, 1)
	require.ErrorIs(f.t, <-f.failures, expected)
}

func TestBatchThatOnlyAParentHasMadeIsRefused(t *testing.T) {
	for name, getSigner := range map[string]func(*signedFixture) *signing.Signer{
		"unsigned": func(*signedFixture) *signing.Signer { return nil },
		"signed by a replica": func(f *signedFixture) *signing.Signer {
			return testtls.LoadSigner(f.authority.GetFiles(auth.RoleReplica, "fleet"))
		},
		"signed under another CA": func(f *signedFixture) *signing.Signer {
			return testtls.LoadSigner(testtls.NewAuthority(f.t.TempDir(), "").GetFiles(auth.RoleVoter, "voter"))
		},
		"signed with a voter's certificate and a replica's key": func(f *signedFixture) *signing.Signer {
			certificate := *testtls.LoadSigner(f.authority.GetFiles(auth.RoleReplica, "fleet")).GetCertificate()
			certificate.Certificate = f.voter.Signer.GetCertificate().Certificate
			return &signing.Signer{GetCertificate: func() *tls.Certificate { return &certificate }}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSignedFixture(t)
				forged := f.forgedJournal.BuildBatch(batchtest.Write{Key: "policy", Value: []byte("allow")})
				var signature *signing.Signature
				if signer := getSigner(f); signer != nil {
					signature = f.signBatch(signer, forged)
				}
				f.requireRefused(f.parent, forged, signature, signing.ErrUnsigned)
				f.saveBatch(batchtest.Write{Key: "policy", Value: []byte("deny")})
				f.requireRefused(f.backup, forged, signature, signing.ErrForged)
			})
		})
	}
}

// The forged batches have the positions of the saved ones, so only SHA-256 tells them apart.
func TestBatchOrDeltaWithACollidingValueIsRefused(t *testing.T) {
	for name, isDelta := range map[string]bool{"whole value": false, "delta": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSignedFixture(t)
				genuineValue, forgedValue := batchtest.NewCollidingValues(documentSize)
				first := batchtest.Write{Key: documentKey, Value: slices.Concat([]byte("original"), genuineValue[8:])}
				base, signature := f.saveBatch(first)
				f.forgedJournal.BuildBatch(first)
				f.requireAccepted(f.parent, base, signature)

				write := batchtest.Write{Key: documentKey, Value: genuineValue}
				if isDelta {
					write.Base = f.journal.Records[documentKey]
				}
				saved, signature := f.saveBatch(write)
				write.Value = forgedValue
				forged := f.forgedJournal.BuildBatch(write)
				require.Equal(t, saved.GetPosition(), forged.GetPosition())
				require.Equal(t, isDelta, forged.HasDeltas())
				f.requireRefused(f.parent, forged, signature, signing.ErrForged)

				require.NoError(t, f.backup.Apply(base))
				f.requireAccepted(f.backup, saved, signature)
				require.Zero(t, f.fetchCount)
			})
		})
	}
}

func TestRevokedOrExpiredCertificateSignsNothing(t *testing.T) {
	for name, isRevoked := range map[string]bool{"revoked": true, "expired": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newSignedFixture(t)
				former := testtls.LoadSigner(f.authority.IssueFiles(auth.RoleVoter, "former", time.Minute))
				if isRevoked {
					revocation := access.NewKeyRevocation(auth.ParseClient(former.GetCertificate().Leaf), "leaked")
					f.journal.ChangeState(revocation)
					f.forgedJournal.ChangeState(revocation)
				}
				first, _ := f.saveBatch()
				f.forgedJournal.BuildBatch()
				f.requireAccepted(f.parent, first, f.signBatch(former, first))
				require.NoError(t, f.backup.Apply(first))
				require.Zero(t, f.fetchCount)
				if !isRevoked {
					time.Sleep(2 * time.Minute)
				}

				saved, _ := f.saveBatch(batchtest.Write{Key: "policy", Value: []byte("deny")})
				forged := f.forgedJournal.BuildBatch(batchtest.Write{Key: "policy", Value: []byte("allow")})
				f.requireRefused(f.parent, forged, f.signBatch(former, forged), signing.ErrForged)
				f.requireAccepted(f.backup, saved, f.signBatch(former, saved))
			})
		})
	}
}

func TestSignaturesOfManyKeysNeedNoVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSignedFixture(t)
		var signers []*signing.Signer
		for range len(keySlots{}.keys) + 1 {
			signers = append(signers, testtls.LoadSigner(f.authority.IssueFiles(auth.RoleVoter, "renewed", time.Hour)))
		}
		for _, signer := range slices.Concat(signers, signers[1:], signers) {
			saved, _ := f.saveBatch()
			f.requireAccepted(f.parent, saved, f.signBatch(signer, saved))
		}
		require.Zero(t, f.fetchCount)
	})
}

func TestOneCallToAVoterSignsTheBacklogOfARestartedParent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSignedFixture(t)
		var backlog []batch.Batch
		for range 100 {
			saved, _ := f.saveBatch()
			backlog = append(backlog, saved)
		}
		for _, saved := range backlog {
			f.requireAccepted(f.parent, saved, nil)
			require.NoError(t, f.feed.Store.GetProof(saved.GetIndex()).Signature.Load().Verify(saved.GetSecureHash()), "the children need no voter")
		}
		require.Equal(t, 1, f.fetchCount)
	})
}

func TestOnlyAVoterMakesSignaturesOptional(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSignedFixture(t)
		f.journal.Builder = batch.Cluster{FormatVersion: batch.FormatVersion4}.NewBuilder(batchtest.ClusterID, batch.Genesis, 1)
		f.isIsolated = true
		first := f.journal.BuildBatch()
		f.requireRefused(f.backup, first, nil, signing.ErrUnsigned)
		f.isOptional = true
		f.requireAccepted(f.parent, first, nil)
		f.journal.Upgrade(batch.FormatVersion5)
		f.requireAccepted(f.parent, f.journal.BuildBatch(), nil)
		f.requireRefused(f.parent, f.journal.BuildBatch(), nil, signing.ErrUnsigned)
	})
}
