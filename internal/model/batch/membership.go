package batch

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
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

// DiskID identifies a voter's data directory and its copies. It is random. Release 0.1.0 has none, which reads as 0.
type DiskID uint64

func (d DiskID) String() string { return fmt.Sprintf("%016x", uint64(d)) }

// ID identifies a batch within one cluster.
type ID struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"`
}

// GetID returns the ID of the batch at p.
func (p Position) GetID() ID { return ID{Epoch: p.Epoch, Index: p.Index} }

// IsBefore reports whether a log that ends at id is less advanced than one that ends at other.
func (id ID) IsBefore(other ID) bool {
	return id.Epoch < other.Epoch || id.Epoch == other.Epoch && id.Index < other.Index
}

// Transition is a slot's part in a change of the voters. It is empty for a slot that stays.
type Transition string

// A change has three records: one with learners and leaving slots, a joint one with incoming
// and outgoing slots, and one without transitions. They need Features.HasJointMembership.
const (
	// TransitionLearner is a new slot that counts in no quorum yet.
	TransitionLearner Transition = "learner"
	// TransitionLeaving is a slot that will be removed, and counts in every quorum meanwhile.
	TransitionLeaving Transition = "leaving"
	// TransitionIncoming counts only toward the majority of the new voters.
	TransitionIncoming Transition = "incoming"
	// TransitionOutgoing counts only toward the majority of the old voters.
	TransitionOutgoing Transition = "outgoing"
)

// IsAddition reports whether the slot is not one of the old voters.
func (t Transition) IsAddition() bool { return t == TransitionLearner || t == TransitionIncoming }

// IsRemoval reports whether the slot is not one of the new voters.
func (t Transition) IsRemoval() bool { return t == TransitionLeaving || t == TransitionOutgoing }

// Voter is one voter slot and the incarnation that is admitted in it, which is zero if there is none.
type Voter struct {
	// Name is the slot's stable ID. Its index in Membership.Voters can differ between records.
	Name        string      `json:"name"`
	Region      string      `json:"region"`
	Address     string      `json:"address"`
	Incarnation Incarnation `json:"incarnation"`
	// AdmissionIndex is the index of the record that admitted Incarnation.
	AdmissionIndex uint64 `json:"admission_index,omitzero"`
	// Disk is the last disk that was admitted in the slot.
	Disk DiskID `json:"disk,omitzero"`
	// Durable is a saved batch that Disk held at its admission. A copy that lacks it is older.
	Durable ID `json:"durable,omitzero"`
	// AdmissionDeferred is true if a cold start without force has left the slot without an incarnation.
	AdmissionDeferred bool `json:"admission_deferred,omitempty"`
	// PreviousName is the voter that this one replaced. It is empty if there was none, or if release 0.2.0 has written a record since.
	PreviousName string     `json:"previous_name,omitempty"`
	Transition   Transition `json:"transition,omitempty"`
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
	// Voters holds the old and the new slots during a change.
	Voters []Voter `json:"voters"`
	// Writer is the index in Voters of the epoch's writer.
	Writer int `json:"writer"`
	// ReplacementCount is the number of times that a slot has been added, removed, or given to another voter or disk.
	ReplacementCount uint64 `json:"replacement_count,omitempty"`
	// ChangeCount is the number of commands that have changed the intended voters, with Features.HasJointMembership.
	ChangeCount uint64 `json:"change_count,omitempty"`
	// RemovedNames are the latest voters that those commands have removed, oldest first.
	RemovedNames []string `json:"removed_names,omitempty"`
	// RetiredDisks are the latest disks that have lost their slots, oldest first. None is admitted again.
	RetiredDisks []DiskID `json:"retired_disks,omitempty"`
	// PlannedSinceEpoch is the earliest epoch after which each one was planned. It is 0 unless this one was.
	PlannedSinceEpoch uint64 `json:"planned_since_epoch,omitempty"`
	// EpochCause is nil unless this batch starts its epoch.
	EpochCause *EpochCause `json:"epoch_cause,omitempty"`
}

// GetWriter returns the epoch's writer.
func (m *Membership) GetWriter() Voter { return m.Voters[m.Writer] }

// IsRetired reports whether disk has lost its slot. m may be nil.
func (m *Membership) IsRetired(disk DiskID) bool {
	return m != nil && slices.Contains(m.RetiredDisks, disk)
}

// HasVoter reports whether a slot has this name. A nil Membership has no slots.
func (m *Membership) HasVoter(name string) bool {
	return m != nil && slices.ContainsFunc(m.Voters, func(voter Voter) bool { return voter.Name == name })
}

// IsChanging reports whether a change of the voters is in progress.
func (m *Membership) IsChanging() bool {
	return slices.ContainsFunc(m.Voters, func(voter Voter) bool { return voter.Transition != "" })
}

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
