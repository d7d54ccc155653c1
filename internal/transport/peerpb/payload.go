package peerpb

import (
	"encoding/binary"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// payloadField is the number of the repeated bytes field of the messages that carry
// nearly all bytes between nodes. Their decoding refers to the received buffer.
const payloadField = 1

// MarshalBuffers implements rpc.BufferMarshaler. All subscribers share the bytes of a batch.
func (m *BatchGroup) MarshalBuffers() mem.BufferSlice {
	otherFields, _ := (&BatchGroup{AfterIndex: m.AfterIndex, Signatures: m.Signatures}).MarshalVT() // No field of these can fail to encode.
	return marshalPayloads(m.Batches, otherFields)
}

// UnmarshalOwned implements rpc.OwningUnmarshaler.
func (m *BatchGroup) UnmarshalOwned(data []byte) (err error) {
	m.Batches, err = unmarshalPayloads(data, m.UnmarshalVT)
	return err
}

// UnmarshalOwned implements rpc.OwningUnmarshaler.
func (m *ReadValuesRequest) UnmarshalOwned(data []byte) (err error) {
	m.Keys, err = appendPayloads(m.Keys, data, m.UnmarshalVT)
	return err
}

// UnmarshalOwned implements rpc.OwningUnmarshaler.
func (m *ReadValuesResponse) UnmarshalOwned(data []byte) (err error) {
	m.Values, err = appendPayloads(m.Values, data, m.UnmarshalVT)
	return err
}

// GetValuesSize returns the total size of the values.
func (m *ReadValuesResponse) GetValuesSize() int {
	size := 0
	for _, value := range m.GetValues() {
		size += len(value)
	}
	return size
}

func marshalPayloads(payloads [][]byte, otherFields []byte) mem.BufferSlice {
	buffers := append(make(mem.BufferSlice, 0, 1+2*len(payloads)), mem.SliceBuffer(otherFields))
	headers := make([]byte, 0, (1+binary.MaxVarintLen32)*len(payloads))
	for _, payload := range payloads {
		start := len(headers)
		headers = protowire.AppendVarint(protowire.AppendTag(headers, payloadField, protowire.BytesType), uint64(len(payload)))
		buffers = append(buffers, mem.SliceBuffer(headers[start:]), mem.SliceBuffer(payload))
	}
	return buffers
}

// unmarshalPayloads returns the payloads as parts of data, and passes every other field to mergeField.
func unmarshalPayloads(data []byte, mergeField func([]byte) error) ([][]byte, error) {
	return appendPayloads(nil, data, mergeField)
}

// appendPayloads is unmarshalPayloads for a message that reuses its list of payloads.
func appendPayloads(payloads [][]byte, data []byte, mergeField func([]byte) error) ([][]byte, error) {
	for len(data) > 0 {
		number, wireType, fieldSize := protowire.ConsumeField(data)
		if fieldSize < 0 {
			return nil, protowire.ParseError(fieldSize)
		}
		if number == payloadField && wireType == protowire.BytesType {
			_, _, tagSize := protowire.ConsumeTag(data)
			payload, _ := protowire.ConsumeBytes(data[tagSize:])
			payloads = append(payloads, payload)
		} else if err := mergeField(data[:fieldSize]); err != nil {
			return nil, err
		}
		data = data[fieldSize:]
	}
	return payloads, nil
}
