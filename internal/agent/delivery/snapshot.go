// Package delivery holds what the outputs of an agent share: the state that they deliver, and their report of what is active.
package delivery

import (
	"fmt"
	"strings"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// SuspensionAdvice ends the problems that an unknown TTL causes.
const SuspensionAdvice = "if tidemark status says that TTLs are suspended, run tidemark admin resume-ttls"

// withholdingTimeout is how long confirmations wait for a withheld key before they fail.
// Behind a long round trip, the end of a short TTL is unknown for about that round trip, without any suspension.
const withholdingTimeout = 5 * time.Second

// Snapshot is the state of an agent's prefixes at one position, without the keys whose TTL has passed. It is immutable.
type Snapshot struct {
	Position client.MirrorPosition
	// In Records, TTLDeadline is the Unix time in milliseconds at which the TTL was to end when the agent last learned it, or 0 if that is unknown.
	Records recordset.Set
	// Generation starts at 1, and increases whenever Records or the cluster changes.
	Generation uint64
	// ExpiryDeadlines has the keys that this generation lacks because their TTL has or may have ended, as opposed to those that a write has deleted.
	// Each value is the Unix time in milliseconds by which that TTL has ended. An output that skips generations must merge them.
	ExpiryDeadlines map[string]int64
	// SafeTime is a wall time such that Records has every write that was saved before it. It precedes the time since which any key's TTL has been unknown.
	SafeTime time.Time
	// StalenessBound is the cluster's shortest max-staleness for these keys, or 0.
	StalenessBound time.Duration
	// HasUnknownTTL is true while the TTL of a key in the first view of the cluster may or may not have passed, as while TTLs are suspended.
	HasUnknownTTL bool
	// WithheldKey, if set, is such a key whose value Records may lack although it may exist. No consumer can then be known to have activated Position.
	WithheldKey string
	// oldestWithholding is that of WithheldKey. No other withheld key has an earlier one.
	oldestWithholding withholding
	// IsRegistered is true once the records have reached the registration of this process. No earlier process can then have delivered newer ones.
	IsRegistered bool
}

// IsBefore reports whether a consumer that has cursor of the cluster clusterID would go back if it received s.
// A restored cluster has greater cursors than its source, so a lower cursor of another cluster counts too, unless that cluster has registered the agent.
func (s *Snapshot) IsBefore(clusterID string, cursor uint64) bool {
	return (s.Position.ClusterID == clusterID || !s.IsRegistered) && s.Position.Cursor < cursor
}

// CheckChanges calls check for the records that checked lacks, and returns the error of the first key in key order.
func CheckChanges(records, checked *recordset.Set, check func(*recordset.Set, *recordset.Record) error) (firstError error) {
	var firstKey string
	for key, record := range records.ListChanges(checked) {
		if record == nil || firstError != nil && key > firstKey {
			continue
		}
		if err := check(records, record); err != nil {
			firstKey, firstError = key, err
		}
	}
	return firstError
}

// CheckTreeKey returns an error unless key can be a leaf of a tree whose levels are separated by slashes.
// isLeaf selects the keys of records that belong to that tree.
func CheckTreeKey(records *recordset.Set, key string, isLeaf func(key string) bool) error {
	end := 0
	for segment := range strings.SplitSeq(key, "/") {
		if segment == "" || segment == "." || segment == ".." {
			return fmt.Errorf("key %.200q has the segment %q between its slashes", key, segment)
		}
		end += len(segment)
		if end < len(key) && records.GetRecord(key[:end]) != nil && isLeaf(key[:end]) {
			return newConflictError(key[:end], key)
		}
		end += len("/")
	}
	if child := FindLeaf(records, key, isLeaf); child != "" && isLeaf(key) {
		return newConflictError(key, child)
	}
	return nil
}

func newConflictError(parent, child string) error {
	return fmt.Errorf("key %.200q has a value, and is also a parent of key %.200q", parent, child)
}

// FindLeaf returns the first key below parent that isLeaf selects, or "".
func FindLeaf(records *recordset.Set, parent string, isLeaf func(key string) bool) (key string) {
	records.ScanPrefix(parent+"/", func(record *recordset.Record) bool {
		if isLeaf(record.Key) {
			key = record.Key
		}
		return key == ""
	})
	return key
}

// MergeActivations returns what holds for two sets of consumers together.
func MergeActivations(a, b client.Activation) client.Activation {
	merged := a
	merged.ConsumerCount += b.ConsumerCount
	if a.Position.ClusterID != b.Position.ClusterID {
		merged.Position = client.MirrorPosition{}
	} else if b.Position.Index < a.Position.Index {
		merged.Position = b.Position
	}
	if b.RejectedPosition.Index > a.RejectedPosition.Index {
		merged.RejectedPosition = b.RejectedPosition
	}
	if a.Problem == "" || b.RejectedPosition.Index > a.RejectedPosition.Index {
		merged.Problem = b.Problem
	}
	return merged
}

// LimitActivation returns activation without the positions whose changes s withholds.
// It rejects s at once if no position of this cluster precedes them, and otherwise after withholdingTimeout.
func (s *Snapshot) LimitActivation(activation client.Activation, now time.Time) client.Activation {
	if s.WithheldKey == "" {
		return activation
	}
	start := s.oldestWithholding
	if start.previousPosition.Index != 0 && now.Sub(start.startTime) < withholdingTimeout {
		return MergeActivations(activation, client.Activation{Position: start.previousPosition})
	}
	activation.Position, activation.RejectedPosition = client.MirrorPosition{}, s.Position
	activation.Problem = fmt.Sprintf("key %.100q is not delivered, because its TTL may have passed; %s", s.WithheldKey, SuspensionAdvice)
	return activation
}

// GetPositionOf returns the latest position that is known to have the records of an earlier snapshot, which may be nil.
func (s *Snapshot) GetPositionOf(earlier *Snapshot) client.MirrorPosition {
	switch {
	case earlier == nil:
		return client.MirrorPosition{}
	case earlier.WithheldKey != "":
		return earlier.oldestWithholding.previousPosition
	case earlier.Generation == s.Generation:
		return s.Position
	default:
		return earlier.Position
	}
}
