package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"reflect"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/service"
)

const (
	byteOrderMark = "\uFEFF"
	// maxListLength bounds a list, whose elements take far more memory than their text.
	maxListLength = max(kv.MaxPushOperationCount, service.MaxMultiGetKeyCount)
)

// decodeMessage fills message from one JSON object. It ignores no part of data.
func decodeMessage(data []byte, message proto.Message) error {
	if !utf8.Valid(data) {
		return errors.New("request body is not valid UTF-8")
	}
	decoder := jsontext.NewDecoder(bytes.NewBuffer(bytes.TrimPrefix(data, []byte(byteOrderMark))))
	err := readMessage(decoder, message.ProtoReflect())
	if _, needsNoField := message.(*api.WaitFleetRequest); errors.Is(err, io.EOF) && !needsNoField {
		return errors.New("request body is empty, expected a JSON object") // The gateway takes io.EOF for an empty message.
	}
	if err != nil {
		return err
	}
	if _, err := decoder.ReadToken(); !errors.Is(err, io.EOF) {
		return errors.New("request body is not a JSON object: more text follows the object")
	}
	return nil
}

func readMessage(decoder *jsontext.Decoder, message protoreflect.Message) error {
	descriptor := message.Descriptor()
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '{' {
		return errors.Join(fmt.Errorf("%s is not a JSON object", descriptor.Name()), err)
	}
	var seen []protoreflect.FieldDescriptor
	for {
		token, err := decoder.ReadToken()
		if err != nil || token.Kind() == '}' {
			return err
		}
		name := token.String()
		field, isText := findField(descriptor, name)
		switch {
		case field == nil:
			return fmt.Errorf("%s has no field %q", descriptor.Name(), name)
		case slices.Contains(seen, field):
			return fmt.Errorf("field %q is given both as text and as base64", field.Name())
		}
		seen = append(seen, field)
		if err := readField(decoder, message, field, isText); errors.Is(err, errNull) {
			return fmt.Errorf("field %q is null; omit it instead", name)
		} else if err != nil {
			return fmt.Errorf("field %q: %w", name, err)
		}
	}
}

// errNull rejects null, because as "unset" a null if_version would make a write unconditional.
var errNull = errors.New("null")

func readField(decoder *jsontext.Decoder, message protoreflect.Message, field protoreflect.FieldDescriptor, isText bool) error {
	if !field.IsList() {
		value, err := readValue(decoder, message.NewField(field), field, isText)
		if err == nil {
			message.Set(field, value)
		}
		return err
	}
	if token, err := decoder.ReadToken(); err != nil || token.Kind() != '[' {
		return errors.Join(errors.New("expected a JSON array"), err)
	}
	for list := message.Mutable(field).List(); decoder.PeekKind() != ']'; {
		if list.Len() == maxListLength {
			return fmt.Errorf("list has more than %d elements", maxListLength)
		}
		value, err := readValue(decoder, list.NewElement(), field, isText)
		if err != nil {
			return err
		}
		list.Append(value)
	}
	_, err := decoder.ReadToken()
	return err
}

// readValue reads one value of field's type, of which empty is a new instance.
func readValue(decoder *jsontext.Decoder, empty protoreflect.Value, field protoreflect.FieldDescriptor, isText bool) (protoreflect.Value, error) {
	if decoder.PeekKind() == 'n' {
		return empty, errNull
	}
	if field.Kind() == protoreflect.MessageKind {
		return empty, readMessage(decoder, empty.Message())
	}
	if !isText && field.Kind() != protoreflect.EnumKind {
		target := reflect.New(reflect.TypeOf(empty.Interface()))
		err := json.UnmarshalDecode(decoder, target.Interface())
		return protoreflect.ValueOf(target.Elem().Interface()), err
	}
	var text string
	if err := json.UnmarshalDecode(decoder, &text); err != nil || isText {
		return protoreflect.ValueOfBytes([]byte(text)), err
	}
	values := field.Enum().Values()
	for i := range values.Len() {
		if strings.EqualFold(getShortName(values.Get(i)), text) {
			return protoreflect.ValueOfEnum(values.Get(i).Number()), nil
		}
	}
	return empty, fmt.Errorf("%s has no value %q", field.Enum().Name(), text)
}
