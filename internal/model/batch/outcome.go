package batch

import "encoding/binary"

// Outcome is the writer's decision on a request. Its values are part of the format.
type Outcome uint8

const (
	// OutcomeApplied means that all conditions held and the Then branch ran. Barriers have it too.
	OutcomeApplied Outcome = iota
	// OutcomeConditionFailed means that a condition failed and the Else branch, if any, ran.
	OutcomeConditionFailed
	// OutcomeClosed means that the request ID was closed before any attempt was ordered.
	OutcomeClosed
	// OutcomeExpired means that the request table may have dropped the ID, or has no
	// room for it. The attempt had no effect, and says nothing about other attempts.
	OutcomeExpired
	// OutcomeIDReused means that the request ID belongs to a different transaction.
	OutcomeIDReused
	// OutcomeTooLarge means that the transaction exceeds kv.MaxEffectSize or kv.MaxScannedKeyCount.
	OutcomeTooLarge
	// OutcomeKeyNotFound means that a put with KeepValue named an absent key.
	OutcomeKeyNotFound
	// OutcomeUnreadable means that the writer could not read a value that the transaction needs.
	OutcomeUnreadable
	// OutcomeAlreadyCompacted means that a compaction named a cursor at or below the previous one.
	OutcomeAlreadyCompacted
	// OutcomeFutureCursor means that a compaction or a retry named a cursor that the journal has not reached.
	OutcomeFutureCursor
	// OutcomeForbidden means that the client, or the node that forwarded the request, may not make it.
	OutcomeForbidden

	// OutcomeInvalid means that the writer did not understand the request. It is the first outcome of FormatVersion2.
	OutcomeInvalid
	// OutcomeTooManyIDs means that the client has used up its quota of retained request IDs. Otherwise it is like OutcomeExpired.
	OutcomeTooManyIDs
	// OutcomeLeaseNotFound means that the request named a lease that was never granted, or has ended.
	OutcomeLeaseNotFound
	// OutcomeLeaseExists means that a grant asked for an ID that is in use.
	OutcomeLeaseExists
	// OutcomeTooManyLeases means that the client has used up its share of lease.Capacity.
	OutcomeTooManyLeases
	// OutcomeNotInteger means that an increment found a value that is not a decimal 64-bit integer.
	OutcomeNotInteger
	// OutcomeOverflow means that the result of an increment does not fit in 64 bits.
	OutcomeOverflow
	// OutcomePrefixLocked means that the transaction would change a key under a prefix that it has not locked, and another has. It needs FormatVersion4.
	OutcomePrefixLocked
	// OutcomeSchemaViolated means that an operation would give its key a value that a schema refuses. It returns the index of that operation, and needs FormatVersion4.
	OutcomeSchemaViolated
	// OutcomeSchemaChanged means that the forwarding node validated the transaction against outdated schemas, and must do so again. It needs FormatVersion4.
	OutcomeSchemaChanged

	outcomeCount
)

// DecidesRequestID reports whether the outcome also holds for other attempts with the same request ID.
func (o Outcome) DecidesRequestID() bool {
	return o != OutcomeExpired && o != OutcomeTooManyIDs && o != OutcomeFutureCursor && o != OutcomeInvalid && o != OutcomeSchemaChanged
}

// RequestID is the hash of a client's request ID. The zero value means none.
type RequestID [16]byte

// IsZero reports whether the ID is unset.
func (id RequestID) IsZero() bool { return id == RequestID{} }

// RequestResult is what the request table keeps for one RequestID.
type RequestResult struct {
	Cursor uint64
	// Fingerprint is a hash of the transaction, which detects the reuse of an ID.
	Fingerprint uint32
	Outcome     Outcome
}

// Numbers holds what a request returns besides its outcome, as variable-length integers:
// the result of each increment, or the ID or TTL of a lease.
type Numbers []byte

// AppendNumber returns n followed by number.
func (n Numbers) AppendNumber(number int64) Numbers { return binary.AppendVarint(n, number) }

// Decode returns the numbers before the first malformed one.
func (n Numbers) Decode() (numbers []int64) {
	for number, size := binary.Varint(n); size > 0; number, size = binary.Varint(n) {
		numbers, n = append(numbers, number), n[size:]
	}
	return numbers
}
