package migration

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// batcher joins operations into transactions, and starts them in writes.
type batcher struct {
	ctx         context.Context
	destination *client.Client
	writes      *errgroup.Group
	operations  []client.Operation
	size        int
}

// addOperations keeps operations in one transaction, unless they exceed its limits by themselves.
func (b *batcher) addOperations(operations ...client.Operation) {
	size := 0
	for _, operation := range operations {
		size += len(operation.Key) + len(operation.Value)
	}
	if len(b.operations)+len(operations) > kv.MaxOperationCount || b.size+size > kv.MaxTransactionSize {
		b.flushOperations()
	}
	if half := len(operations) / 2; half > 0 && (len(operations) > kv.MaxOperationCount || size > kv.MaxTransactionSize) {
		b.addOperations(operations[:half]...)
		b.addOperations(operations[half:]...)
		return
	}
	b.operations, b.size = append(b.operations, operations...), b.size+size
}

func (b *batcher) flushOperations() {
	operations := b.operations
	if b.operations, b.size = nil, 0; len(operations) == 0 {
		return
	}
	b.writes.Go(func() error {
		ctx, cancel := context.WithTimeout(b.ctx, Timeout)
		defer cancel()
		for ctx.Err() == nil {
			_, err := b.destination.Transact(ctx, client.Transaction{Operations: operations})
			if err == nil {
				return nil
			}
			if refusal, _ := errors.AsType[*client.WriteError](err); refusal == nil || refusal.Code != api.WriteCode_WRITE_CODE_WRITER_CHANGED {
				return fmt.Errorf("write %d keys from %q on: %w", len(operations), operations[0].Key, err)
			}
		}
		return ctx.Err()
	})
}
