package roster

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/replica/roster/ownership"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// rowResolver finds the rows of one process in each version of the cluster state. It is safe for concurrent use.
type rowResolver struct {
	options *MemberOptions
	cached  atomic.Pointer[memberRows]

	mutex sync.Mutex
	// wasRegistered is true once a head has held the process's own entry.
	wasRegistered bool
	// wasForeign is true once a head has held another certificate's entry at the usual location.
	wasForeign bool
	// owners holds each result of GetOwner so far.
	owners []string
}

// memberRows is what one version of the cluster state says about the member.
type memberRows struct {
	rosterRows, expiredRows, settingRows *clusterstate.Rows
	settings                             Settings
	// owner is the result of GetOwner when the state was computed.
	owner string
	// targetLocation is where a registration puts the entry. location is the same, except
	// while the process has a row only from before its certificate got another name.
	location, targetLocation Location
	// formerEntries holds the process's rows at other locations than location.
	formerEntries []Entry
	// entry is the row at location in either table, or nil. It may be a predecessor's.
	entry *peerpb.RosterEntry
	// isRegistered is true if entry is the process's own, and its eviction has not begun.
	isRegistered bool
	// Registration holds the stricter of each setting and its copy in entry. A lowered bound applies
	// at once. A raised one applies only once the entry has it, because confirmations rely on the entry.
	servingstate.Registration
}

// resolveRows is on the path of every read, and takes no lock while the tables are unchanged.
func (r *rowResolver) resolveRows(head *store.Head) *memberRows {
	roster, expired := head.State.GetRows(clusterstate.Roster), head.State.GetRows(clusterstate.ExpiredMembers)
	settings, cached := head.State.GetRows(clusterstate.Settings), r.cached.Load()
	if cached != nil && cached.rosterRows == roster && cached.expiredRows == expired && cached.settingRows == settings {
		return cached
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	state := &memberRows{rosterRows: roster, expiredRows: expired, settingRows: settings, settings: GetSettings(head.State)}
	state.owner = r.options.GetOwner()
	if !slices.Contains(r.owners, state.owner) {
		r.owners = append(r.owners, state.owner)
	}
	state.targetLocation = r.findOwnLocation(head.State, state.owner)
	state.location, state.entry = state.targetLocation, findInBothTables(head.State, state.targetLocation)
	state.formerEntries = r.listFormerEntries(head.State, state.targetLocation)
	if last := len(state.formerEntries) - 1; last >= 0 && state.entry.GetProcessID() != r.options.Entry.MemberId {
		state.location, state.entry = state.formerEntries[last].Location, state.formerEntries[last].RosterEntry
		state.formerEntries = state.formerEntries[:last]
	}
	state.IsListed = state.entry.GetProcessID() == r.options.Entry.MemberId
	state.isRegistered = state.IsListed && state.entry.EvictionId == 0
	r.wasRegistered = r.wasRegistered || state.IsListed
	state.WasListed, state.IsMarkedForEviction = r.wasRegistered, state.entry.GetEvictionId() != 0

	entryBound, settingBound := time.Duration(state.entry.GetMaxStalenessNanos()), state.settings.MaxStaleness
	state.StalenessBound = min(cmp.Or(entryBound, settingBound), cmp.Or(settingBound, entryBound))
	for _, bound := range slices.Concat(state.entry.GetPrefixBounds(), state.settings.PrefixBounds) {
		state.PrefixBounds = append(state.PrefixBounds, servingstate.PrefixBound{Prefix: bound.Prefix, StalenessBound: time.Duration(bound.MaxStalenessNanos)})
	}
	r.cached.Store(state)
	return state
}

// findOwnLocation requires mutex. The process uses a private location if it cannot have its usual one:
// that belongs to another certificate, or a process on a cloned machine has replaced this one's entry.
// Once the other certificate's row is gone, it returns to the usual one, where its successor can inherit the entry.
func (r *rowResolver) findOwnLocation(state *clusterstate.State, owner string) Location {
	own, private := r.options.Entry, r.getPrivateLocation(owner)
	entry := findInBothTables(state, own.Location)
	isReplaced := r.wasRegistered && entry != nil && entry.GetProcessID() != own.MemberId
	isForeign := !ownership.IsWritableBy(entry, owner) && !own.IsVoter
	r.wasForeign = r.wasForeign || isForeign
	if isForeign || isReplaced || !r.wasForeign && findInBothTables(state, private) != nil {
		return private
	}
	return own.Location
}

// getPrivateLocation differs for each owner, because none may replace the row of another.
func (r *rowResolver) getPrivateLocation(owner string) Location {
	return Location(fmt.Sprint(xxh3.HashStringSeed(owner, r.options.Entry.MemberId)))
}

// listFormerEntries returns the process's rows at other locations than target. It requires mutex.
func (r *rowResolver) listFormerEntries(state *clusterstate.State, target Location) (entries []Entry) {
	locations := []Location{r.options.Entry.Location}
	for _, owner := range r.owners {
		locations = append(locations, r.getPrivateLocation(owner))
	}
	for _, location := range locations {
		if location == target {
			continue
		}
		if entry := findInBothTables(state, location); entry.GetProcessID() == r.options.Entry.MemberId {
			entries = append(entries, Entry{location, entry})
		}
	}
	return entries
}

func findInBothTables(state *clusterstate.State, location Location) *peerpb.RosterEntry {
	return cmp.Or(findEntry(state, clusterstate.Roster, location), findEntry(state, clusterstate.ExpiredMembers, location))
}
