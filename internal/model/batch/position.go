package batch

import (
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/wire"
)

// ClusterID identifies one history. The writer of batch 1 chooses it at random.
type ClusterID [16]byte

// IsZero reports whether the ID is unset.
func (id ClusterID) IsZero() bool { return id == ClusterID{} }

func (id ClusterID) String() string { return hex.EncodeToString(id[:]) }

// Hash is a batch's checksum. It covers the previous batch's Hash, so two
// journals that agree on one Hash agree on everything before it.
type Hash [16]byte

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// Position identifies a batch and the state after it.
type Position struct {
	Epoch uint64
	// Index counts batches from 1, across epochs.
	Index uint64
	// Cursor counts the transactions that changed data, from 1 for an empty store.
	Cursor uint64
	// Digest is the wrapping sum of kv.HashRecord over all keys, plus the digest of the cluster state.
	Digest uint64
	Hash   Hash
}

// Genesis is the position of an empty store.
var Genesis = Position{Cursor: 1}

// PositionSize is the number of bytes that AppendPosition appends.
const PositionSize = 48

func (p Position) String() string {
	return fmt.Sprintf("(epoch %d, index %d, cursor %d, hash %x)", p.Epoch, p.Index, p.Cursor, p.Hash[:4])
}

// AppendPosition appends the encoding of position to buffer.
func AppendPosition(buffer []byte, position Position) []byte {
	for _, field := range [...]uint64{position.Epoch, position.Index, position.Cursor, position.Digest} {
		buffer = binary.LittleEndian.AppendUint64(buffer, field)
	}
	return append(buffer, position.Hash[:]...)
}

// ReadPosition decodes what AppendPosition appended.
func ReadPosition(decoder *wire.Decoder) Position {
	position := Position{
		Epoch:  decoder.ReadUint64(),
		Index:  decoder.ReadUint64(),
		Cursor: decoder.ReadUint64(),
		Digest: decoder.ReadUint64(),
	}
	copy(position.Hash[:], decoder.ReadBytes(uint64(len(position.Hash))))
	return position
}

// ParsePosition decodes data, which must hold exactly one position.
func ParsePosition(data []byte) (Position, error) {
	if len(data) != PositionSize {
		return Position{}, fmt.Errorf("the position has %d bytes, expected %d", len(data), PositionSize)
	}
	return ReadPosition(new(wire.NewDecoder(data, 0))), nil
}
