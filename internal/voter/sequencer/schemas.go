package sequencer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The writer parses no value. The forwarding node validates, and the writer makes sure that
// it did so against the schemas that precede the write in the order.

var (
	errSchemaChanged      = errors.New("the write was validated against outdated schemas")
	errSchemasNeedUpgrade = errors.New("schemas need format version 4; run tidemark admin upgrade")
)

// schemaViolationError names no key and no value, because it enters the journal (P2).
type schemaViolationError struct{ operationIndex int }

func (e schemaViolationError) Error() string {
	return fmt.Sprintf("operation %d violates a schema", e.operationIndex)
}

// checkSchemas returns errSchemaChanged, a schemaViolationError or nil for the operations that e has executed.
func (e *executor) checkSchemas(write *peerpb.ForwardedWrite) error {
	schemas := e.schemas.GetSet(e.builder.GetCluster().State)
	if schemas.IsEmpty() {
		return nil
	}
	isOutdated := write.SchemaVersion != schemas.GetVersion()
	rejectedPuts, sums := findRejectedPuts(write), e.numbers.Decode()
	for _, operation := range e.operations {
		isViolation := false
		switch operation.Kind {
		case txn.Kind_KIND_INCREMENT:
			for applicable := range schemas.ListApplicable(operation.Key) {
				isViolation = isViolation || !applicable.AllowsSum(sums[0])
			}
			sums = sums[1:]
		case txn.Kind_KIND_PUT:
			rejected := rejectedPuts[operation]
			// A refusal must not follow from a schema that was replaced or deleted either.
			if isOutdated && (rejected != nil || schemas.HasNewerSchema(operation.Key, write.SchemaVersion)) {
				return errSchemaChanged
			}
			isViolation = rejected != nil && (!operation.KeepValue || e.hadVersion(operation.Key, rejected.KeptVersion))
		}
		if isViolation {
			return schemaViolationError{slices.Index(txn.ListOperations(write.GetTransaction()), operation)}
		}
	}
	return nil
}

// NeedsRevalidation reports whether the write with sequence in session was ordered with OutcomeSchemaChanged.
// A resent copy gets the answer of the first, whatever the schemas are by then (K1081).
func (s *Sequencer) NeedsRevalidation(session, sequence uint64) bool {
	window := s.duplicates.sessions[session]
	return window != nil && window.outdated.hasBit(sequence-window.firstSequence)
}

func findRejectedPuts(write *peerpb.ForwardedWrite) map[*txn.Operation]*peerpb.RejectedPut {
	if len(write.RejectedPuts) == 0 {
		return nil
	}
	operations, byOperation := txn.ListOperations(write.GetTransaction()), map[*txn.Operation]*peerpb.RejectedPut{}
	for _, rejected := range write.RejectedPuts {
		if int(rejected.OperationIndex) < len(operations) {
			byOperation[operations[rejected.OperationIndex]] = rejected
		}
	}
	return byOperation
}

// hadVersion reports whether key had version before the transaction.
func (e *executor) hadVersion(key []byte, version uint64) bool {
	metadata, err := e.state.getMetadata(key)
	return err != nil || metadata.Version == version
}

// checkSchemaUpdate returns an error if update sets a schema that cluster cannot take.
func checkSchemaUpdate(cluster batch.Cluster, update *peerpb.StateUpdate) error {
	if !slices.ContainsFunc(update.Changes, func(row *peerpb.StateRow) bool { return row.Table == uint32(clusterstate.Schemas) }) {
		return nil
	}
	if !cluster.GetFeatures().HasSchemas {
		return errSchemasNeedUpgrade
	}
	return schema.CheckLimits(cluster.State.ApplyChanges(peerpb.DecodeStateRows(update.Changes)...))
}

// describeSchemaRow holds the whole document, so that an administrator can recover a replaced schema.
func describeSchemaRow(row clusterstate.Change) string {
	if row.Value == "" {
		return fmt.Sprintf("delete the schema of %q", row.Key)
	}
	return fmt.Sprintf("set the schema of %q to %s", row.Key, schema.DecodeRow(row).Document)
}
