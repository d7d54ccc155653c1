package peerpb

import (
	"fmt"

	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// Validate returns an error that names an unknown action or field, or a TTL out of range.
func (r *LeaseRequest) Validate() error {
	if LeaseAction_name[int32(r.Action)] == "" {
		return fmt.Errorf("lease action %d is %w", r.Action, wire.ErrUnsupported)
	}
	if r.Action == LeaseAction_LEASE_ACTION_GRANT && (r.TtlMs <= 0 || r.TtlMs > int64(lease.MaxTTL)) {
		return fmt.Errorf("TTL is %d ms, expected 1 to %d", r.TtlMs, lease.MaxTTL)
	}
	return wire.CheckKnownFields("lease request", r.unknownFields)
}

// AffectsKeys reports whether the request changes when the lease's keys are deleted.
func (r *LeaseRequest) AffectsKeys() bool {
	return r.Action == LeaseAction_LEASE_ACTION_RENEW || r.Action == LeaseAction_LEASE_ACTION_REVOKE
}
