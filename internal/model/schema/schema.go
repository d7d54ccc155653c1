// Package schema holds the JSON Schemas of prefixes, which are rows of clusterstate.Schemas, and validates values against them.
//
// The key of a row is the prefix. Its value is the sized list of the integers that an increment may produce,
// as pairs of signed variable-length integers, followed by the schema's JSON text without white space.
package schema

import (
	"encoding/binary"
	"fmt"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// Limits on schemas. Sizes are in bytes.
const (
	// MaxFileSize bounds a schema with its white space, and MaxDocumentSize without.
	MaxFileSize     = 1 << 20
	MaxDocumentSize = 128 << 10
	// MaxCount and MaxTotalSize bound the rows of a cluster.
	MaxCount     = 1000
	MaxTotalSize = 2 << 20
	// MaxNestedCount bounds the schemas that apply to one key.
	MaxNestedCount = 4
)

// Schema is safe for concurrent use.
type Schema struct {
	Prefix   string
	Document string
	// version is that of the row, or 0.
	version  uint64
	integers []integerRange
	// validators is filled on demand, so the writer and the nodes that take no write under Prefix compile nothing.
	validators sync.Pool
}

// New returns an error that names the cause unless document is a schema within the limits.
func New(prefix string, document []byte) (*Schema, error) {
	if len(prefix) > kv.MaxKeySize {
		return nil, fmt.Errorf("prefix has %d bytes; the limit is %d", len(prefix), kv.MaxKeySize)
	}
	if len(document) > MaxFileSize {
		return nil, fmt.Errorf("the schema has over %d bytes", MaxFileSize)
	}
	compiled, err := compileValidator(document)
	if err != nil {
		return nil, err
	}
	compact := jsontext.Value(document).Clone()
	if err := compact.Compact(); err != nil {
		return nil, err
	}
	if len(compact) > MaxDocumentSize {
		return nil, fmt.Errorf("the schema has %d bytes without white space; the limit is %d", len(compact), MaxDocumentSize)
	}
	s := &Schema{Prefix: prefix, Document: string(compact), integers: compiled.findIntegerRanges()}
	s.validators.Put(compiled)
	return s, nil
}

// EncodeRow returns the change that sets s.
func (s *Schema) EncodeRow() clusterstate.Change {
	var integers []byte
	for _, r := range s.integers {
		integers = binary.AppendVarint(binary.AppendVarint(integers, r.first), r.last)
	}
	return clusterstate.Change{Table: clusterstate.Schemas, Key: s.Prefix, Value: string(wire.AppendSized(nil, integers)) + s.Document}
}

// DecodeRow is the inverse of EncodeRow. A malformed row gives a schema that no value meets.
func DecodeRow(row clusterstate.Change) *Schema {
	decoder := wire.NewDecoder([]byte(row.Value), 0)
	integers := decoder.ReadSized()
	s := &Schema{Prefix: row.Key, Document: row.Value[decoder.GetOffset():], version: row.Version}
	for len(integers) > 0 {
		first, firstSize := binary.Varint(integers)
		last, lastSize := binary.Varint(integers[max(0, firstSize):])
		if firstSize <= 0 || lastSize <= 0 {
			break
		}
		s.integers, integers = append(s.integers, integerRange{first, last}), integers[firstSize+lastSize:]
	}
	return s
}

// validate returns the cost that it used, and an input of newViolation or nil.
func (s *Schema) validate(value []byte, maxErrorCount int) (cost int, err error) {
	compiled, isPooled := s.validators.Get().(*validator)
	if !isPooled {
		compiled, err = compileValidator([]byte(s.Document))
		if err != nil {
			return 0, err
		}
	}
	defer s.validators.Put(compiled)
	return compiled.validate(value, maxErrorCount)
}
