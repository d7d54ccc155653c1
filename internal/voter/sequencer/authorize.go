package sequencer

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxCheckedKeyCount bounds the keys of a lease that the writer authorizes in one step (I12). The
// forwarding node checks them all, and so does a leaseScan before a revocation.
const maxCheckedKeyCount = 16

// Sender is the node that forwarded a request over TLS. It vouches for the identities of its
// clients, and its own rights bound them: replica certificates are on thousands of machines.
type Sender struct {
	Identity identity.Client
	// GetFileGrants returns the grants in the writer's permissions file.
	GetFileGrants func() *access.Grants
	// RecordDenial must not block.
	RecordDenial func(client identity.Client, denial error)
}

// authorizer holds the rights that the previous write was checked against. Consecutive
// writes mostly share the policy, the sender and the client, and then need no lookup.
type authorizer struct {
	policies access.PolicyCache
	// membership is the latest one in the order, saved or not.
	membership *batch.Membership

	policy                     access.Policy
	sender                     *Sender
	client                     *peerpb.Client
	senderRights, clientRights access.Rights
}

// seedGrants puts the writer's permissions file in a journal without grants, and converts the grants of format
// version 3 after an upgrade or a restore. Every node passes a barrier before it serves, so none serves a new cluster without grants.
func (s *Sequencer) seedGrants(sender *Sender) {
	cluster := s.builder.GetCluster()
	hasGrantRows := cluster.GetFeatures().HasGrantRows
	switch {
	case sender == nil:
	case !access.IsSeeded(cluster.State):
		s.builder.ChangeState(sender.GetFileGrants().ListSeedRows(hasGrantRows)...)
	case hasGrantRows:
		s.builder.ChangeState(access.ConvertToRows(cluster.State)...)
	}
}

// authorizeWrite reports whether sender and client may make write in the cluster state that
// all earlier writes leave. If not, it gives entry the refusal. sender is nil without TLS.
// The result true is provisional while scans has an incomplete leaseScan.
func (s *Sequencer) authorizeWrite(entry *batch.Entry, write *peerpb.ForwardedWrite, sender *Sender, client *peerpb.Client, scans *scanSet) bool {
	if sender == nil || write.GetBarrier() {
		return true
	}
	s.authorizer.selectRights(s.builder.GetCluster().State, sender, client)
	err := s.authorizer.checkWrite(write)
	if err == nil {
		err = cmp.Or(s.authorizeLeases(write, scans), ownership.AuthorizeUpdate(s.builder.GetCluster(), sender.Identity, write.GetStateUpdate()))
	}
	if err == nil {
		return true
	}
	sender.RecordDenial(cmp.Or(client.Decode(), sender.Identity), err)
	// The journal reaches every replica, so it must not hold a key of a refused write (I2).
	err = access.HideKeys(err, "a key of the request")
	entry.Outcome, entry.Reason = batch.OutcomeForbidden, []byte(err.Error())
	return false
}

func (a *authorizer) selectRights(state *clusterstate.State, sender *Sender, client *peerpb.Client) {
	policy := a.policies.GetPolicy(state, sender.GetFileGrants())
	if policy != a.policy || sender != a.sender || client != a.client {
		a.senderRights = policy.GetForwardingRights(sender.Identity, client.Decode())
	}
	if policy != a.policy || client != a.client {
		a.clientRights = policy.GetRights(client.Decode())
	}
	a.policy, a.sender, a.client = policy, sender, client
}

func (a *authorizer) checkWrite(write *peerpb.ForwardedWrite) error {
	sender, clientRole := a.sender.Identity, a.client.GetRole()
	isVoter := sender.Role == identity.RoleVoter
	switch {
	case isVoter && a.lacksSlot(sender.Name):
		return access.NewMembershipError(sender)
	case clientRole == identity.RoleVoter && a.lacksSlot(a.client.Name):
		return access.NewMembershipError(a.client.Decode())
	case write.GetStateUpdate().GetGrantEdit() != nil && !isVoter:
		return fmt.Errorf("%w: grants change only through a voter", access.ErrDenied)
	case isAdministrative(write) && (!isVoter || clientRole != "" && clientRole != identity.RoleAdministrator):
		return fmt.Errorf("%w: only an administrator may change the cluster, and only through a voter", access.ErrDenied)
	}
	return cmp.Or(checkRights(&a.senderRights, write), checkRights(a.getCallerRights(), write))
}

// getCallerRights returns the rights of the client, or those of the sender for a request of its own.
func (a *authorizer) getCallerRights() *access.Rights {
	if a.client.GetRole() == "" && (a.sender.Identity.Role == identity.RoleVoter || !a.policy.IsInJournal) {
		return &a.senderRights
	}
	return &a.clientRights
}

// authorizeLeases returns an error unless the caller owns each lease that write names, and may write the keys that it affects.
func (s *Sequencer) authorizeLeases(write *peerpb.ForwardedWrite, scans *scanSet) (err error) {
	rights := s.authorizer.getCallerRights()
	checkOwner := func(id int64) error {
		granted, _ := lease.FindGranted(s.builder.GetCluster().State, id)
		return rights.CheckLeaseOwner(granted.Owner)
	}
	txn.VisitOperations(write.GetTransaction(), func(operation *txn.Operation) {
		if operation.Lease != 0 && err == nil {
			err = checkOwner(operation.Lease)
		}
	})
	request := write.GetLease()
	if request == nil || !request.AffectsKeys() {
		return err
	}
	keys := scans.leasedKeys
	if keys == nil || keys.policy != s.authorizer.policy {
		keys = &leaseScan{id: request.Id, policy: s.authorizer.policy, senderRights: s.authorizer.senderRights, callerRights: *rights, minIndex: s.getOpenIndex()}
	}
	isLarge := s.state.visitLeased(request.Id, request.Id, maxCheckedKeyCount, keys.checkKey) == maxCheckedKeyCount
	err = cmp.Or(checkOwner(request.Id), keys.denial)
	// A scan for each keep-alive could delay it past the lease's end, so the sender's check counts unless the grants have changed.
	hasOtherGrants := request.CheckedGrantsHash != 0 && request.CheckedGrantsHash != s.authorizer.policy.Grants.GetHash()
	if err == nil && isLarge && (request.Action == peerpb.LeaseAction_LEASE_ACTION_REVOKE || hasOtherGrants) {
		scans.leasedKeys = keys
	}
	return err
}

// dropsWrite reports whether write gets no entry, because sender is revoked or is a voter without a slot. A denial would
// become the result of the request ID, although the write may arrive again with a renewed certificate or through another node.
//
// The close request of a revoked sender is ordered: its denial closes the ID too, before a repeat can be applied (P2).
func (s *Sequencer) dropsWrite(write *peerpb.ForwardedWrite, sender *Sender, client *peerpb.Client) bool {
	if sender == nil || write.GetBarrier() {
		return false
	}
	if s.isVoterWithoutSlot(sender) {
		return true
	}
	s.authorizer.selectRights(s.builder.GetCluster().State, sender, client)
	denial := s.authorizer.senderRights.CheckCertificate()
	if denial == nil || errors.Is(denial, access.ErrUnreviewed) || write.GetCloseRequest() {
		return false
	}
	sender.RecordDenial(sender.Identity, denial)
	return true
}

// isVoterWithoutSlot reports whether sender is a voter that the latest membership in the order omits.
func (s *Sequencer) isVoterWithoutSlot(sender *Sender) bool {
	if sender.Identity.Role != identity.RoleVoter || s.authorizer.membership == nil || s.authorizer.membership.HasVoter(sender.Identity.Name) {
		return false
	}
	return s.authorizer.policies.GetPolicy(s.builder.GetCluster().State, sender.GetFileGrants()).IsInJournal
}

func (a *authorizer) lacksSlot(voterName string) bool {
	return a.policy.IsInJournal && !a.membership.HasVoter(voterName)
}

// isAdministrative reports whether write changes the cluster. Replicas maintain their own entries in the roster, and the rows of their agents.
func isAdministrative(write *peerpb.ForwardedWrite) bool {
	return write.GetUpgradeVersion() != 0 || slices.ContainsFunc(write.GetStateUpdate().GetChanges(), func(row *peerpb.StateRow) bool {
		table := clusterstate.Table(row.Table)
		return !table.HoldsMembers() && table != clusterstate.Agents
	})
}

func checkRights(rights *access.Rights, write *peerpb.ForwardedWrite) error {
	switch kind := write.Kind.(type) {
	case *peerpb.ForwardedWrite_Transaction:
		return rights.CheckTransaction(kind.Transaction)
	case *peerpb.ForwardedWrite_Lease:
		if kind.Lease.Action == peerpb.LeaseAction_LEASE_ACTION_INSPECT {
			return rights.CheckCertificate()
		}
		return rights.CheckAnyWrite()
	case *peerpb.ForwardedWrite_CompactCursor:
		return rights.CheckCompact()
	case *peerpb.ForwardedWrite_StateUpdate:
		if kind.StateUpdate.GrantEdit == nil {
			return rights.CheckCertificate()
		}
		edit, _ := DecodeGrantEdit(kind.StateUpdate.GrantEdit) // validateWrite has accepted it.
		return rights.CheckEdit(edit)
	case *peerpb.ForwardedWrite_CloseRequest, *peerpb.ForwardedWrite_UpgradeVersion:
		return rights.CheckCertificate()
	default:
		return fmt.Errorf("%w: no rule allows a request of kind %T", access.ErrDenied, kind)
	}
}
