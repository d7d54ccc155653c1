package roster

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// The keys of clusterstate.Settings.
const (
	maxStalenessKey  = "max-staleness"
	prefixBoundsKey  = "prefix-staleness"
	memberTimeoutKey = "member-timeout"
	// rejoinKeyPrefix and a cluster ID form the key of a row whose value is that ID.
	rejoinKeyPrefix = "rejoining-cluster "
)

const (
	// DefaultMemberTimeout outlasts a failover and a restart. See journal/fleet-lease.md.
	DefaultMemberTimeout = 10 * time.Second
	// minMemberTimeout is the duration of the shortest eviction.
	minMemberTimeout = minMissedCount*heartbeatInterval + servingstate.EvictionTimeout + heartbeatInterval
	// minStalenessBound leaves a node in any region the time to renew its proof.
	minStalenessBound = time.Second
	// maxDuration keeps sums of settings and times from overflowing.
	maxDuration = 365 * 24 * time.Hour
	// Every entry holds every prefix bound, so these limit its size.
	maxPrefixCount = 32
	maxPrefixSize  = 128
	// waitAllowance is added to the duration of an eviction, for a failover during it.
	waitAllowance = 5 * time.Second
)

// Settings is the part of the cluster's settings that concerns the fleet. A duration of 0 is no limit.
type Settings struct {
	MaxStaleness time.Duration
	// PrefixBounds is sorted by prefix.
	PrefixBounds []*peerpb.PrefixBound
	// MemberTimeout is the time within which a silent member expires, unless it has a longer bound.
	MemberTimeout time.Duration
}

// GetSettings decodes the settings in state.
func GetSettings(state *clusterstate.State) Settings {
	rows := state.GetRows(clusterstate.Settings)
	parseDuration := func(value string) time.Duration {
		text, _, _ := strings.Cut(value, " ")
		duration, _ := time.ParseDuration(text) // An absent row gives 0.
		return duration
	}
	var prefixes peerpb.PrefixBounds
	_ = prefixes.UnmarshalVT([]byte(rows.GetValue(prefixBoundsKey))) // Only NewPrefixBoundUpdate writes the row.
	return Settings{
		MaxStaleness:  parseDuration(rows.GetValue(maxStalenessKey)),
		PrefixBounds:  prefixes.Bounds,
		MemberTimeout: parseDuration(cmp.Or(rows.GetValue(memberTimeoutKey), DefaultMemberTimeout.String())),
	}
}

// GetWaitTimeout returns the default timeout of a confirmation, which outlasts the eviction of a member that has these settings.
func (s Settings) GetWaitTimeout() time.Duration {
	evictionDuration := (minMissedCount+1)*heartbeatInterval + getFencingTimeout(s.MaxStaleness, s.PrefixBounds)
	return (max(evictionDuration, s.MemberTimeout, DefaultMemberTimeout) + waitAllowance).Round(time.Second)
}

// isAdoptedBy reports whether entry has exactly the bounds of s.
func (s Settings) isAdoptedBy(entry *peerpb.RosterEntry) bool {
	return entry.MaxStalenessNanos == int64(s.MaxStaleness) && slices.EqualFunc(entry.PrefixBounds, s.PrefixBounds, func(a, b *peerpb.PrefixBound) bool {
		return bytes.Equal(a.Prefix, b.Prefix) && a.MaxStalenessNanos == b.MaxStalenessNanos
	})
}

// isEnforcedBy reports whether an expired member refuses every key that has a bound in s.
func (s Settings) isEnforcedBy(expired *peerpb.RosterEntry) bool {
	return s.MaxStaleness == 0 && !slices.ContainsFunc(s.PrefixBounds, func(bound *peerpb.PrefixBound) bool {
		return !coversPrefix(expired.PrefixBounds, bound.Prefix)
	})
}

func coversPrefix(bounds []*peerpb.PrefixBound, prefix []byte) bool {
	return slices.ContainsFunc(bounds, func(bound *peerpb.PrefixBound) bool { return bytes.HasPrefix(prefix, bound.Prefix) })
}

// ListRejoiningClusterIDs returns peerpb.NodeStatus.RejoiningClusterIds.
func ListRejoiningClusterIDs(state *clusterstate.State) (ids []string) {
	for key, id := range state.GetRows(clusterstate.Settings).ListFrom(rejoinKeyPrefix) {
		if !strings.HasPrefix(key, rejoinKeyPrefix) {
			break
		}
		ids = append(ids, id)
	}
	return ids
}

func validateDuration(name string, value, least time.Duration) error {
	if value != 0 && value < least || value > maxDuration {
		return fmt.Errorf("%s is %v, expected 0, or from %v to %v", name, value, least, maxDuration)
	}
	return nil
}

// ValidateMaxStaleness returns an error if bound is not a valid setting.
func ValidateMaxStaleness(bound time.Duration) error {
	return validateDuration(maxStalenessKey, bound, minStalenessBound)
}

// ValidateMemberTimeout returns an error if timeout is not a valid setting.
func ValidateMemberTimeout(timeout time.Duration) error {
	return validateDuration(memberTimeoutKey, timeout, minMemberTimeout)
}

// NewMaxStalenessUpdate sets the cluster's staleness bound. nonce must be random: a
// registration depends on the setting, and must fail even if it has been changed back.
func NewMaxStalenessUpdate(bound time.Duration, nonce uint64) *peerpb.StateUpdate {
	return peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Settings, Key: maxStalenessKey, Value: fmt.Sprintf("%v %x", bound, nonce)})
}

// NewMemberTimeoutUpdate sets Settings.MemberTimeout. No safety rule depends on it. nonce must be random.
func NewMemberTimeoutUpdate(timeout time.Duration, nonce uint64) *peerpb.StateUpdate {
	return peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Settings, Key: memberTimeoutKey, Value: fmt.Sprintf("%v %x", timeout, nonce)})
}

// NewPrefixBoundUpdate sets the bound of one prefix, or removes it if that is 0. nonce is as in NewMaxStalenessUpdate.
func NewPrefixBoundUpdate(state *clusterstate.State, bound *peerpb.PrefixBound, nonce uint64) (*peerpb.StateUpdate, error) {
	if err := ValidateMaxStaleness(time.Duration(bound.MaxStalenessNanos)); err != nil {
		return nil, err
	}
	if size := len(bound.Prefix); size == 0 || size > maxPrefixSize {
		return nil, fmt.Errorf("the prefix has %d bytes, expected from 1 to %d", size, maxPrefixSize)
	}
	bounds := slices.DeleteFunc(GetSettings(state).PrefixBounds, func(other *peerpb.PrefixBound) bool { return bytes.Equal(other.Prefix, bound.Prefix) })
	if bound.MaxStalenessNanos != 0 {
		bounds = append(bounds, &peerpb.PrefixBound{Prefix: bound.Prefix, MaxStalenessNanos: bound.MaxStalenessNanos})
	}
	if len(bounds) > maxPrefixCount {
		return nil, fmt.Errorf("%d prefixes have a bound already, which is the limit", maxPrefixCount)
	}
	slices.SortFunc(bounds, func(a, b *peerpb.PrefixBound) int { return bytes.Compare(a.Prefix, b.Prefix) })
	value, err := (&peerpb.PrefixBounds{Bounds: bounds, Nonce: nonce | 1}).MarshalVT()
	change := newUpdate(state)
	change.setRow(clusterstate.Settings, prefixBoundsKey, string(value))
	return change.StateUpdate, err
}
