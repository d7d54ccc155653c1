package schema

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// scanner accepts a value without building its tree, which takes the library most of its time and all of its
// garbage (journal/schemas.md). It passes the parts under a delegated plan to the library. It never
// refuses a value: if it does not accept one, the library validates all of that, and describes the violation.
type scanner struct {
	*validator
	input   bytes.Buffer
	decoder jsontext.Decoder
}

func (s *scanner) acceptsText(value []byte) bool {
	s.input = *bytes.NewBuffer(value)
	s.decoder.Reset(&s.input)
	defer func() {
		s.input = bytes.Buffer{}
		s.decoder.Reset(&s.input) // An idle validator must not keep the value.
	}()
	return s.acceptsValue(s.rootPlan) && len(bytes.Trim(value[s.decoder.InputOffset():], whiteSpace)) == 0
}

func (s *scanner) acceptsValue(p *plan) bool {
	kind := s.decoder.PeekKind()
	if !p.isDelegated && (kind == '{' || kind == '[') {
		_, err := s.decoder.ReadToken()
		if err != nil || s.decoder.StackDepth() > maxDepth {
			return false
		}
		if kind == '{' {
			return !p.deniedTypes.object && s.acceptsProperties(p)
		}
		return !p.deniedTypes.array && s.acceptsItems(p)
	}
	literal, err := s.decoder.ReadValue()
	switch {
	case err != nil:
		return false
	case p.isDelegated:
		return s.delegateValue(p, literal)
	case kind == '"':
		return !p.deniedTypes.text && s.acceptsString(p, unquote(literal))
	case kind == '0':
		return s.acceptsNumber(p, literal)
	case kind == 'n':
		return !p.deniedTypes.null
	}
	return !p.deniedTypes.boolean
}

func (s *scanner) delegateValue(p *plan, text []byte) bool {
	parsed, err := parseJSON(text, s.decoder.StackDepth())
	return err == nil && s.runLibrary(p.subschema, parsed) == nil
}

// acceptsProperties relies on the decoder to refuse a repeated name.
func (s *scanner) acceptsProperties(p *plan) bool {
	var count int64
	requiredCount := 0
	for ; s.decoder.PeekKind() != '}'; count++ {
		name, err := s.decoder.ReadValue()
		if err != nil {
			return false
		}
		property, isListed := p.properties[string(unquote(name))]
		if !isListed {
			property.plan = p.additional
		}
		if property.plan == nil || !s.acceptsValue(property.plan) {
			return false
		}
		if property.isRequired {
			requiredCount++
		}
	}
	_, err := s.decoder.ReadToken()
	return err == nil && requiredCount == p.requiredCount && p.propertyCount.contains(count)
}

func (s *scanner) acceptsItems(p *plan) bool {
	var count int64
	for ; s.decoder.PeekKind() != ']'; count++ {
		if !s.acceptsValue(p.items) {
			return false
		}
	}
	_, err := s.decoder.ReadToken()
	return err == nil && p.itemCount.contains(count)
}

func (s *scanner) acceptsString(p *plan, text []byte) bool {
	if p.enum != nil && !p.enum[string(text)] || !p.length.contains(int64(utf8.RuneCount(text))) {
		return false
	}
	if p.pattern == nil {
		return true
	}
	addMatchCost(p.pattern, text)
	return p.pattern.Match(text)
}

func (s *scanner) acceptsNumber(p *plan, literal []byte) bool {
	if !p.deniedTypes.number && !p.hasNumberBounds {
		return checkNumberSize(string(literal)) == nil
	}
	integer, err := strconv.ParseInt(string(literal), 10, 64)
	if err != nil {
		return s.delegateValue(p, literal)
	}
	return !p.deniedTypes.integer && p.integer.contains(integer)
}

// unquote returns the content of a valid string literal.
func unquote(literal []byte) []byte {
	if bytes.IndexByte(literal, '\\') < 0 {
		return literal[1 : len(literal)-1]
	}
	text, _ := jsontext.AppendUnquote(nil, literal)
	return text
}
