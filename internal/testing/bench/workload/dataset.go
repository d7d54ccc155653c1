// Package workload generates benchmark data and checks a store's answers against it.
package workload

import (
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strconv"
)

// KeyPrefix is the prefix of every generated key.
const KeyPrefix = "policy/"

// Every value starts with valuePrefix and the ID of its write in hexadecimal, so that a value
// returned by the store identifies the write that it must equal.
const (
	valuePrefix = `{"revision":"`
	// MinValueSize is the size of that header.
	MinValueSize = len(valuePrefix) + 8
)

const (
	serviceCount = 40_000
	// maxRuleSize bounds the output of appendRule.
	maxRuleSize = 256
)

var (
	effects    = []string{"allow", "allow", "allow", "deny", "audit"}
	methods    = []string{`"GET"`, `"GET","HEAD"`, `"POST"`, `"GET","POST","PUT"`, `"DELETE"`, `"*"`}
	namespaces = []string{"payments", "identity", "search", "checkout", "ledger", "media", "routing", "billing"}
	resources  = []string{"accounts", "orders", "sessions", "invoices", "tokens", "reports", "objects", "quotas"}
)

// Dataset defines keys and values as pure functions of a seed.
type Dataset struct {
	Seed     uint64
	KeyCount int
	// ValueSize is the size of each value in bytes, at least MinValueSize.
	ValueSize int
	// InitialValueSize, if not 0, replaces ValueSize in the first KeyCount writes, which fill the store.
	InitialValueSize int `json:",omitempty"`
	// IsIncompressible selects random bytes instead of JSON policies.
	IsIncompressible bool
	// Edits, if set, makes most writes small changes of the version that their region last read. ValueSize is then a mean.
	Edits DocumentFormat `json:",omitempty"`
	// WatchesSample narrows the watches that time writes to one key in 36.
	WatchesSample bool `json:",omitempty"`
}

// sampleDigit starts the number of each service in the sample.
const sampleDigit = 5

// GetWatchPrefix returns the prefix of the keys for which IsWatched is true.
func (d Dataset) GetWatchPrefix() string {
	if !d.WatchesSample {
		return KeyPrefix
	}
	return string(d.appendServicePrefix(nil, sampleDigit))
}

// IsWatched reports whether writes to the key with keyIndex are timed.
func (d Dataset) IsWatched(keyIndex uint32) bool {
	leadingDigit := d.getService(keyIndex)
	for leadingDigit > 9 {
		leadingDigit /= 10
	}
	return !d.WatchesSample || leadingDigit == sampleDigit
}

func (d Dataset) getService(keyIndex uint32) uint64 {
	return mixBits(d.Seed^uint64(keyIndex)) % serviceCount
}

func (d Dataset) appendServicePrefix(buffer []byte, service uint64) []byte {
	buffer = append(appendHex(append(buffer, KeyPrefix...), d.Seed, 4), "/service-"...)
	return strconv.AppendUint(buffer, service, 10)
}

// AppendKey appends the key with keyIndex. Key order is unrelated to index order. The key contains
// the seed, so that runs can share a cluster.
func (d Dataset) AppendKey(buffer []byte, keyIndex uint32) []byte {
	buffer = append(d.appendServicePrefix(buffer, d.getService(keyIndex)), "/rule-"...)
	return strconv.AppendUint(buffer, uint64(keyIndex), 10)
}

// GenerateValue returns the value that the write with writeID stores.
func (d Dataset) GenerateValue(writeID uint32) []byte {
	if d.InitialValueSize != 0 && int(writeID) < d.KeyCount {
		d.ValueSize = d.InitialValueSize
	}
	var random rand.PCG
	random.Seed(d.Seed, mixBits(uint64(writeID)))
	value := append(make([]byte, 0, d.ValueSize+8), valuePrefix...)
	value = appendHex(value, uint64(writeID), 4)
	if d.IsIncompressible {
		for len(value) < d.ValueSize {
			value = binary.LittleEndian.AppendUint64(value, random.Uint64())
		}
		return value[:d.ValueSize]
	}
	return appendPolicy(value, d.ValueSize, &random)
}

// appendPolicy completes a JSON document of size bytes: as many rules as fit, then a random
// signature that fills the remainder. A size too small for the field names truncates the document.
func appendPolicy(value []byte, size int, random *rand.PCG) []byte {
	const signatureField, suffix = `],"signature":"`, `"}`
	value = append(value, `","rules":[`...)
	var rule [maxRuleSize]byte
	for separator := ""; ; separator = "," {
		encoded := drawElement(random).appendRule(append(rule[:0], separator...))
		if len(value)+len(encoded)+len(signatureField)+len(suffix) > size {
			break
		}
		value = append(value, encoded...)
	}
	value = append(value, signatureField...)
	for len(value) < size-len(suffix) {
		value = appendHex(value, random.Uint64(), 4)
	}
	return append(value[:max(size-len(suffix), MinValueSize)], suffix...)[:size]
}

func (e element) appendRule(rule []byte) []byte {
	rule = append(rule, `{"id":"`...)
	for _, part := range e.id {
		rule = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(rule, encodeHex(uint32(part>>32))), encodeHex(uint32(part)))
	}
	rule = append(append(rule, `","effect":"`...), e.chooseOption(1, effects)...)
	rule = append(append(rule, `","principal":"spiffe://dosmark.example/`...), e.chooseOption(2, namespaces)...)
	rule = strconv.AppendUint(append(rule, "/service-"...), e.service, 10)
	rule = append(append(rule, `","methods":[`...), e.chooseOption(3, methods)...)
	rule = append(append(rule, `],"path":"/v1/`...), e.chooseOption(4, resources)...)
	rule = strconv.AppendUint(append(rule, `/*","weight":`...), e.fields>>40%100, 10)
	return append(rule, '}')
}

// appendHex appends the low byteCount bytes of number in hexadecimal.
func appendHex(buffer []byte, number uint64, byteCount int) []byte {
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], number)
	return hex.AppendEncode(buffer, encoded[8-byteCount:])
}

// encodeHex returns the eight hexadecimal digits of number in big-endian order. hex.Encode took a third of a policy's time.
func encodeHex(number uint32) uint64 {
	const ones = 0x0101010101010101
	nibbles := uint64(number)
	nibbles = (nibbles | nibbles<<16) & 0x0000ffff0000ffff
	nibbles = (nibbles | nibbles<<8) & 0x00ff00ff00ff00ff
	nibbles = (nibbles | nibbles<<4) & (0x0f * ones)
	letters := (nibbles + 6*ones) >> 4 & ones
	return nibbles + '0'*ones + letters*('a'-'0'-10)
}

// parseWriteID returns the write ID in the header of value.
func parseWriteID(value []byte) (uint32, bool) {
	if len(value) < MinValueSize {
		return 0, false
	}
	var decoded [4]byte
	_, err := hex.Decode(decoded[:], value[len(valuePrefix):MinValueSize])
	return binary.BigEndian.Uint32(decoded[:]), err == nil
}

// mixBits is the SplitMix64 finalizer.
func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
