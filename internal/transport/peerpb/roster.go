package peerpb

import "github.com/dosmark/tidemark/internal/model/identity"

// DecodeRosterEntry returns nil for an absent row. It turns a malformed row into a placeholder, which an operator can remove.
func DecodeRosterEntry(value string) *RosterEntry {
	if value == "" {
		return nil
	}
	entry := new(RosterEntry)
	if entry.UnmarshalVT([]byte(value)) != nil {
		return &RosterEntry{Name: "malformed-entry"}
	}
	return entry
}

// Encode returns the value of the entry's row.
func (e *RosterEntry) Encode() string {
	value, _ := e.MarshalVT() // No field can fail to encode.
	return string(value)
}

// IsPlaceholder reports whether the entry stands for nodes that the cluster does not know. It never confirms or expires.
func (e *RosterEntry) IsPlaceholder() bool { return e.MemberId%2 == 0 && e.EvictionId == 0 }

// GetProcessID returns the MemberId that the entry had before any eviction, or 0 for a placeholder or a nil entry.
func (e *RosterEntry) GetProcessID() uint64 {
	if e == nil || e.IsPlaceholder() {
		return 0
	}
	return e.MemberId | 1
}

// GetMemberCount returns the number of nodes that the row stands for.
func (e *RosterEntry) GetMemberCount() uint64 { return max(1, e.GetMergedCount()) }

// FormatOwner returns the RosterEntry.Owner of the entries that node registers. It stays the same when the certificate is renewed.
func FormatOwner(node identity.Client) string {
	if node.Role == "" {
		return ""
	}
	return node.Role + " " + node.Name
}
