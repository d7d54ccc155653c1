package auth

import (
	"context"
	"sync/atomic"

	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/identity"
)

// Caller is an identity with its latest rights. The calls of one connection share it, so they parse no
// certificate, and only the first after a change of the policy searches the grants. It is safe for concurrent use.
type Caller struct {
	identity Identity
	latest   atomic.Pointer[policyRights]
}

type policyRights struct {
	policy access.PolicyKey
	rights access.Rights
}

// NewCaller returns a Caller that has no rights cached yet.
func NewCaller(identity Identity) *Caller { return &Caller{identity: identity} }

func (c *Caller) getRights(policy access.Policy) *access.Rights {
	latest := c.latest.Load()
	if latest == nil || latest.policy != policy.GetKey() {
		latest = &policyRights{policy.GetKey(), policy.GetRights(c.identity.GetClient())}
		c.latest.Store(latest)
	}
	return &latest.rights
}

type callerKey struct{}

// WithCaller returns the context for a call of caller.
func WithCaller(ctx context.Context, caller *Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, caller)
}

// WithIdentity is WithCaller for a call that shares no Caller.
func WithIdentity(ctx context.Context, identity Identity) context.Context {
	return WithCaller(ctx, NewCaller(identity))
}

func getCaller(ctx context.Context) *Caller {
	if caller, ok := ctx.Value(callerKey{}).(*Caller); ok {
		return caller
	}
	return NewCaller(getPeerIdentity(ctx))
}

func getPeerIdentity(ctx context.Context) Identity {
	if caller, ok := peer.FromContext(ctx); ok {
		if info, ok := caller.AuthInfo.(credentials.TLSInfo); ok {
			return GetConnectionIdentity(&info.State)
		}
	}
	return Identity{}
}

// GetIdentity returns the identity that WithCaller set, or else that of the gRPC caller.
func GetIdentity(ctx context.Context) Identity { return getCaller(ctx).identity }

// GetClient is GetIdentity(ctx).GetClient().
func GetClient(ctx context.Context) identity.Client { return GetIdentity(ctx).GetClient() }
