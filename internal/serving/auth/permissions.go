package auth

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"fmt"
	"iter"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// ErrPermissionDenied is wrapped by every denial.
var ErrPermissionDenied = access.ErrDenied

// Denials past this rate are only counted, so that a caller cannot fill the disk through the log.
const (
	denialLogInterval = 100 * time.Millisecond
	denialLogBurst    = 100
)

// PermissionsOptions holds what Permissions needs of its node.
type PermissionsOptions struct {
	// FilePath names the permissions file, if any. It is in force until the journal has grants.
	FilePath    string
	Credentials *Credentials
	// GetState returns the node's newest cluster state.
	GetState func() *clusterstate.State
	// IsMember reports whether the voter with this name is in the membership.
	IsMember func(name string) bool
	// MayBeJoining reports whether the voter with this name may be in a membership that this node has missed.
	MayBeJoining func(name string) bool
	Logger       *slog.Logger
}

// Permissions checks a node's callers against its newest cluster state, and records the
// denials. A nil *Permissions allows everything, which is the behaviour without TLS.
type Permissions struct {
	options    PermissionsOptions
	fileGrants atomic.Pointer[access.Grants]
	// fileText is what ReloadFile last accepted. Only that method uses it.
	fileText    []byte
	policies    access.PolicyCache
	deniedCount atomic.Int64
	denialLog   *rate.Limiter
	// revokedSelf is the latest certificate of this node that is known to be revoked.
	revokedSelf atomic.Pointer[identity.Client]
}

// NewPermissions takes the result of LoadGrants for options.FilePath.
func NewPermissions(fileGrants *access.Grants, options PermissionsOptions) *Permissions {
	permissions := &Permissions{options: options, denialLog: rate.NewLimiter(rate.Every(denialLogInterval), denialLogBurst)}
	permissions.fileGrants.Store(fileGrants)
	return permissions
}

// ReloadFile reads the permissions file again. After an error it keeps the previous content.
func (p *Permissions) ReloadFile() error {
	if !p.HasFile() {
		return nil
	}
	text, err := config.ReadText(p.options.FilePath)
	if err != nil || len(text) > 0 && bytes.Equal(text, p.fileText) {
		return err
	}
	grants, _, err := parseGrantsFile(p.options.FilePath, text)
	if err == nil {
		p.fileText = text
		p.fileGrants.Store(grants)
	}
	return err
}

// HasFile reports whether the node has a permissions file.
func (p *Permissions) HasFile() bool { return p.options.FilePath != "" }

// GetFileGrants returns the content of the permissions file.
func (p *Permissions) GetFileGrants() *access.Grants { return p.fileGrants.Load() }

// IsFileIgnored reports whether the permissions file has other grants than those in force.
func (p *Permissions) IsFileIgnored() bool {
	return p.HasFile() && p.GetPolicy().Grants.GetDigest() != p.GetFileGrants().GetDigest()
}

// GetPolicy returns the policy in force on this node.
func (p *Permissions) GetPolicy() access.Policy {
	return p.policies.GetPolicy(p.options.GetState(), p.GetFileGrants())
}

// CheckCertificate returns an error if the certificate of peer is revoked, or is that of a voter outside
// the membership. Voters of format version 1 may share a certificate, so names count only after the upgrade.
func (p *Permissions) CheckCertificate(peer identity.Client) error {
	if p == nil {
		return nil
	}
	policy := p.GetPolicy()
	return cmp.Or(policy.CheckCertificate(peer), p.checkMembership(policy, peer))
}

func (p *Permissions) checkMembership(policy access.Policy, peer identity.Client) error {
	if peer.Role == identity.RoleVoter && policy.IsInJournal && !p.options.IsMember(peer.Name) {
		return access.NewMembershipError(peer)
	}
	return nil
}

// CheckConsensusPeer is CheckCertificate for the messages between voters and for the connections that
// carry them. It also accepts a voter that may be joining, from which this one must learn the membership.
func (p *Permissions) CheckConsensusPeer(peer identity.Client) error {
	err := p.CheckCertificate(peer)
	if err != nil && peer.Role == identity.RoleVoter && p.options.MayBeJoining(peer.Name) {
		return p.GetPolicy().CheckRevocation(peer)
	}
	return err
}

// CheckIssuer is Credentials.CheckIssuer.
func (p *Permissions) CheckIssuer(chain []*x509.Certificate) error {
	return p.options.Credentials.CheckIssuer(chain)
}

// MarkOwnRevoked records that own, a certificate of this node, is revoked.
func (p *Permissions) MarkOwnRevoked(own identity.Client) { p.revokedSelf.Store(&own) }

// CheckOwnCertificate returns an error while the node uses the certificate of MarkOwnRevoked.
// Clients know no revocations, so such a node must turn them away itself.
func (p *Permissions) CheckOwnCertificate() error {
	if p == nil {
		return nil
	}
	revoked := p.revokedSelf.Load()
	if revoked == nil || *revoked != p.options.Credentials.GetClient() {
		return nil
	}
	return fmt.Errorf("this node's own certificate, that of %v, is revoked", *revoked)
}

// RecordDenial counts and logs denial, unless it is nil.
func (p *Permissions) RecordDenial(caller identity.Client, denial error) {
	if p == nil || denial == nil {
		return
	}
	if deniedCount := p.deniedCount.Add(1); p.denialLog.Allow() {
		p.options.Logger.Warn("denied a call", "role", caller.Role, "name", caller.Name, "error", denial, "denied_count", deniedCount)
	}
}

// GetDeniedCount returns the number of recorded denials.
func (p *Permissions) GetDeniedCount() int64 { return p.deniedCount.Load() }

// Access checks the requests of one caller against the policy in force at each check. The zero value allows everything.
type Access struct {
	permissions *Permissions
	caller      *Caller
}

// GetAccess returns the access of the caller in ctx. It may be kept for the life of a stream.
func (p *Permissions) GetAccess(ctx context.Context) Access {
	if p == nil {
		return Access{}
	}
	return Access{p, getCaller(ctx)}
}

// GetClient returns the caller's identity, which is zero without TLS.
func (a Access) GetClient() identity.Client {
	if a.caller == nil {
		return identity.Client{}
	}
	return a.caller.identity.GetClient()
}

// GetRights returns the caller's rights under the policy in force, or nil without TLS. They have changed
// if the value differs from an earlier one. A call costs one lookup after each change of the policy, and otherwise none.
func (a Access) GetRights() *access.Rights {
	if a.caller == nil {
		return nil
	}
	return a.caller.getRights(a.permissions.GetPolicy())
}

// CanRead is CheckRead for a question that is no call, and records no denial.
func (a Access) CanRead(keys kv.Range) bool {
	return a.caller == nil || a.caller.getRights(a.permissions.GetPolicy()).CheckRead(keys) == nil
}

// CheckRead is access.Rights.CheckRead. It also denies a voter that has lost its slot since its stream began.
func (a Access) CheckRead(keys kv.Range) error {
	if a.caller == nil {
		return nil
	}
	policy := a.permissions.GetPolicy()
	err := a.caller.getRights(policy).CheckRead(keys)
	if err == nil {
		err = a.permissions.checkMembership(policy, a.GetClient())
	}
	a.permissions.RecordDenial(a.GetClient(), err)
	return err
}

// CheckCompact is access.Rights.CheckCompact.
func (a Access) CheckCompact() error { return a.checkForwarded((*access.Rights).CheckCompact) }

// CheckFleetWait returns an error unless the caller may write some key or change some grant.
func (a Access) CheckFleetWait() error {
	rights := a.GetRights()
	if rights == nil || rights.CheckAnyManage() == nil {
		return nil
	}
	err := rights.CheckAnyWrite()
	a.permissions.RecordDenial(a.GetClient(), err)
	return err
}

// CheckTransaction is access.Rights.CheckTransaction.
func (a Access) CheckTransaction(transaction *txn.Transaction) error {
	return a.checkForwarded(func(rights *access.Rights) error { return rights.CheckTransaction(transaction) })
}

// OwnsLease reports whether access.Rights.CheckLeaseOwner allows the caller. It records no denial.
func (a Access) OwnsLease(owner identity.Client) bool {
	return a.caller == nil || a.caller.getRights(a.permissions.GetPolicy()).CheckLeaseOwner(owner) == nil
}

// CheckLeasedKeys returns an error unless the caller may write each of the records of a lease.
func (a Access) CheckLeasedKeys(records iter.Seq[kv.Record]) error {
	return a.checkForwarded(func(rights *access.Rights) error {
		if rights.CheckCompact() == nil {
			return nil
		}
		for record := range records {
			if err := rights.CheckWrite(kv.Range{Key: record.Key}); err != nil {
				return access.HideKeys(err, "a key of the lease")
			}
		}
		return nil
	})
}

// checkForwarded applies check to the caller and to this node, as the writer
// will. The writer's refusal is final, but only this one may name the key.
func (a Access) checkForwarded(check func(*access.Rights) error) error {
	if a.caller == nil {
		return nil
	}
	permissions := a.permissions
	policy := permissions.GetPolicy()
	err := cmp.Or(permissions.CheckCertificate(a.GetClient()), check(a.caller.getRights(policy)))
	if err == nil && policy.IsInJournal {
		err = check(new(policy.GetForwardingRights(permissions.options.Credentials.GetClient(), a.GetClient())))
	}
	permissions.RecordDenial(a.GetClient(), err)
	return err
}
