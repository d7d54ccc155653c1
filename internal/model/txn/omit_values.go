package txn

// OmitValues returns a copy of transaction without the values for which isOmitted returns true.
// It calls isOmitted in the order of VisitOperations. The copy shares all that is unchanged.
func OmitValues(transaction *Transaction, isOmitted func(*Operation) bool) *Transaction {
	omitInBranch := func(branch []*Operation) []*Operation {
		copied := make([]*Operation, len(branch))
		for i, o := range branch {
			switch {
			case o.Kind == Kind_KIND_NESTED:
				copied[i] = &Operation{Kind: o.Kind, Nested: OmitValues(o.Nested, isOmitted)}
			case isOmitted(o):
				copied[i] = &Operation{
					Kind: o.Kind, Key: o.Key, End: o.End, KeepValue: o.KeepValue, Nested: o.Nested,
					Lease: o.Lease, KeepLease: o.KeepLease, TtlMs: o.TtlMs, Delta: o.Delta,
				}
			default:
				copied[i] = o
			}
		}
		return copied
	}
	return &Transaction{
		Conditions: transaction.GetConditions(), IsPush: transaction.GetIsPush(),
		Then: omitInBranch(transaction.GetThen()), Else: omitInBranch(transaction.GetElse()),
	}
}
