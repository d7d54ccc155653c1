package schema

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
)

const (
	// maxDepth bounds the nesting of objects and arrays.
	maxDepth = 64
	// maxNumberSize bounds the characters of a number, and maxExponent the magnitude of its exponent,
	// because the library computes with exact fractions. They admit every float64.
	maxNumberSize, maxExponent = 100, 324
	// maxPooledSize keeps the buffers of a large value out of parsers.
	maxPooledSize = 64 << 10
	whiteSpace    = " \t\r\n"
)

// parsedValue is a JSON text in the types that the library validates.
type parsedValue struct {
	root any
	// nodeCount counts the values at all depths, and depthSum adds their depths.
	nodeCount, depthSum int
}

// parser keeps numbers exact, and refuses a repeated name, of which a reader of the value might use another occurrence than the validator.
type parser struct {
	input   bytes.Buffer
	decoder jsontext.Decoder
	// text is a copy of the input, which all strings without an escape share.
	text   string
	parsed parsedValue
}

var parsers = sync.Pool{New: func() any { return new(parser) }}

// parseJSON parses a value that is nested in depth objects and arrays.
func parseJSON(data []byte, depth int) (parsedValue, error) {
	p := parsers.Get().(*parser)
	p.input, p.text = *bytes.NewBuffer(data), string(data)
	p.decoder.Reset(&p.input)
	parsed, err := p.readText(depth)
	if len(data) <= maxPooledSize {
		p.text, p.parsed = "", parsedValue{}
		parsers.Put(p)
	}
	return parsed, err
}

func (p *parser) readText(depth int) (_ parsedValue, err error) {
	p.parsed.root, err = p.readValue(depth)
	if errors.Is(err, io.EOF) {
		return parsedValue{}, errors.New("it is empty")
	}
	if err != nil {
		return parsedValue{}, p.describeError(err)
	}
	if strings.Trim(p.text[p.decoder.InputOffset():], whiteSpace) != "" {
		return parsedValue{}, p.describeError(errors.New("text follows the first value"))
	}
	return p.parsed, nil
}

func (p *parser) describeError(err error) error {
	offset, field := p.decoder.InputOffset(), p.decoder.StackPointer()
	if syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err); isSyntaxError {
		offset, field, err = syntaxError.ByteOffset, syntaxError.JSONPointer, syntaxError.Err
	}
	lineNumber := 1 + strings.Count(p.text[:min(int(offset), len(p.text))], "\n")
	return fmt.Errorf("line %d, field %.256q: %w", lineNumber, field, err)
}

func (p *parser) readValue(depth int) (any, error) {
	p.parsed.nodeCount++
	p.parsed.depthSum += depth
	switch kind := p.decoder.PeekKind(); {
	case kind == '"':
		return p.readString()
	case kind == '0':
		return p.readNumber()
	case depth == maxDepth && (kind == '{' || kind == '['):
		return nil, fmt.Errorf("the nesting exceeds %d levels", maxDepth)
	}
	token, err := p.decoder.ReadToken()
	switch token.Kind() {
	case '{':
		return p.readObject(depth + 1)
	case '[':
		return p.readArray(depth + 1)
	case 't', 'f':
		return token.Bool(), nil
	}
	return nil, err
}

func (p *parser) readLiteral() (string, error) {
	literal, err := p.decoder.ReadValue()
	end := int(p.decoder.InputOffset())
	return p.text[end-len(literal) : end], err
}

func (p *parser) readString() (string, error) {
	literal, err := p.readLiteral()
	if err != nil {
		return "", err
	}
	if !strings.Contains(literal, `\`) {
		return literal[1 : len(literal)-1], nil
	}
	unquoted, err := jsontext.AppendUnquote(nil, literal)
	return string(unquoted), err
}

func (p *parser) readNumber() (json.Number, error) {
	literal, err := p.readLiteral()
	return json.Number(literal), cmp.Or(err, checkNumberSize(literal))
}

func checkNumberSize(literal string) error {
	exponent := 0
	if exponentIndex := strings.IndexAny(literal, "eE"); exponentIndex >= 0 {
		exponent, _ = strconv.Atoi(literal[exponentIndex+1:]) // An overflow gives the nearest int.
	}
	if len(literal) > maxNumberSize || exponent < -maxExponent || exponent > maxExponent {
		return fmt.Errorf("a number has over %d characters, or an exponent outside %d to %d", maxNumberSize, -maxExponent, maxExponent)
	}
	return nil
}

func (p *parser) readObject(depth int) (map[string]any, error) {
	object := map[string]any{}
	for p.decoder.PeekKind() != '}' {
		name, err := p.readString()
		if err != nil {
			return nil, err
		}
		object[name], err = p.readValue(depth)
		if err != nil {
			return nil, err
		}
	}
	_, err := p.decoder.ReadToken()
	return object, err
}

func (p *parser) readArray(depth int) ([]any, error) {
	array := make([]any, 0, 4)
	for p.decoder.PeekKind() != ']' {
		element, err := p.readValue(depth)
		if err != nil {
			return nil, err
		}
		array = append(array, element)
	}
	_, err := p.decoder.ReadToken()
	return array, err
}
