package kv

import (
	"strconv"
	"strings"
)

const retryCursorMarker = ".after-cursor-"

// AppendRetryCursor returns a request ID that carries its retry_after_cursor, so that a retry cannot omit it.
func AppendRetryCursor(requestID string, cursor uint64) string {
	return requestID + retryCursorMarker + strconv.FormatUint(cursor, 10)
}

// ParseRetryCursor returns the cursor that AppendRetryCursor appended, or 0.
func ParseRetryCursor(requestID string) uint64 {
	_, digits, _ := strings.Cut(requestID, retryCursorMarker)
	if cursor, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return cursor
	}
	return 0
}
