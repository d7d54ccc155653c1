package httpapi

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// encodeMessage returns message as one line of JSON.
func encodeMessage(message proto.Message) ([]byte, error) {
	const minBufferSize = 256
	buffer := bytes.NewBuffer(make([]byte, 0, minBufferSize+2*proto.Size(message))) // Room for names, escapes or base64.
	encoder := messageEncoder{Encoder: jsontext.NewEncoder(buffer, jsontext.EscapeForHTML(true), jsontext.AllowInvalidUTF8(true))}
	encoder.writeMessage(message.ProtoReflect())
	return buffer.Bytes(), encoder.err
}

// messageEncoder keeps its first error.
type messageEncoder struct {
	*jsontext.Encoder
	err error
}

func (e *messageEncoder) writeTokens(tokens ...jsontext.Token) {
	for _, token := range tokens {
		e.err = cmp.Or(e.err, e.WriteToken(token))
	}
}

// writeMessage writes every field of message except unset submessages, unset optional fields and unspecified enums.
func (e *messageEncoder) writeMessage(message protoreflect.Message) {
	e.writeTokens(jsontext.BeginObject)
	for _, field := range getSortedFields(message.Descriptor()) {
		if !field.HasPresence() || message.Has(field) {
			e.writeField(field, message.Get(field))
		}
	}
	e.writeTokens(jsontext.EndObject)
}

// writeField relies on the fact that no response has a map, or a list of scalars other than strings.
func (e *messageEncoder) writeField(field protoreflect.FieldDescriptor, value protoreflect.Value) {
	name := jsontext.String(string(field.Name()))
	switch kind := field.Kind(); {
	case field.IsList():
		e.writeTokens(name, jsontext.BeginArray)
		for i := range value.List().Len() {
			if element := value.List().Get(i); kind == protoreflect.StringKind {
				e.writeTokens(jsontext.String(element.String()))
			} else {
				e.writeMessage(element.Message())
			}
		}
		e.writeTokens(jsontext.EndArray)
	case kind == protoreflect.MessageKind:
		e.writeTokens(name)
		e.writeMessage(value.Message())
	case kind == protoreflect.EnumKind:
		if enumName := getShortName(field.Enum().Values().ByNumber(value.Enum())); enumName != "unspecified" {
			e.writeTokens(name, jsontext.String(enumName))
		}
	case kind == protoreflect.Sfixed64Kind: // A lease ID exceeds the precision of a JavaScript number.
		e.writeTokens(name, jsontext.String(value.String()))
	case kind == protoreflect.Uint64Kind:
		e.writeTokens(name, jsontext.Uint(value.Uint()))
	case kind == protoreflect.BytesKind && utf8.Valid(value.Bytes()):
		e.writeTokens(name, jsontext.String(string(value.Bytes())))
	default:
		if kind == protoreflect.BytesKind {
			name = jsontext.String(string(field.Name()) + base64Suffix)
		}
		e.writeTokens(name)
		e.err = cmp.Or(e.err, json.MarshalEncode(e.Encoder, value.Interface()))
	}
}

// sortedFields caches getSortedFields.
var sortedFields sync.Map

// getSortedFields returns the fields of a message in the order of their names.
func getSortedFields(descriptor protoreflect.MessageDescriptor) []protoreflect.FieldDescriptor {
	if fields, isCached := sortedFields.Load(descriptor); isCached {
		return fields.([]protoreflect.FieldDescriptor)
	}
	fields := make([]protoreflect.FieldDescriptor, descriptor.Fields().Len())
	for i := range fields {
		fields[i] = descriptor.Fields().Get(i)
	}
	slices.SortFunc(fields, func(a, b protoreflect.FieldDescriptor) int { return cmp.Compare(a.Name(), b.Name()) })
	sortedFields.Store(descriptor, fields)
	return fields
}
