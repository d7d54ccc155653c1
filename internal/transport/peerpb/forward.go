package peerpb

import (
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// UnmarshalOwned implements rpc.OwningUnmarshaler. The generated decoder
// alone would let a deeply nested transaction overflow the writer's stack.
func (r *ForwardRequest) UnmarshalOwned(data []byte) error {
	_, err := r.UnmarshalMeasured(data)
	return err
}

// UnmarshalMeasured implements rpc.MeasuringUnmarshaler. decodedSize includes the values that the writer decodes next.
func (r *ForwardRequest) UnmarshalMeasured(data []byte) (decodedSize int, err error) {
	buffer := encodingBuffers.Get()
	defer encodingBuffers.Put(buffer) // The generated decoder copies every field.
	if data, err = unpackForwardRequest(buffer, data); err != nil {
		return 0, err
	}
	if decodedSize, err = wire.MeasureDecoded(data, r); err != nil {
		return 0, err
	}
	if err := r.UnmarshalVT(data); err != nil {
		return 0, err
	}
	if count := len(r.ClientIndexes); count > 0 && (count != len(r.Writes) || int(slices.Max(r.ClientIndexes)) >= len(r.Clients)) {
		return 0, fmt.Errorf("%d client indexes do not match %d writes and %d clients", count, len(r.Writes), len(r.Clients))
	}
	valuesSize := 0
	for _, write := range r.Writes {
		for _, value := range write.EncodedValues {
			valuesSize += int(value.Size)
		}
	}
	return decodedSize + min(valuesSize, maxUnpackedSize), nil // The writer decodes none of a greater size.
}

// SetClients records the client of each write, and lists each distinct one once.
func (r *ForwardRequest) SetClients(clients []identity.Client) {
	indexes := map[identity.Client]uint32{}
	r.Clients, r.ClientIndexes = nil, make([]uint32, len(clients))
	for i, client := range clients {
		index, isListed := indexes[client]
		if !isListed {
			index = uint32(len(r.Clients))
			indexes[client] = index
			r.Clients = append(r.Clients, EncodeClient(client))
		}
		r.ClientIndexes[i] = index
	}
}

// GetWriteClient returns the client of Writes[writeIndex], or nil if the forwarder named none.
// The writes of one client share the pointer.
func (r *ForwardRequest) GetWriteClient(writeIndex int) *Client {
	if len(r.ClientIndexes) == 0 {
		return nil
	}
	return r.Clients[r.ClientIndexes[writeIndex]]
}

// GetLastSequence returns the sequence number of the last write, or 0 if there is none.
func (r *ForwardRequest) GetLastSequence() uint64 {
	if len(r.Writes) == 0 {
		return 0
	}
	return r.Writes[len(r.Writes)-1].Sequence
}

// EncodeClient is the inverse of Decode.
func EncodeClient(client identity.Client) *Client {
	return &Client{Name: client.Name, Role: client.Role, Certificate: []byte(client.Certificate), IssueTime: client.IssueTime, Connection: client.Connection}
}

// Decode returns the zero identity if c is nil.
func (c *Client) Decode() identity.Client {
	return identity.Client{Name: c.GetName(), Role: c.GetRole(), Certificate: string(c.GetCertificate()), IssueTime: c.GetIssueTime(), Connection: c.GetConnection()}
}

// CheckKnownFields returns an error if the write has a kind or a field of a later release.
func (w *ForwardedWrite) CheckKnownFields() error {
	return wire.CheckKnownFields("forwarded write", w.unknownFields)
}
