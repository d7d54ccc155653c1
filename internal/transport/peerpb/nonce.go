package peerpb

// TagSession returns the batch.Origin.Session of a write of session that has nonce.
func TagSession(session uint64, nonce uint32) uint64 { return session ^ uint64(nonce)<<32 }

// GetSessionKey returns the part of session that TagSession leaves unchanged.
func GetSessionKey(session uint64) uint32 { return uint32(session) }
