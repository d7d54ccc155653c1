package client

import (
	"bytes"
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// Transaction is an atomic write: the operations run in order, at one cursor, if
// all conditions hold, and none does otherwise.
type Transaction struct {
	Conditions []Condition
	Operations []Operation
	// IsPush raises the limits from 1,000 operations and 4 MiB to 10,000 and 5.5 MiB.
	// Each operation must be a put or a delete of one key. The changes are made in key order.
	IsPush bool
	// Unchanged, if not nil, is a further condition.
	Unchanged *PrefixState
	// ExcludedKeys, in key order, may change although Unchanged covers them. A node of an earlier release excludes none,
	// so the outcome is unknown if the attempts of one write reach nodes of both releases.
	ExcludedKeys []ExcludedKey
	// RequestID identifies the write across attempts and processes: a repeated
	// write returns the first outcome. By default the Client generates one.
	RequestID string
	// RetryAfterCursor is a cursor that was seen before RequestID was first sent, the
	// same in every attempt. It lets the cluster detect an ID that it has since forgotten.
	// Without it the cluster keeps RequestID for 24 hours, within a quota for each client.
	RetryAfterCursor uint64
}

// Condition holds if Key has exactly Version. Version 0 means absent.
type Condition struct {
	Key     string
	Version uint64
}

// PrefixState holds if no key under Prefix was put or deleted after Cursor, apart from one that was created and deleted again.
type PrefixState struct {
	Prefix string
	Cursor uint64
	// KeyCount is the number of keys under Prefix at Cursor.
	KeyCount uint64
}

// ExcludedKey is a key that exists under a PrefixState's Prefix at its Cursor.
type ExcludedKey struct {
	Key string
	// Index is the number of keys under Prefix that precede Key at Cursor.
	Index uint64
}

// Operation is one change of a Transaction.
type Operation struct {
	Type  api.OperationType
	Key   string
	Value []byte
	// TTL belongs to NewPutWithTTL, and Delta to NewIncrement.
	TTL   time.Duration
	Delta int64
}

// Result describes a saved transaction.
type Result struct {
	Cursor uint64
	// Values holds the result of each increment, in order.
	Values []int64
}

// NewPut returns the operation that sets key to value. It makes the key permanent, unless the
// transaction has a condition on the key's version: such an edit keeps the key's TTL or etcd lease.
func NewPut(key string, value []byte) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: key, Value: value}
}

// NewPutWithTTL returns the operation that sets key to value, and deletes it
// once ttl has passed, unless it is put again first. ttl must be positive.
func NewPutWithTTL(key string, value []byte, ttl time.Duration) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_PUT_WITH_TTL, Key: key, Value: value, TTL: ttl}
}

// NewPutKeepingTTL returns the operation that sets key to value, and keeps its TTL or etcd lease.
// If the key is absent, perhaps because it has expired, the write fails with ErrConditionFailed.
func NewPutKeepingTTL(key string, value []byte) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_PUT_KEEPING_TTL, Key: key, Value: value}
}

// NewPermanentPut returns the operation that sets key to value, and removes its TTL or etcd lease even under a condition.
func NewPermanentPut(key string, value []byte) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_PUT_PERMANENT, Key: key, Value: value}
}

// NewIncrement returns the operation that adds delta to the decimal integer in key.
// An absent key is 0, and an existing one keeps its TTL.
func NewIncrement(key string, delta int64) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_INCREMENT, Key: key, Delta: delta}
}

// NewDelete returns the operation that removes key.
func NewDelete(key string) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_DELETE, Key: key}
}

// NewDeletePrefix returns the operation that removes every key under prefix,
// which must not be empty.
func NewDeletePrefix(prefix string) Operation {
	return Operation{Type: api.OperationType_OPERATION_TYPE_DELETE_PREFIX, Key: prefix}
}

// Put sets key to value and returns the key's new version. See Transact.
func (c *Client) Put(ctx context.Context, key string, value []byte) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{Operations: []Operation{NewPut(key, value)}})
}

// PutWithTTL is Put for a key that is deleted once ttl has passed. See NewPutWithTTL.
func (c *Client) PutWithTTL(ctx context.Context, key string, value []byte, ttl time.Duration) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{Operations: []Operation{NewPutWithTTL(key, value, ttl)}})
}

// PutKeepingTTL is Put for an existing key that keeps its TTL. See NewPutKeepingTTL.
func (c *Client) PutKeepingTTL(ctx context.Context, key string, value []byte) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{Operations: []Operation{NewPutKeepingTTL(key, value)}})
}

// Increment adds delta to key and returns the sum. It is refused if the value
// is not a decimal integer, or the sum overflows. See NewIncrement and Transact.
func (c *Client) Increment(ctx context.Context, key string, delta int64) (value int64, err error) {
	result, err := c.TransactWithResult(ctx, Transaction{Operations: []Operation{NewIncrement(key, delta)}})
	if len(result.Values) > 0 {
		value = result.Values[0]
	}
	return value, err
}

// PutIfVersion sets key to value if the key has the given version (0: is
// absent), and otherwise fails with ErrConditionFailed. The key keeps its TTL. See Transact.
func (c *Client) PutIfVersion(ctx context.Context, key string, value []byte, version uint64) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{
		Conditions: []Condition{{Key: key, Version: version}},
		Operations: []Operation{NewPut(key, value)},
	})
}

// Delete removes key, if it exists. See Transact.
func (c *Client) Delete(ctx context.Context, key string) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{Operations: []Operation{NewDelete(key)}})
}

// DeletePrefix atomically removes every key under prefix. See Transact.
func (c *Client) DeletePrefix(ctx context.Context, prefix string) (cursor uint64, err error) {
	return c.Transact(ctx, Transaction{Operations: []Operation{NewDeletePrefix(prefix)}})
}

// Transact returns the cursor at which the transaction was saved. Any error is a
// *WriteError, and matches either ErrRefused or ErrUnknown.
func (c *Client) Transact(ctx context.Context, transaction Transaction) (cursor uint64, err error) {
	result, err := c.TransactWithResult(ctx, transaction)
	return result.Cursor, err
}

// TransactWithResult is Transact that also returns the results of increments.
func (c *Client) TransactWithResult(ctx context.Context, transaction Transaction) (Result, error) {
	return c.sendWrite(ctx, encodeTransaction(transaction))
}

func (c *Client) sendWrite(ctx context.Context, request *api.TransactRequest) (result Result, err error) {
	done := make(chan struct{})
	c.writes.submitWrite(ctx, request, func(saved Result, writeError error) {
		result, err = saved, writeError
		close(done)
	})
	<-done
	return result, err
}

// TransactAsync copies the transaction, queues it, and later passes the results
// of Transact to callback, exactly once. It blocks only while 256 MiB of writes
// are pending. Pending writes may be saved in any order.
//
// The callback delays other results while it runs, and must not call methods of
// the Client that wait.
func (c *Client) TransactAsync(ctx context.Context, transaction Transaction, callback func(cursor uint64, err error)) {
	c.writes.submitWrite(ctx, encodeTransaction(transaction), func(result Result, err error) { callback(result.Cursor, err) })
}

// encodeTransaction returns a request that shares no memory with transaction,
// because the request may still be serialized after its context has ended.
func encodeTransaction(transaction Transaction) *api.TransactRequest {
	request := &api.TransactRequest{
		Conditions: make([]*api.Condition, len(transaction.Conditions)),
		Operations: make([]*api.Operation, len(transaction.Operations)),
		Push:       transaction.IsPush,
		Options: &api.WriteOptions{
			RequestId:        transaction.RequestID,
			RetryAfterCursor: transaction.RetryAfterCursor,
		},
	}
	for i, condition := range transaction.Conditions {
		request.Conditions[i] = &api.Condition{Key: []byte(condition.Key), Version: condition.Version}
	}
	if state := transaction.Unchanged; state != nil {
		unchanged := &api.PrefixState{Prefix: []byte(state.Prefix), Cursor: state.Cursor, KeyCount: state.KeyCount}
		for _, excluded := range transaction.ExcludedKeys {
			unchanged.ExcludedKeys = append(unchanged.ExcludedKeys, &api.ExcludedKey{Key: []byte(excluded.Key), Index: excluded.Index})
		}
		request.Conditions = append(request.Conditions, &api.Condition{Unchanged: unchanged})
	}
	for i, operation := range transaction.Operations {
		request.Operations[i] = &api.Operation{
			Type:  operation.Type,
			Key:   []byte(operation.Key),
			Value: bytes.Clone(operation.Value),
		}
		if operation.TTL > 0 {
			request.Operations[i].TtlMs = uint64((operation.TTL-1)/time.Millisecond) + 1
		}
		if operation.Type == api.OperationType_OPERATION_TYPE_INCREMENT {
			request.Operations[i].By = new(operation.Delta)
		}
	}
	return request
}

func decodeResult(response *api.WriteResponse) Result {
	result := Result{Cursor: response.Cursor}
	for _, text := range response.Values {
		value, _ := strconv.ParseInt(text, 10, 64) // The node has formatted it.
		result.Values = append(result.Values, value)
	}
	return result
}

// checkLimits rejects a request that a node would reject as a whole message. That
// would fail the stream, and with it the other writes, on every retry. The node
// checks everything else.
func checkLimits(request *api.TransactRequest) error {
	const maxEncodingOverhead = 256 << 10
	maxOperationCount, maxSize := kv.GetTransactionLimits(request.Push)
	if count := max(len(request.Conditions), len(request.Operations)); count > maxOperationCount {
		return fmt.Errorf("transaction has %d operations or conditions; the limit is %d", count, maxOperationCount)
	}
	if size := request.SizeVT(); size > maxSize+maxEncodingOverhead {
		return fmt.Errorf("transaction has %d bytes; the limit is %d", size, maxSize)
	}
	return nil
}
