package identity

import (
	"crypto/sha256"
	"encoding/binary"
)

// DeriveProcessID returns the process ID that belongs to an agent's secret, as api.AgentRegistration defines it. It is never 0.
func DeriveProcessID(secret []byte) uint64 {
	digest := sha256.Sum256(secret)
	return binary.LittleEndian.Uint64(digest[:]) | 1
}
