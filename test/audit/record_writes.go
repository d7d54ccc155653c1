package main

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

const (
	saved           = api.Outcome_OUTCOME_SAVED
	refused         = api.Outcome_OUTCOME_REFUSED
	unknown         = api.Outcome_OUTCOME_UNKNOWN
	conditionFailed = api.WriteCode_WRITE_CODE_CONDITION_FAILED
)

// pendingWrite is a Write with the request that it describes.
type pendingWrite struct {
	*Write
	transaction client.Transaction
}

func (w *pendingWrite) addPut(key Key, value []byte) {
	w.Puts = append(w.Puts, newItem(key.String(), 0, value))
	w.transaction.Operations = append(w.transaction.Operations, client.NewPut(key.String(), value))
}

func (w *pendingWrite) addDelete(keys KeyRange) {
	operation := client.NewDeletePrefix(keys.getPrefix())
	if keys.Size == 1 {
		operation = client.NewDelete(keys.First.String())
	}
	w.Deletes = append(w.Deletes, keys)
	w.transaction.Operations = append(w.transaction.Operations, operation)
}

func (w *pendingWrite) addCondition(key Key, version uint64) {
	w.Conditions = append(w.Conditions, Item{Key: key, Version: version})
	w.transaction.Conditions = append(w.transaction.Conditions, client.Condition{Key: key.String(), Version: version})
}

// generateValue returns unique JSON or random bytes: about 1 KiB, and rarely up to 1 MiB.
func (r *recorder) generateValue() []byte {
	size := 512 + rand.N(1024)
	if rand.N(2000) == 0 {
		size = 1<<(6+rand.N(15)) - rand.N(2)
	}
	value := make([]byte, size)
	if rand.N(2) == 0 {
		_, _ = cryptorand.Read(value) // It never fails.
		return value
	}
	field := fmt.Sprintf("%x", sha256.Sum256([]byte{byte(r.getTime() / (3 * time.Second))}))
	value = fmt.Appendf(value[:0], `{"id":"%016x","rules":[`, rand.Uint64())
	for len(value) < size-150 {
		value = fmt.Appendf(value, `{"service":"service-%d","action":"allow","methods":["GET"],"%s":%d},`, rand.N(40_000), field, rand.N(9000))
	}
	return append(value, "{}]}"...)
}

func (r *recorder) generateWrite() *pendingWrite {
	w, key := &pendingWrite{Write: &Write{}}, r.pickKey()
	switch percentile := rand.N(100); {
	case percentile < 4:
		w.addDelete(KeyRange{key, 1})
	case percentile < 5: // Replace the keys under a prefix. The first value must never appear.
		w.transaction.Operations = append(w.transaction.Operations, client.NewPut(key.String(), r.generateValue()))
		w.addDelete(getEnclosingRange(key, 10))
		w.addPut(key, r.generateValue())
	case percentile < 7: // Create a key, if it is absent.
		w.addCondition(key, 0)
		w.addPut(key, r.generateValue())
	case percentile < 10:
		keys := []Key{key, r.pickKey(), r.pickKey(), r.pickKey()}
		slices.Sort(keys)
		for index, key := range slices.Compact(keys) {
			if index == 0 {
				w.addDelete(KeyRange{key, 1})
			} else {
				w.addPut(key, r.generateValue())
			}
		}
	default:
		w.addPut(key, r.generateValue())
	}
	return w
}

// incrementCounter reads a hot key and writes its number plus 1, on the condition
// that its version is unchanged.
func (r *recorder) incrementCounter() {
	key := firstCounterKey + rand.N[Key](counterCount)
	read := &Read{Ranges: []KeyRange{{key, 1}}}
	value, err := r.sendRead(read, r.pickNode(), readWithClient)
	if err != nil {
		return
	}
	w := &pendingWrite{Write: &Write{CounterValue: 1}}
	var version uint64
	if len(read.Items) > 0 {
		// A malformed value parses as 0, and the verifier reports its read.
		digits, _, _ := bytes.Cut(value, []byte(" "))
		number, _ := strconv.ParseUint(string(digits), 10, 64)
		w.CounterValue, version = number+1, read.Items[0].Version
	}
	w.addCondition(key, version)
	w.addPut(key, fmt.Appendf(nil, "%d %016x", w.CounterValue, rand.Uint64()))
	r.sendWrite(w)
}

// sendWrite submits w through a random API, and repeats it while its request ID
// can resolve an unknown outcome.
func (r *recorder) sendWrite(w *pendingWrite) {
	defer appendToHistory(r, &r.history.Writes, w.Write)
	send := sendClientWrite
	switch percentile := rand.N(100); {
	case percentile < 5 && len(w.transaction.Operations) == 1:
		// The etcd API has no request IDs. A key that nothing else changes shows in
		// the final lists whether the write was saved, and at which cursor.
		receipt := firstReceiptKey + Key(r.recorderIndex*receiptCount) + Key(r.usedReceipts.Add(1))
		w.addPut(receipt, []byte(cryptorand.Text()))
		r.recordAttempt(w, sendEtcdWrite)
		return
	case percentile < 15:
		send = sendNativeWrite
		w.transaction.RequestID, w.transaction.RetryAfterCursor = cryptorand.Text(), r.latestCursor.Load()
	}
	w.HasRequestID = true
	attempt := r.recordAttempt(w, send)
	for deadline := time.Now().Add(recoveryTimeout); attempt.Outcome == unknown && time.Now().Before(deadline); {
		time.Sleep(200 * time.Millisecond)
		attempt = r.recordAttempt(w, send)
	}
	if w.transaction.RequestID != "" && (attempt.Outcome == saved || attempt.Code == conditionFailed) && rand.N(10) == 0 {
		r.recordAttempt(w, send) // A duplicate must get the same outcome.
	}
}

// writeFunction submits w to n once, and returns the Source of the response.
type writeFunction func(ctx context.Context, n *node, w *pendingWrite) (string, *api.WriteResponse)

func (r *recorder) recordAttempt(w *pendingWrite, send writeFunction) Attempt {
	ctx, cancel := context.WithTimeout(context.Background(), callTimeout)
	defer cancel()
	start := r.getTime()
	source, response := send(ctx, r.pickNode(), w)
	attempt := Attempt{Response{Source: source, Start: start}, response.GetOutcome(), response.GetCode()}
	r.finishResponse(&attempt.Response, response.GetCursor())
	w.Attempts = append(w.Attempts, attempt)
	return attempt
}

func sendClientWrite(ctx context.Context, n *node, w *pendingWrite) (string, *api.WriteResponse) {
	cursor, err := n.failover.Transact(ctx, w.transaction)
	failure, hasFailed := errors.AsType[*client.WriteError](err)
	if !hasFailed {
		return n.failoverName, &api.WriteResponse{Outcome: saved, Cursor: cursor}
	}
	if failure.Outcome == unknown {
		w.transaction.RequestID, w.transaction.RetryAfterCursor = failure.RequestID, failure.RetryAfterCursor
	}
	return n.failoverName, &api.WriteResponse{Outcome: failure.Outcome, Code: failure.Code, Cursor: failure.Cursor}
}

func sendNativeWrite(ctx context.Context, n *node, w *pendingWrite) (string, *api.WriteResponse) {
	request := &api.TransactRequest{Options: &api.WriteOptions{
		RequestId: w.transaction.RequestID, RetryAfterCursor: w.transaction.RetryAfterCursor, FirstAttempt: len(w.Attempts) == 0,
	}}
	for _, condition := range w.transaction.Conditions {
		request.Conditions = append(request.Conditions, &api.Condition{Key: []byte(condition.Key), Version: condition.Version})
	}
	for _, operation := range w.transaction.Operations {
		request.Operations = append(request.Operations, &api.Operation{Type: operation.Type, Key: []byte(operation.Key), Value: operation.Value})
	}
	if len(w.Attempts) == 0 && rand.N(10) == 0 { // Abandon the call while the write is in flight.
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, rand.N(100*time.Millisecond))
		defer cancel()
	}
	response, _ := n.native.Transact(ctx, request) // The outcome of a nil response is unknown.
	return n.address, response
}

func sendEtcdWrite(ctx context.Context, n *node, w *pendingWrite) (string, *api.WriteResponse) {
	var compares []clientv3.Cmp
	for _, condition := range w.transaction.Conditions {
		compares = append(compares, clientv3.Compare(clientv3.ModRevision(condition.Key), "=", int64(condition.Version)))
	}
	var operations []clientv3.Op
	for _, operation := range w.transaction.Operations {
		if operation.Type == api.OperationType_OPERATION_TYPE_PUT {
			operations = append(operations, clientv3.OpPut(operation.Key, string(operation.Value)))
		} else {
			operations = append(operations, clientv3.OpDelete(operation.Key))
		}
	}
	response, err := n.etcd.Txn(ctx).If(compares...).Then(operations...).Commit()
	switch {
	case status.Code(err) == codes.Aborted:
		return n.address, &api.WriteResponse{Outcome: refused}
	case err != nil:
		return n.address, nil
	case !response.Succeeded:
		return n.address, &api.WriteResponse{Outcome: refused, Code: conditionFailed, Cursor: uint64(response.Header.Revision)}
	}
	return n.address, &api.WriteResponse{Outcome: saved, Cursor: uint64(response.Header.Revision)}
}
