package jsonl

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/textfile"
)

// maxTransactionFileSize admits the largest transaction with every byte escaped.
const maxTransactionFileSize = 7 * kv.MaxTransactionSize

type transactionFile struct {
	Conditions optional[[]condition] `json:"conditions"`
	Operations []operation           `json:"operations"`
}

type condition struct {
	Key
	Version *uint64 `json:"version"`
}

type operation struct {
	Type string `json:"type"`
	Record
	TTL     optional[string] `json:"ttl"`
	KeepTTL optional[bool]   `json:"keep_ttl"`
	By      optional[int64]  `json:"by"`
}

// optional is a field that may be absent, but not null. A null mostly comes from a
// variable that a script did not set, and the field's default is then the wrong guess.
type optional[T any] struct {
	value T
	isSet bool
}

// UnmarshalJSONFrom implements json.UnmarshalerFrom.
func (o *optional[T]) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() == 'n' {
		return errors.Join(decoder.SkipValue(), errors.New("it is null; give it a value, or omit it"))
	}
	o.isSet = true
	return json.UnmarshalDecode(decoder, &o.value)
}

// ReadTransaction decodes a file that holds one transaction.
func ReadTransaction(input io.Reader) (transaction client.Transaction, err error) {
	data, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), maxTransactionFileSize+1))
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
	for i, condition := range file.Conditions.value {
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
	operationType := strings.ToLower(o.Type)
	switch operationType {
	case "put":
		decoded, err = o.decodePut(key)
	case "increment":
		decoded = client.NewIncrement(key, 1)
		if o.By.isSet {
			decoded.Delta = o.By.value
		}
	case "delete":
		decoded = client.NewDelete(key)
	case "delete_prefix":
		decoded = client.NewDeletePrefix(key)
	default:
		return decoded, fmt.Errorf(`"type" is %q, expected put, increment, delete or delete_prefix`, o.Type)
	}
	if (o.TTL.isSet || o.KeepTTL.isSet) && operationType != "put" || o.By.isSet && operationType != "increment" {
		return decoded, fmt.Errorf(`"type" is %q, but only put takes "ttl" or "keep_ttl", and only increment takes "by"`, o.Type)
	}
	if o.IsSet() && operationType != "put" {
		return decoded, fmt.Errorf("%s takes no value", o.Type)
	}
	return decoded, err
}

func (o operation) decodePut(key string) (client.Operation, error) {
	value, err := o.DecodeValue()
	switch {
	case o.TTL.isSet && o.KeepTTL.isSet:
		return client.Operation{}, errors.New(`both "ttl" and "keep_ttl" are set`)
	case o.KeepTTL.value:
		return client.NewPutKeepingTTL(key, value), err
	case o.KeepTTL.isSet:
		return client.NewPermanentPut(key, value), err
	case err != nil || !o.TTL.isSet:
		return client.NewPut(key, value), err
	}
	ttl, err := time.ParseDuration(o.TTL.value)
	if err != nil || ttl <= 0 {
		return client.Operation{}, fmt.Errorf(`"ttl" is %q, expected a positive duration such as "90s" or "1h"`, o.TTL.value)
	}
	return client.NewPutWithTTL(key, value, ttl), nil
}
