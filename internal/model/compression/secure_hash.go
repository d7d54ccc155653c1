package compression

import "github.com/dosmark/tidemark/internal/model/kv"

// ComputeSecureHash returns the hash of the value that stored stands for, or zero if stored cannot be decoded.
func (d Dictionaries) ComputeSecureHash(stored StoredValue) kv.SecureHash {
	if !stored.IsCompressed() {
		return kv.ComputeSecureHash(stored.Data)
	}
	buffer := valueBuffers.Get().(*[MaxValueSize]byte)
	defer valueBuffers.Put(buffer)
	value, err := d.AppendDecoded(buffer[:0], stored)
	if err != nil {
		return kv.SecureHash{}
	}
	return kv.ComputeSecureHash(value)
}
