package wire

import "google.golang.org/protobuf/encoding/protowire"

// AppendVarintField appends a protobuf field, unless value is 0.
func AppendVarintField(buffer []byte, field protowire.Number, value uint64) []byte {
	if value == 0 {
		return buffer
	}
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.VarintType), value)
}

// MeasureVarintField returns the size that AppendVarintField appends.
func MeasureVarintField(field protowire.Number, value uint64) int {
	if value == 0 {
		return 0
	}
	return protowire.SizeTag(field) + protowire.SizeVarint(value)
}

// AppendBytesField appends a protobuf field, unless value is empty.
func AppendBytesField(buffer []byte, field protowire.Number, value []byte) []byte {
	if len(value) == 0 {
		return buffer
	}
	return append(AppendFieldPrefix(buffer, field, len(value)), value...)
}

// MeasureBytesField returns the size that AppendBytesField appends for a value of size bytes.
func MeasureBytesField(field protowire.Number, size int) int {
	if size == 0 {
		return 0
	}
	return protowire.SizeTag(field) + protowire.SizeBytes(size)
}

// AppendFieldPrefix appends the tag and the length of a protobuf field whose size bytes the caller appends.
func AppendFieldPrefix(buffer []byte, field protowire.Number, size int) []byte {
	return protowire.AppendVarint(protowire.AppendTag(buffer, field, protowire.BytesType), uint64(size))
}
