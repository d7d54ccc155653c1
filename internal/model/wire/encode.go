package wire

import "encoding/binary"

// AppendSized appends the size of data as a variable-length integer, and then data.
func AppendSized[Data string | []byte](buffer []byte, data Data) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(data))), data...)
}
