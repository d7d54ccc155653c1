package wire

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

const (
	// maxFieldCount exceeds the fields of a full forwarded message plus one largest transaction.
	maxFieldCount = 1 << 17
	// maxNestingDepth exceeds the two messages that each level of a valid transaction takes.
	maxNestingDepth = 100

	// MessageOverhead estimates the memory of a decoded message without its keys and values.
	MessageOverhead = 200
	// listElementSize is a slice header in a list that has doubled. No request has a packed number of over 32 bits.
	listElementSize   = 48
	packedElementSize = 4
)

// CheckFields returns the error of MeasureDecoded.
func CheckFields(data []byte, message proto.Message) error {
	_, err := MeasureDecoded(data, message)
	return err
}

// MeasureDecoded estimates the memory of data, a protobuf encoding of the type of message, once it is
// decoded. It returns an error if data has too many fields or levels. A field takes 2 bytes on the wire
// and up to 200 once decoded, and each level a stack frame, so a size limit alone does not bound that memory.
func MeasureDecoded(data []byte, message proto.Message) (size int, err error) {
	return MeasureDecodedWithin(data, message, maxFieldCount)
}

// MeasureDecodedWithin is MeasureDecoded with another limit on the fields.
func MeasureDecodedWithin(data []byte, message proto.Message, fieldLimit int) (size int, err error) {
	totals := fieldTotals{size: len(data), fieldLimit: fieldLimit}
	err = totals.addMessage(data, message.ProtoReflect().Descriptor(), 1)
	return totals.size, err
}

// MeasureDecodedJSON is MeasureDecoded for protobuf's JSON mapping, whose keys and values are in base64.
func MeasureDecodedJSON(text []byte) (size int, err error) {
	objectCount := bytes.Count(text, []byte("{"))
	if objectCount > maxFieldCount {
		return 0, fmt.Errorf("request has more than %d objects", maxFieldCount)
	}
	return len(text) + objectCount*MessageOverhead + bytes.Count(text, []byte(","))*packedElementSize, nil
}

type fieldTotals struct{ fieldCount, fieldLimit, size int }

func (t *fieldTotals) addMessage(data []byte, descriptor protoreflect.MessageDescriptor, depth int) error {
	if depth > maxNestingDepth {
		return fmt.Errorf("request is nested more than %d messages deep", maxNestingDepth)
	}
	t.size += MessageOverhead
	for fields := descriptor.Fields(); len(data) > 0; {
		t.fieldCount++
		if t.fieldCount > t.fieldLimit {
			return fmt.Errorf("request has more than %d fields", t.fieldLimit)
		}
		number, wireType, size := protowire.ConsumeField(data)
		if size < 0 {
			return fmt.Errorf("%s is malformed: %w", descriptor.Name(), protowire.ParseError(size))
		}
		if wireType == protowire.BytesType {
			if err := t.addSizedField(data[:size], fields.ByNumber(number), depth); err != nil {
				return err
			}
		}
		data = data[size:]
	}
	return nil
}

// addSizedField adds what a length-delimited field takes beyond data, its encoding. field is nil if it is unknown.
func (t *fieldTotals) addSizedField(data []byte, field protoreflect.FieldDescriptor, depth int) error {
	switch {
	case field == nil:
	case field.Message() != nil:
		_, _, tagSize := protowire.ConsumeTag(data)
		nested, _ := protowire.ConsumeBytes(data[tagSize:])
		return t.addMessage(nested, field.Message(), depth+1)
	case field.IsPacked():
		t.size += len(data) * packedElementSize
	case field.IsList():
		t.size += listElementSize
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
