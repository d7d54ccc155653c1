package auth

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/node/config"
)

// ErrPermissionDenied is wrapped by every error of Access.
var ErrPermissionDenied = errors.New("permission denied")

// grant is one table of the permissions file.
type grant struct {
	// Exactly one of Client and Replica names the holder; "*" is everyone with that role.
	Client  string `toml:"client"`
	Replica string `toml:"replica"`
	// Read and Write are key prefixes; "" is every key.
	Read  []string `toml:"read"`
	Write []string `toml:"write"`
}

const wildcardName = "*"

type rights struct {
	readable []kv.Range
	writable []kv.Range
}

// Permissions maps identities to the key prefixes that they may read and write.
// A nil *Permissions allows everything, which is the behaviour without TLS.
type Permissions struct {
	path   string
	rights atomic.Pointer[map[Identity]rights]
}

// LoadPermissions reads a permissions file. An empty path grants nothing.
func LoadPermissions(path string) (*Permissions, error) {
	permissions := &Permissions{path: path}
	return permissions, permissions.Reload()
}

// Reload reads the file again. After an error the previous grants stay in force.
func (p *Permissions) Reload() error {
	var file struct {
		Grants []grant `toml:"grants"`
	}
	if p.path != "" {
		if err := config.DecodeFile(p.path, &file); err != nil {
			return err
		}
	}
	byHolder := map[Identity]rights{}
	for i, grant := range file.Grants {
		if (grant.Client == "") == (grant.Replica == "") {
			return fmt.Errorf("%s: grant %d must set exactly one of client and replica", p.path, i+1)
		}
		holder := Identity{Name: grant.Client, Role: RoleClient}
		if grant.Replica != "" {
			holder = Identity{Name: grant.Replica, Role: RoleReplica}
		}
		byHolder[holder] = rights{
			readable: appendPrefixRanges(byHolder[holder].readable, grant.Read),
			writable: appendPrefixRanges(byHolder[holder].writable, grant.Write),
		}
	}
	p.rights.Store(&byHolder)
	return nil
}

func appendPrefixRanges(ranges []kv.Range, prefixes []string) []kv.Range {
	for _, prefix := range prefixes {
		ranges = append(ranges, kv.NewPrefixRange([]byte(prefix)))
	}
	return ranges
}

// Access checks the requests of one caller against the grants in force at each check.
type Access struct {
	permissions *Permissions
	identity    Identity
}

// GetAccess returns the access of the caller in ctx. It may be kept for the life of a stream.
func (p *Permissions) GetAccess(ctx context.Context) Access {
	if p == nil {
		return Access{}
	}
	return Access{permissions: p, identity: GetIdentity(ctx)}
}

func (a Access) isUnrestricted() bool {
	return a.permissions == nil || a.identity.Role == RoleVoter || a.identity.Role == RoleAdministrator
}

// CheckRead returns an error unless one readable prefix covers all of keys.
// A replica may read everything, since it holds a copy.
func (a Access) CheckRead(keys kv.Range) error {
	if a.isUnrestricted() || a.identity.Role == RoleReplica {
		return nil
	}
	return a.checkRange("read", keys, func(r rights) []kv.Range { return r.readable })
}

// CheckWrite returns an error unless one writable prefix covers all of keys.
func (a Access) CheckWrite(keys kv.Range) error {
	if a.isUnrestricted() {
		return nil
	}
	return a.checkRange("write", keys, func(r rights) []kv.Range { return r.writable })
}

// CheckCompact returns an error unless the caller may write every key, since compaction affects all of them.
func (a Access) CheckCompact() error { return a.CheckWrite(kv.NewPrefixRange(nil)) }

// CheckTransaction checks conditions as reads and operations as writes. It
// checks both branches, so that the answer reveals nothing about the data.
func (a Access) CheckTransaction(transaction *txn.Transaction) error {
	if a.isUnrestricted() {
		return nil
	}
	for _, condition := range transaction.GetConditions() {
		if err := a.CheckRead(condition.GetRange()); err != nil {
			return err
		}
	}
	for _, operation := range slices.Concat(transaction.GetThen(), transaction.GetElse()) {
		if err := a.checkOperation(operation); err != nil {
			return err
		}
	}
	return nil
}

func (a Access) checkOperation(operation *txn.Operation) error {
	if operation.Kind == txn.Kind_KIND_NESTED {
		return a.CheckTransaction(operation.Nested)
	}
	return a.CheckWrite(operation.GetRange())
}

func (a Access) checkRange(action string, keys kv.Range, selectRanges func(rights) []kv.Range) error {
	byHolder := *a.permissions.rights.Load()
	for _, name := range [...]string{a.identity.Name, wildcardName} {
		for _, granted := range selectRanges(byHolder[Identity{Name: name, Role: a.identity.Role}]) {
			if granted.ContainsRange(keys) {
				return nil
			}
		}
	}
	return fmt.Errorf("%w: %v may not %s %v", ErrPermissionDenied, a.identity, action, keys)
}
