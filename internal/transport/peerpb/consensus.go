package peerpb

import (
	"fmt"

	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
)

// appendEpochField is the number of VoterAppend.epoch. The batch is in payloadField.
const (
	appendEpochField   = 2
	appendIsSavedField = 3
)

// MarshalBuffers implements rpc.BufferMarshaler. All followers share the bytes of a batch.
func (m *VoterAppend) MarshalBuffers() mem.BufferSlice {
	fields := protowire.AppendVarint(protowire.AppendTag(nil, appendEpochField, protowire.VarintType), m.Epoch)
	if m.IsSaved {
		fields = protowire.AppendVarint(protowire.AppendTag(fields, appendIsSavedField, protowire.VarintType), 1)
	}
	return marshalPayloads([][]byte{m.Batch}, fields)
}

// UnmarshalOwned implements rpc.OwningUnmarshaler.
func (m *VoterAppend) UnmarshalOwned(data []byte) error {
	payloads, err := unmarshalPayloads(data, m.UnmarshalVT)
	if err != nil {
		return err
	}
	if len(payloads) != 1 {
		return fmt.Errorf("append has %d batches, expected 1", len(payloads))
	}
	m.Batch = payloads[0]
	return nil
}
