package peerpb

import "slices"

// maxControlUpdateSize covers a row of the roster or a revocation.
const maxControlUpdateSize = 4 << 10

// IsControl reports whether w is small and changes no key. Leases, reads and confirmations depend on such writes, so they wait behind no data.
func (w *ForwardedWrite) IsControl() bool {
	switch kind := w.GetKind().(type) {
	case *ForwardedWrite_Barrier, *ForwardedWrite_CloseRequest:
		return true
	case *ForwardedWrite_Lease:
		return kind.Lease.GetAction() != LeaseAction_LEASE_ACTION_REVOKE
	case *ForwardedWrite_StateUpdate:
		return kind.StateUpdate.SizeVT() <= maxControlUpdateSize
	default:
		return false
	}
}

// IsControl reports whether r has writes, and only those for which ForwardedWrite.IsControl is true.
func (r *ForwardRequest) IsControl() bool {
	return len(r.GetWrites()) > 0 && !slices.ContainsFunc(r.Writes, func(write *ForwardedWrite) bool { return !write.IsControl() })
}
