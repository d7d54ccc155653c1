package jsonl

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// maxTransactionFileSize admits the largest transaction with every byte escaped.
const maxTransactionFileSize = 7 * kv.MaxTransactionSize

type transactionFile struct {
	Conditions []struct {
		Key
		Version *uint64 `json:"version"`
	} `json:"conditions"`
	Operations []operation `json:"operations"`
}

type operation struct {
	Type string `json:"type"`
	Record
}

// ReadTransaction decodes a file that holds one transaction.
func ReadTransaction(input io.Reader) (transaction client.Transaction, err error) {
	data, err := io.ReadAll(io.LimitReader(newTextReader(input), maxTransactionFileSize+1))
	if err != nil {
		return transaction, err
	}
	if len(data) > maxTransactionFileSize {
		return transaction, fmt.Errorf("longer than %d bytes; the limit of a transaction is %d", maxTransactionFileSize, kv.MaxTransactionSize)
	}
	var file transactionFile
	if err := Unmarshal(data, &file); err != nil {
		return transaction, err
	}
	if len(file.Operations) == 0 {
		return transaction, errors.New(`"operations" is missing or empty`)
	}
	for i, condition := range file.Conditions {
		key, err := condition.DecodeKey()
		if err == nil && condition.Version == nil {
			err = errors.New(`"version" is missing`)
		}
		if err != nil {
			return transaction, fmt.Errorf("condition %d: %w", i+1, err)
		}
		transaction.Conditions = append(transaction.Conditions, client.Condition{Key: key, Version: *condition.Version})
	}
	for i, operation := range file.Operations {
		decoded, err := operation.decodeOperation()
		if err != nil {
			return transaction, fmt.Errorf("operation %d: %w", i+1, err)
		}
		transaction.Operations = append(transaction.Operations, decoded)
	}
	return transaction, nil
}

func (o operation) decodeOperation() (decoded client.Operation, err error) {
	key, err := o.DecodeKey()
	if err != nil {
		return decoded, err
	}
	switch strings.ToLower(o.Type) {
	case "put":
		value, err := o.DecodeValue()
		return client.NewPut(key, value), err
	case "delete":
		decoded = client.NewDelete(key)
	case "delete_prefix":
		decoded = client.NewDeletePrefix(key)
	default:
		return decoded, fmt.Errorf(`"type" is %q, expected put, delete or delete_prefix`, o.Type)
	}
	if o.IsSet() {
		return decoded, fmt.Errorf("%s takes no value", o.Type)
	}
	return decoded, nil
}
