// Package roster knows every node that may answer reads, and proves that none of
// them can still answer from before a given batch (I13).
//
// The proof for a batch B has three cases:
//
//   - A node that is not in the roster at B answers only after it has applied its
//     own registration, which follows B.
//   - A member that has reported B never goes back.
//   - A member whose entry has a staleness bound has B, or refuses reads, once
//     that time has passed since B was saved.
//
// Member, Aggregator, Ledger and Confirmation make the decisions, without I/O. Agent runs them in a process.
package roster

import (
	"fmt"
	"strings"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Location is the key of an entry. At most one process runs at a location, so a
// new entry there proves that the process of the previous one has ended.
type Location string

// AllVoters is the recipient of the reports that the writer requests every heartbeatInterval.
const AllVoters Location = "voters"

// NewLocation returns the location of a process that holds the lock of dataDirectory, an absolute path.
func NewLocation(hostName, advertisedHost, dataDirectory string) Location {
	hash := xxh3.HashString128(hostName + "\x00" + advertisedHost + "\x00" + dataDirectory).Bytes()
	return Location(hash[:])
}

// Entry is one row of the roster.
type Entry struct {
	Location Location
	*peerpb.RosterEntry
}

// ListEntries decodes the roster.
func ListEntries(rows *clusterstate.Rows) []Entry {
	entries := make([]Entry, 0, rows.GetCount())
	for key, value := range rows.ListFrom("") {
		entries = append(entries, Entry{Location(key), decodeEntry(value)})
	}
	return entries
}

// findEntry returns nil if the roster has no entry at location.
func findEntry(rows *clusterstate.Rows, location Location) *peerpb.RosterEntry {
	if value := rows.GetValue(string(location)); value != "" {
		return decodeEntry(value)
	}
	return nil
}

// decodeEntry turns a malformed row into a member that never confirms, and that an operator can remove.
func decodeEntry(value string) *peerpb.RosterEntry {
	entry := new(peerpb.RosterEntry)
	if entry.UnmarshalVT([]byte(value)) != nil {
		return &peerpb.RosterEntry{Name: "malformed-entry"}
	}
	return entry
}

func getRow(state *clusterstate.State, table clusterstate.Table, key string) clusterstate.Change {
	return clusterstate.Change{Table: table, Key: key, Value: state.GetRows(table).GetValue(key)}
}

// NewRemoval removes the entries that state has at locations. It fails if one has changed, so it cannot hit a successor.
func NewRemoval(state *clusterstate.State, locations ...Location) *peerpb.StateUpdate {
	var expected, changes []clusterstate.Change
	for _, location := range locations {
		expected = append(expected, getRow(state, clusterstate.Roster, string(location)))
		changes = append(changes, clusterstate.Change{Table: clusterstate.Roster, Key: string(location)})
	}
	return &peerpb.StateUpdate{Expected: peerpb.EncodeStateRows(expected...), Changes: peerpb.EncodeStateRows(changes...)}
}

const (
	maxStalenessKey = "max-staleness"
	// minStalenessBound leaves a node in any region the time to renew its proof.
	minStalenessBound = time.Second
	// maxStalenessBound keeps sums of bounds and times from overflowing.
	maxStalenessBound = 365 * 24 * time.Hour
)

// ValidateMaxStaleness returns an error if bound is not a valid setting.
func ValidateMaxStaleness(bound time.Duration) error {
	if bound != 0 && bound < minStalenessBound || bound > maxStalenessBound {
		return fmt.Errorf("max-staleness is %v, expected 0, or from %v to %v", bound, minStalenessBound, maxStalenessBound)
	}
	return nil
}

// NewMaxStalenessUpdate sets the cluster's staleness bound. nonce must be random: a
// registration depends on the setting, and must fail even if it has been changed back.
func NewMaxStalenessUpdate(bound time.Duration, nonce uint64) *peerpb.StateUpdate {
	return peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Settings, Key: maxStalenessKey, Value: fmt.Sprintf("%v %x", bound, nonce)})
}

// GetMaxStaleness returns the cluster's staleness bound, or 0 if it has none.
func GetMaxStaleness(state *clusterstate.State) time.Duration {
	text, _, _ := strings.Cut(state.GetRows(clusterstate.Settings).GetValue(maxStalenessKey), " ")
	bound, _ := time.ParseDuration(text) // An absent row gives 0.
	return bound
}
