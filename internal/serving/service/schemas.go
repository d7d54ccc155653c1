package service

import (
	"context"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/store"
)

// maxValidationCount bounds the attempts of one write. Each further one needs another change of its schemas within a commit's latency.
const maxValidationCount = 32

// ListSchemas returns the schemas that apply to some key under prefix. The caller must be allowed to read all those keys.
func (s *Service) ListSchemas(ctx context.Context, options ReadOptions, prefix []byte) (schemas []*schema.Schema, _ Header, err error) {
	header, err := s.Read(ctx, options, func(view View) error {
		keys := kv.NewPrefixRange(prefix)
		if err := checkReadable(view.access, keys); err != nil {
			return err
		}
		schemas = s.getSchemas().ListOverlapping(string(prefix))
		size := 0
		for _, listed := range schemas {
			size += len(listed.Prefix) + len(listed.Document)
		}
		return view.ReserveMemory(len(schemas), size)
	})
	return schemas, header, err
}

func (s *Service) getSchemas() *schema.Set { return s.schemas.GetSet(s.options.Store.GetHead().State) }

// writeValidated validates and forwards request, again for as long as the writer answers that the schemas
// have changed. The node has then applied the batch with that answer, and so has the new schemas.
func (s *Service) writeValidated(ctx context.Context, request forward.Request) (result forward.Result) {
	for range maxValidationCount {
		if err := s.validateValues(ctx, &request); err != nil {
			return forward.NewUnorderedResult(&request, err)
		}
		result = s.options.Forwarder.Write(ctx, request)
		if !errors.Is(result.Err, forward.ErrSchemaChanged) {
			break
		}
	}
	return s.explainViolation(request.Transaction, request.SchemaCheck, result)
}

// submitValidated is writeValidated for SubmitWrite. It releases grant before it calls onResult.
func (s *Service) submitValidated(ctx context.Context, request forward.Request, grant admission.Grant, onResult func(forward.Result)) {
	if err := s.validateValues(ctx, &request); err != nil {
		grant.Release()
		onResult(forward.NewUnorderedResult(&request, err))
		return
	}
	submitted := &submittedWrite{request: request, grant: grant}
	if grant.GetCost() > minPendingWriteSize {
		request.OnValuesReleased = submitted.releaseValues
	}
	s.options.Forwarder.Submit(request, func(result forward.Result) {
		if !errors.Is(result.Err, forward.ErrSchemaChanged) || submitted.lacksValues {
			submitted.grant.Release()
			onResult(s.explainViolation(submitted.request.Transaction, submitted.request.SchemaCheck, result))
			return
		}
		go func() { // This callback must not block.
			ctx, cancel := withDefaultTimeout(ctx)
			defer cancel()
			result := s.writeValidated(ctx, submitted.request)
			submitted.grant.Release()
			onResult(result)
		}()
	})
}

// validateValues sets request.SchemaCheck. The node itself refuses nothing: its schemas may be outdated, a rejected
// put may be in a branch that does not run, and an earlier attempt with the request's ID may have been saved.
func (s *Service) validateValues(ctx context.Context, request *forward.Request) (err error) {
	schemas := s.getSchemas()
	if request.Transaction == nil || schemas.IsEmpty() {
		request.SchemaCheck = schema.Check{}
		return nil
	}
	host := &validationHost{service: s, ctx: ctx, work: admission.StartBulkWork(ctx)}
	defer host.work.Finish()
	request.SchemaCheck, err = schemas.CheckTransaction(request.Transaction, host)
	for _, rejection := range request.SchemaCheck.Rejections {
		violation := rejection.Violation
		if rejection.KeptVersion != 0 && s.options.Permissions.GetAccess(ctx).CheckRead(kv.Range{Key: []byte(violation.Key)}) != nil {
			*violation = schema.Violation{Key: violation.Key, Prefix: violation.Prefix, Message: "the kept value, which the caller may not read, violates it"}
		}
	}
	return err
}

type validationHost struct {
	service *Service
	ctx     context.Context
	work    admission.BulkWork
	memory  admission.Grant
}

func (h *validationHost) AddCost(nanoseconds int) { h.work.AddCost(nanoseconds) }

func (h *validationHost) ReserveMemory(size int) (err error) {
	h.memory, err = h.service.options.Admission.BeginValidation(h.ctx, int64(size))
	return err
}

func (h *validationHost) ReleaseMemory() { h.memory.Release() }

// GetRecord returns an expired key too, because the writer's clock decides whether it exists.
func (h *validationHost) GetRecord(key []byte) (kv.Record, error) {
	saved := h.service.options.Store
	view := View{ctx: h.ctx, service: h.service, cursor: saved.GetHead().Cursor}
	record, err := saved.Get(key, view.cursor, nil)
	if errors.Is(err, store.ErrValueMissing) {
		fetchError := view.fetchMissingValues([][]byte{key})
		record, err = saved.Get(key, view.cursor, nil)
		err = view.convertMissingValue(err, fetchError)
	}
	return record, err
}

// explainViolation adds the key, the field and the rule to a refusal, of which the journal holds only the operation's index.
func (s *Service) explainViolation(transaction *txn.Transaction, check schema.Check, result forward.Result) forward.Result {
	if result.Err == nil || !errors.Is(result.Err, forward.ErrSchemaViolated) || len(result.Numbers) == 0 {
		return result
	}
	index, operations := int(result.Numbers[0]), txn.ListOperations(transaction)
	for _, rejection := range check.Rejections {
		if rejection.OperationIndex == index {
			result.Err = fmt.Errorf("%w: %w", result.Err, rejection.Violation)
			return result
		}
	}
	if index >= len(operations) {
		return result
	}
	operation := operations[index]
	if operation.Kind != txn.Kind_KIND_INCREMENT {
		result.Err = fmt.Errorf("%w: key %.256q violated one when its request ID was first used; use a new ID to write again", result.Err, operation.Key)
		return result
	}
	for applicable := range s.getSchemas().ListApplicable(operation.Key) {
		result.Err = fmt.Errorf("%w: %w", result.Err, &schema.Violation{Key: string(operation.Key), Prefix: applicable.Prefix, Message: applicable.DescribeSums()})
	}
	return result
}
