package peerpb

import (
	"fmt"
	"strings"
)

// FormatAgentKey returns the key of an agent's row. owner is the FormatOwner of its certificate, so no client
// has a key in common with another. name must not have a zero byte.
func FormatAgentKey(owner, name string, directoryID uint64) string {
	return fmt.Sprintf("%s\x00%s\x00%016x", owner, name, directoryID)
}

// ParseAgentKey returns the first two arguments of FormatAgentKey.
func ParseAgentKey(key string) (owner, name string) {
	key = key[:max(strings.LastIndexByte(key, 0), 0)]
	index := strings.LastIndexByte(key, 0)
	return key[:max(index, 0)], key[index+1:]
}

// TrimAgentOwner returns the part of key that stays when the agent's certificate gets another name.
func TrimAgentOwner(key string) string {
	owner, _ := ParseAgentKey(key)
	return key[len(owner):]
}

// DecodeAgentEntry returns nil for an absent row. It turns a malformed row into an expired agent of every key, which an operator can remove.
func DecodeAgentEntry(value string) *AgentEntry {
	if value == "" {
		return nil
	}
	entry := new(AgentEntry)
	if entry.UnmarshalVT([]byte(value)) != nil {
		return &AgentEntry{Prefixes: [][]byte{{}}}
	}
	return entry
}

// Encode returns the value of the entry's row.
func (e *AgentEntry) Encode() string {
	value, _ := e.MarshalVT() // No field can fail to encode.
	return string(value)
}

// IsExpired reports whether no node reports for the agent.
func (e *AgentEntry) IsExpired() bool { return e.HostId == 0 }
