package httpapi

import (
	"encoding/base64"
	"fmt"
	"net/url"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"
	"github.com/grpc-ecosystem/grpc-gateway/v2/utilities"
	"google.golang.org/protobuf/proto"
)

// queryParser differs from grpc-gateway's parser in three ways. Bytes are text,
// as in jsonMarshaler. The fields of "options" need no prefix. An unknown
// parameter is an error, since ignoring a misspelled min_cursor would give a wrong answer.
type queryParser struct{}

func (queryParser) Parse(message proto.Message, values url.Values, _ *utilities.DoubleArray) error {
	descriptor := message.ProtoReflect().Descriptor()
	options := descriptor.Fields().ByName("options")
	standardValues := url.Values{}
	for name, arguments := range values {
		pathPrefix := ""
		field, isText := findField(descriptor, name)
		if field == nil && options != nil {
			pathPrefix = "options."
			field, isText = findField(options.Message(), name)
		}
		if field == nil {
			return fmt.Errorf("query parameter %q is unknown", name)
		}
		for _, argument := range arguments {
			if isText {
				argument = base64.StdEncoding.EncodeToString([]byte(argument))
			}
			standardValues.Add(pathPrefix+string(field.Name()), argument)
		}
	}
	return new(runtime.DefaultQueryParser).Parse(message, standardValues, utilities.NewDoubleArray(nil))
}
