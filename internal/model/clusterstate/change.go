package clusterstate

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/wire"
)

// Table is a kind of cluster state. Its values are part of the format.
type Table uint8

// The tables. The package that uses a table defines its keys and values.
const (
	Settings Table = iota
	Permissions
	Revocations
	Roster
	Leases
	// ReportRequests never has a row. A removal in it asks the fleet to report to the member that its key names.
	ReportRequests
	// ExpiredMembers holds the nodes that have left Roster but may still answer reads.
	ExpiredMembers
	// PrefixLocks has a row for each locked key range, under its first key.
	PrefixLocks
	// Grants, GrantTemplates and Audit need format version 4.
	Grants
	GrantTemplates
	Audit
	// Lessors holds the processes that may have granted a lease to a mirror. It needs format version 4.
	Lessors
	// Schemas has a row for each prefix with a JSON Schema. It needs format version 4.
	Schemas
	// Agents holds the mirrors whose consumers cannot check a lease (I19). It needs format version 4.
	Agents

	tableCount
)

// MemberTables lists the tables whose rows describe the nodes of the fleet.
var MemberTables = [...]Table{Roster, ExpiredMembers}

// HoldsMembers reports whether nodes maintain the rows of t, which is one of MemberTables or Lessors.
func (t Table) HoldsMembers() bool { return t == Lessors || slices.Contains(MemberTables[:], t) }

// Change sets one row, or removes it if Value is empty.
type Change struct {
	Table Table
	Key   string
	Value string
	// Version is set by State.AssignVersion. It is 0 for a change from before format version 4.
	Version uint64
}

// versionFlag is set in the table's byte of an encoded change that has a version.
const versionFlag = 0x80

// Validate returns an error if this release does not know the table.
func (t Table) Validate() error {
	if t >= tableCount {
		return fmt.Errorf("cluster state table %d is %w", t, wire.ErrUnsupported)
	}
	return nil
}

// computeHash returns the row's term in the digest, or that of a table's latest removal. It is 0 for an absent row.
func (c Change) computeHash() uint64 {
	if c.Value == "" && c.Version == 0 {
		return 0
	}
	return xxh3.HashStringSeed(c.Value, xxh3.HashStringSeed(c.Key, c.Version<<8|uint64(c.Table)))
}

// AppendChange appends the table in one byte, the version unless it is 0, then the key and the value, each after its size.
func AppendChange(buffer []byte, change Change) []byte {
	if change.Version == 0 {
		buffer = append(buffer, byte(change.Table))
	} else {
		buffer = binary.AppendUvarint(append(buffer, byte(change.Table)|versionFlag), change.Version)
	}
	return wire.AppendSized(wire.AppendSized(buffer, change.Key), change.Value)
}

// ReadChange decodes what AppendChange appended.
func ReadChange(decoder *wire.Decoder) (Change, error) {
	tag := decoder.ReadUint8()
	change := Change{Table: Table(tag &^ versionFlag)}
	if tag&versionFlag != 0 {
		change.Version = decoder.ReadUvarint()
	}
	change.Key, change.Value = string(decoder.ReadSized()), string(decoder.ReadSized())
	if err := decoder.GetError(); err != nil {
		return Change{}, err
	}
	return change, change.Table.Validate()
}

// ParseChanges decodes consecutive changes.
func ParseChanges(data []byte) (changes []Change, err error) {
	for decoder := wire.NewDecoder(data, 0); decoder.HasRemaining(); {
		change, err := ReadChange(&decoder)
		if err != nil {
			return nil, err
		}
		changes = append(changes, change)
	}
	return changes, nil
}
