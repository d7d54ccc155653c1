package batchtest

import (
	"math/rand/v2"
	"slices"
)

// NewCollidingValues returns two incompressible values with the same kv.HashValue, as a forger would make them. size must exceed 240.
func NewCollidingValues(size int) (genuine, forged []byte) {
	genuine = make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{29}).Read(genuine)
	// Where the low half of a lane equals XXH3's default secret, its product is 0, and the high half only enters a sum.
	copy(genuine, "\xb8\xfe\x6c\x39deny")
	copy(genuine[64:], "\x7c\x01\x81\x2cpass")
	forged = slices.Clone(genuine)
	copy(forged[4:], "pass")
	copy(forged[68:], "deny")
	return genuine, forged
}
