// Package signatures measures what a signature on each batch would cost. See journal/unsaved-batches.md.
package signatures

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
)

func BenchmarkSignature(b *testing.B) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for _, size := range []int{100, 16 << 10, 256 << 10} {
		data := make([]byte, size)
		hash := sha256.Sum256(data)
		signature := ed25519.Sign(key, hash[:])
		b.Run(fmt.Sprint("sign ", size), func(b *testing.B) {
			for b.Loop() {
				hash := sha256.Sum256(data)
				ed25519.Sign(key, hash[:])
			}
		})
		b.Run(fmt.Sprint("verify ", size), func(b *testing.B) {
			for b.Loop() {
				if hash := sha256.Sum256(data); !ed25519.Verify(key.Public().(ed25519.PublicKey), hash[:], signature) {
					b.Fatal("the signature is invalid")
				}
			}
		})
	}
}
