package batch

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
)

// Incarnation identifies one start of a voter. It is random and never read from disk.
type Incarnation [16]byte

// IsZero reports whether the incarnation is unset.
func (i Incarnation) IsZero() bool { return i == Incarnation{} }

// MarshalText encodes the incarnation in hexadecimal.
func (i Incarnation) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, i[:]), nil }

// UnmarshalText decodes what MarshalText returned.
func (i *Incarnation) UnmarshalText(text []byte) error {
	if len(text) != hex.EncodedLen(len(i)) {
		return fmt.Errorf("incarnation has %d digits, expected %d", len(text), hex.EncodedLen(len(i)))
	}
	_, err := hex.Decode(i[:], text)
	return err
}

// Voter is one voter slot and the incarnation that is admitted in it, which is zero if there is none.
type Voter struct {
	Name        string      `json:"name"`
	Region      string      `json:"region"`
	Address     string      `json:"address"`
	Incarnation Incarnation `json:"incarnation"`
}

// EpochCause says why an epoch began. Only an epoch-start batch carries one.
type EpochCause struct {
	// Planned is true if the previous writer handed over in good health.
	// Forwarders then resend what that writer did not order, instead of refusing it.
	Planned bool `json:"planned"`
	// ColdStart is true if the record admits its incarnations at once, because
	// no admitted majority was left to save an admission.
	ColdStart bool `json:"cold_start,omitempty"`
	// Reason is shown to clients.
	Reason string `json:"reason"`
}

// Membership is the control record of an epoch-start or admission batch. It is
// complete, so the latest one is all that a node needs.
type Membership struct {
	Voters []Voter `json:"voters"`
	// Writer is the index in Voters of the epoch's writer.
	Writer int `json:"writer"`
	// ReplacementCount is the number of times that a slot has been given to another voter.
	ReplacementCount uint64 `json:"replacement_count,omitempty"`
	// EpochCause is nil unless this batch starts its epoch.
	EpochCause *EpochCause `json:"epoch_cause,omitempty"`
}

// GetWriter returns the epoch's writer.
func (m *Membership) GetWriter() Voter { return m.Voters[m.Writer] }

// Encode returns the record as JSON, or nothing if m is nil.
func (m *Membership) Encode() []byte {
	if m == nil {
		return nil
	}
	data, err := json.Marshal(m)
	if err != nil {
		panic(err) // Membership has no field that can fail to encode.
	}
	return data
}

// ParseMembership decodes what Encode returned.
func ParseMembership(data []byte) (*Membership, error) {
	if len(data) == 0 {
		return nil, nil
	}
	var membership Membership
	if err := json.Unmarshal(data, &membership); err != nil {
		return nil, fmt.Errorf("membership: %w", err)
	}
	if membership.Writer < 0 || membership.Writer >= len(membership.Voters) {
		return nil, fmt.Errorf("membership: writer %d is not one of %d voters", membership.Writer, len(membership.Voters))
	}
	return &membership, nil
}
