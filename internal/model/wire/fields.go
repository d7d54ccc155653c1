package wire

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxFieldCount exceeds the fields of 256 KiB of valid writes plus one largest transaction.
	maxFieldCount = 1 << 17
	// maxNestingDepth exceeds the two messages that each level of a valid transaction takes.
	maxNestingDepth = 100
)

// CheckFields returns an error if data, a protobuf encoding of the type of
// message, has too many fields or levels. A field takes 2 bytes on the wire and
// up to 200 once decoded, and each level a stack frame, so a size limit alone
// does not bound the memory of decoding.
func CheckFields(data []byte, message proto.Message) error {
	fieldCount := 0
	return countFields(&fieldCount, data, message.ProtoReflect().Descriptor(), 1)
}

func countFields(fieldCount *int, data []byte, descriptor protoreflect.MessageDescriptor, depth int) error {
	if depth > maxNestingDepth {
		return fmt.Errorf("request is nested more than %d messages deep", maxNestingDepth)
	}
	for fields := descriptor.Fields(); len(data) > 0; {
		if *fieldCount++; *fieldCount > maxFieldCount {
			return fmt.Errorf("request has more than %d fields", maxFieldCount)
		}
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return fmt.Errorf("%s is malformed: %w", descriptor.Name(), protowire.ParseError(size))
		}
		if wireType == protowire.BytesType {
			if field := fields.ByNumber(number); field != nil && field.Message() != nil {
				_, _, tagSize := protowire.ConsumeTag(data)
				nested, _ := protowire.ConsumeBytes(data[tagSize:])
				if err := countFields(fieldCount, nested, field.Message(), depth+1); err != nil {
					return err
				}
			}
		}
		data = data[size:]
	}
	return nil
}

// CheckKnownFields returns an error that names the first of the unknownFields of
// a decoded message. Ignoring a field of a request would change its meaning.
func CheckKnownFields(messageName string, unknownFields []byte) error {
	if len(unknownFields) == 0 {
		return nil
	}
	number, _, _ := protowire.ConsumeTag(unknownFields)
	return fmt.Errorf("field %d of a %s is %w", number, messageName, ErrUnsupported)
}
