package txn

// ListOperations returns the operations in the order of VisitOperations.
func ListOperations(transaction *Transaction) (operations []*Operation) {
	VisitOperations(transaction, func(operation *Operation) { operations = append(operations, operation) })
	return operations
}
