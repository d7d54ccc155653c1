// Package access decides what an identity may do in one cluster state. The node that takes
// a call asks it about its newest state, and the writer about the state before each write.
package access

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
)

// ErrDenied is wrapped by every error of Rights.
var ErrDenied = errors.New("permission denied")

// Policy is the grants and the revocations in force. Two values that compare equal decide alike.
type Policy struct {
	Grants *Grants
	// Revocations has the rows of NewKeyRevocation, NewNameRevocation and NewReview.
	Revocations *clusterstate.Rows
	// IsInJournal is false while Grants come from a node's file, until the node has the grants that the writer has seeded.
	IsInJournal bool
}

// PolicyKey identifies a Policy without keeping its cluster state in memory.
type PolicyKey struct {
	grantsSerial uint64
	revocations  *clusterstate.Rows
}

// GetKey returns equal values only for policies that give everyone the same Rights.
func (p Policy) GetKey() PolicyKey { return PolicyKey{p.Grants.serial, p.Revocations} }

// PolicyCache keeps the decoded grants of one cluster state. It is safe for concurrent use.
type PolicyCache struct {
	latest atomic.Pointer[decodedGrants]
	// decodeMutex keeps concurrent calls from each decoding the same change.
	decodeMutex sync.Mutex
}

type decodedGrants struct {
	rows   *clusterstate.Rows
	grants *Grants
}

// GetPolicy returns the policy of state, with fileGrants if state has no grants yet.
func (c *PolicyCache) GetPolicy(state *clusterstate.State, fileGrants *Grants) Policy {
	revocations := state.GetRows(clusterstate.Revocations)
	if !IsSeeded(state) {
		return Policy{Grants: fileGrants, Revocations: revocations}
	}
	latest := c.latest.Load()
	if latest == nil || latest.rows != state.GetRows(clusterstate.Permissions) {
		latest = c.decodeGrants(state)
	}
	return Policy{Grants: latest.grants, Revocations: revocations, IsInJournal: true}
}

func (c *PolicyCache) decodeGrants(state *clusterstate.State) *decodedGrants {
	c.decodeMutex.Lock()
	defer c.decodeMutex.Unlock()
	latest, rows := cmp.Or(c.latest.Load(), &decodedGrants{grants: noGrants}), state.GetRows(clusterstate.Permissions)
	switch list := rows.GetValue(grantsKey); {
	case latest.rows == rows:
	case list != "":
		grants, _ := ParseGrants(list) // A malformed row grants nothing, and an administrator can replace it.
		latest = &decodedGrants{rows, grants}
	default:
		latest = &decodedGrants{rows, indexGrants(state, latest.grants)}
	}
	c.latest.Store(latest)
	return latest
}

// IsSeeded reports whether a writer has put grants in state, even if there were none.
func IsSeeded(state *clusterstate.State) bool {
	return state.GetRows(clusterstate.Permissions).GetCount() > 0
}

// Rights is what one identity may do under one Policy. Its checks need no lookup. Two values
// that compare equal decide alike, and a change of other identities' grants leaves it equal.
type Rights struct {
	caller     identity.Client
	revocation error
	// own holds the rules for the caller's name, and wildcard those for everyone with its role.
	own, wildcard ruleSet
	// A replica reads every key, since it holds a copy.
	readsAll, writesAll bool
}

// GetRights returns the rights of caller, who has none without a certificate.
func (p Policy) GetRights(caller identity.Client) Rights {
	return p.GetForwardingRights(caller, identity.Client{})
}

// GetForwardingRights returns the rights of caller when it writes in the name of origin.
func (p Policy) GetForwardingRights(caller, origin identity.Client) Rights {
	rights := Rights{caller: caller, revocation: p.CheckCertificate(caller)}
	if rights.revocation != nil {
		return rights
	}
	switch caller.Role {
	case identity.RoleVoter, identity.RoleAdministrator:
		rights.readsAll, rights.writesAll = true, true
	case identity.RoleClient:
		rights.own, rights.wildcard = newRuleSet(p.Grants.matchClient("", caller.Name)), newRuleSet(p.Grants.everyClient)
	case identity.RoleReplica:
		rights.readsAll, rights.own, rights.wildcard = true, newRuleSet(p.getReplicaRules(caller.Name, origin)), newRuleSet(p.getReplicaRules(wildcardName, origin))
	}
	return rights
}

func (p Policy) getReplicaRules(replica string, origin identity.Client) ruleList {
	if replica == "" { // Those rows are the clients' own grants.
		return ""
	}
	rules := p.Grants.getRules(replica, wildcardName)
	if origin.Role == identity.RoleClient {
		rules += p.Grants.matchClient(replica, origin.Name)
	}
	return rules
}

func (r *Rights) coversRange(requested action, keys kv.Range) bool {
	return r.own.coversRange(requested, keys) || r.wildcard.coversRange(requested, keys)
}

func (r *Rights) listPrefixes(allowed action) []string {
	return append(r.own.list.listPrefixes(allowed), r.wildcard.list.listPrefixes(allowed)...)
}

func (r *Rights) hasAction(requested action) bool {
	return r.own.hasAction(requested) || r.wildcard.hasAction(requested)
}

// ListReadablePrefixes returns the prefixes that CheckRead allows. They may overlap.
func (r *Rights) ListReadablePrefixes() []string {
	if r.readsAll {
		return []string{""}
	}
	return r.listPrefixes(actionRead)
}

// CheckCertificate is Policy.CheckCertificate.
func (r *Rights) CheckCertificate() error { return r.revocation }

// CheckRead returns an error unless one readable prefix covers all of keys.
func (r *Rights) CheckRead(keys kv.Range) error {
	if r.readsAll || r.coversRange(actionRead, keys) {
		return nil
	}
	return r.newDenial("read", keys.String())
}

// CheckWrite returns an error unless one writable prefix covers all of keys.
func (r *Rights) CheckWrite(keys kv.Range) error {
	if r.writesAll || r.coversRange(actionWrite, keys) {
		return nil
	}
	return r.newDenial("write", keys.String())
}

// CheckAnyWrite returns an error unless the caller may write some key.
func (r *Rights) CheckAnyWrite() error {
	if r.writesAll || r.hasAction(actionWrite) {
		return nil
	}
	return r.newDenial("write", "any key")
}

// HasCommonWriteRule reports whether one writable prefix covers both keys.
func (r *Rights) HasCommonWriteRule(a, b string) bool {
	return r.CheckWrite(kv.NewPrefixRange([]byte(a[:countCommonBytes(a, b)]))) == nil
}

// CheckCompact returns an error unless the caller may write every key, since compaction affects all of them.
func (r *Rights) CheckCompact() error { return r.CheckWrite(kv.NewPrefixRange(nil)) }

// CheckTransaction checks conditions as reads and operations as writes. It
// checks both branches, so that the answer reveals nothing about the data.
func (r *Rights) CheckTransaction(transaction *txn.Transaction) error {
	if !namesKey(transaction) {
		return r.CheckAnyWrite() // It still takes an entry in the journal.
	}
	return r.checkKeys(transaction)
}

func namesKey(transaction *txn.Transaction) bool {
	hasKey := func(operation *txn.Operation) bool {
		return operation.Kind != txn.Kind_KIND_NESTED || namesKey(operation.Nested)
	}
	return len(transaction.GetConditions()) > 0 || slices.ContainsFunc(transaction.GetThen(), hasKey) || slices.ContainsFunc(transaction.GetElse(), hasKey)
}

func (r *Rights) checkKeys(transaction *txn.Transaction) error {
	for _, condition := range transaction.GetConditions() {
		if err := r.CheckRead(condition.GetRange()); err != nil {
			return err
		}
	}
	for _, branch := range [...][]*txn.Operation{transaction.GetThen(), transaction.GetElse()} {
		for _, operation := range branch {
			if err := r.checkOperation(operation); err != nil {
				return err
			}
		}
	}
	return r.revocation
}

func (r *Rights) checkOperation(operation *txn.Operation) error {
	if operation.Kind == txn.Kind_KIND_NESTED {
		return r.checkKeys(operation.Nested)
	}
	if operation.Kind == txn.Kind_KIND_INCREMENT { // It returns the value.
		return cmp.Or(r.CheckWrite(operation.GetRange()), r.CheckRead(operation.GetRange()))
	}
	return r.CheckWrite(operation.GetRange())
}

// CheckLeaseOwner returns an error unless the caller may use a lease of owner.
// Administrators may use any, and anyone may use one that was granted without TLS.
func (r *Rights) CheckLeaseOwner(owner identity.Client) error {
	if r.revocation != nil || r.writesAll || owner.Role == "" || owner.Role == r.caller.Role && owner.Name == r.caller.Name {
		return r.revocation
	}
	return fmt.Errorf("%w: the lease does not belong to %v", ErrDenied, r.caller)
}

func (r *Rights) newDenial(action, keys string) error {
	if r.revocation != nil {
		return r.revocation
	}
	return &MissingGrantError{Caller: r.caller, Action: action, Keys: keys}
}

// MissingGrantError names the grant that a call lacks. It wraps ErrDenied.
type MissingGrantError struct {
	Caller identity.Client
	// Action is "read" or "write", and Keys describes its object.
	Action, Keys string
}

func (e *MissingGrantError) Error() string {
	message := fmt.Sprintf("%v: %v may not %s %s", ErrDenied, e.Caller, e.Action, e.Keys)
	if e.Caller.Role == identity.RoleReplica {
		message += fmt.Sprintf(", so it cannot forward the write: that needs a grant with replica = %q and a write prefix that covers it, which lists this client or none", e.Caller.Name)
	}
	return message
}

func (e *MissingGrantError) Unwrap() error { return ErrDenied }

// HideKeys returns denial with description in place of the keys that it names.
func HideKeys(denial error, description string) error {
	if missing, isMissing := errors.AsType[*MissingGrantError](denial); isMissing {
		return &MissingGrantError{Caller: missing.Caller, Action: missing.Action, Keys: description}
	}
	return denial
}

// NewMembershipError returns the denial of a voter certificate whose name has no slot.
func NewMembershipError(caller identity.Client) error {
	return fmt.Errorf("%w: %v is not in the cluster's membership", ErrDenied, caller)
}
