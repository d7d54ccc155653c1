package signatures

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"testing"
	"time"
)

// BenchmarkVerifyStream reports the cores that a replica needs to check a journal in which
// one signature covers all batches of an interval. See journal/batch-signatures.md.
func BenchmarkVerifyStream(b *testing.B) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	publicKey := key.Public().(ed25519.PublicKey)
	for _, megabytesPerSecond := range []int{20, 110} {
		for _, interval := range []time.Duration{time.Millisecond, 2 * time.Millisecond, 5 * time.Millisecond, 20 * time.Millisecond} {
			batches := make([]byte, megabytesPerSecond*int(interval.Microseconds()))
			hash := sha256.Sum256(batches)
			signature := ed25519.Sign(key, hash[:])
			b.Run(fmt.Sprintf("%dMBps/%v", megabytesPerSecond, interval), func(b *testing.B) {
				for b.Loop() {
					hash := sha256.Sum256(batches)
					if !ed25519.Verify(publicKey, hash[:], signature) {
						b.Fatal("the signature is invalid")
					}
				}
				b.ReportMetric(b.Elapsed().Seconds()/float64(b.N)/interval.Seconds(), "cores")
			})
		}
	}
}
