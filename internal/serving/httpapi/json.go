package httpapi

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/dosmark/tidemark/internal/serving/server"
)

const (
	jsonMediaType = "application/json"
	base64Suffix  = "_base64"
)

// jsonMarshaler maps messages to the JSON that the command-line client uses,
// which differs from protobuf's standard mapping:
//
//   - A bytes field is text. With base64Suffix on its name it is base64, and a
//     response uses that form for bytes that are not valid UTF-8.
//   - A 64-bit integer is a number.
//   - An enum value is in lower case and lacks its type's prefix: OUTCOME_SAVED is "saved".
type jsonMarshaler struct{}

func (jsonMarshaler) ContentType(any) string { return jsonMediaType }

// Marshal returns nothing for nil, which stands for a response that writeResponse has written.
func (jsonMarshaler) Marshal(value any) ([]byte, error) {
	if value == nil {
		return nil, nil
	}
	return encodeMessage(value.(proto.Message)), nil
}

func (jsonMarshaler) Unmarshal(data []byte, value any) error {
	return decodeMessage(data, value.(proto.Message))
}

func (m jsonMarshaler) NewDecoder(reader io.Reader) runtime.Decoder {
	return runtime.DecoderFunc(func(value any) error {
		data, err := io.ReadAll(reader)
		if errors.Is(err, os.ErrDeadlineExceeded) || errors.Is(err, io.ErrUnexpectedEOF) {
			panic(http.ErrAbortHandler) // Status 400 would refuse a write whose earlier attempt may be saved.
		}
		if err != nil {
			return fmt.Errorf("read request body of at most %d bytes: %w", server.MaxBodySize, err)
		}
		return m.Unmarshal(data, value)
	})
}

func (jsonMarshaler) NewEncoder(writer io.Writer) runtime.Encoder {
	return runtime.EncoderFunc(func(value any) error { return writeLine(writer, value.(proto.Message)) })
}

// findField returns the field that name refers to, or nil. isText is true for
// a bytes field that is named without base64Suffix.
func findField(descriptor protoreflect.MessageDescriptor, name string) (field protoreflect.FieldDescriptor, isText bool) {
	name, isBase64 := strings.CutSuffix(name, base64Suffix)
	field = descriptor.Fields().ByName(protoreflect.Name(name))
	isBytes := field != nil && field.Kind() == protoreflect.BytesKind
	if isBase64 && !isBytes {
		return nil, false
	}
	return field, isBytes && !isBase64
}

// getShortName returns the name of value in lower case and without the prefix
// of its type, which is the name of the zero value up to its last word.
func getShortName(value protoreflect.EnumValueDescriptor) string {
	zeroName := string(value.Parent().(protoreflect.EnumDescriptor).Values().Get(0).Name())
	return strings.ToLower(string(value.Name())[strings.LastIndexByte(zeroName, '_')+1:])
}
