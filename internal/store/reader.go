package store

// Reader is the read side of a store, and the only type that serving code
// sees. It is safe for concurrent use.
type Reader struct {
	*state
	*keyReader
	*valueReader
	*journalReader
	*requestReader
}

func newReader(shared *state) *Reader {
	values := &valueReader{shared}
	return &Reader{shared, &keyReader{shared, values}, values, &journalReader{shared}, &requestReader{shared}}
}
