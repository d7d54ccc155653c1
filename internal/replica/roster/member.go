package roster

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// noProof is a proof time whose age exceeds every bound, without overflow.
const noProof = math.MinInt64 / 2

// Store is the part of *store.Store that a Member uses.
type Store interface {
	GetHead() *store.Head
	SyncKeepingLog() (batch.Position, error)
}

// MemberOptions describes one start of a process.
type MemberOptions struct {
	// Entry has a random odd MemberId, and neither bounds nor an Owner.
	Entry         Entry
	Clock         clock.Clock
	Store         Store
	FS            vfs.FS
	DataDirectory string
	// MarkDirectory, if set, is a tmpfs that outlives the process. See staleStartMark.
	MarkDirectory string
	// GetProofTime returns an elapsed time such that the store has every batch that was
	// saved before it. Any time before the start of the process stands for none.
	GetProofTime func() time.Duration
	// GetOwner returns peerpb.FormatOwner of the node's current certificate.
	GetOwner func() string
	// IsRevoked reports whether the node's current certificate is known to be revoked. It may be nil.
	IsRevoked func() bool
}

// Member decides when its node may answer reads, what it may confirm, and which
// entry it needs. It is safe for concurrent use.
type Member struct {
	options   MemberOptions
	cached    atomic.Pointer[memberState]
	proofTime atomic.Int64
	// isAnnounced is true once every upgrade from format version 1 will wait for this node. See keepAnnounced.
	isAnnounced atomic.Bool

	mutex sync.Mutex
	// wasRegistered is true once a head has held the process's own entry.
	wasRegistered bool
	// wasForeign is true once a head has held another certificate's entry at the usual location.
	wasForeign bool
	// owners holds each result of GetOwner so far.
	owners []string
	synced batch.Position

	// syncMutex serializes SyncStore.
	syncMutex          sync.Mutex
	confirmedIndexFile confirmedIndexFile
	staleStartMark     staleStartMark
	// keepsInvalidIndex is true if OpenLocation has left an invalid confirmedIndexFile. It then is the
	// only record that the stored directory ID is another directory's, and it allows no stale start.
	keepsInvalidIndex bool
	// isReplaced is set by ForbidStaleStart.
	isReplaced bool
	// inheritedIndex is the content of confirmedIndexFile at the start.
	inheritedIndex uint64
}

// memberState is what one version of the cluster state says about the member.
type memberState struct {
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
	isOwn, isRegistered bool
	// bound and prefixBounds hold the stricter of each setting and its copy in entry. A lowered setting
	// applies at once. A raised one applies only once the entry has it, because confirmations rely on the entry.
	bound        time.Duration
	prefixBounds []*peerpb.PrefixBound
}

// NewMember returns a member that is not registered.
func NewMember(options MemberOptions) (*Member, error) {
	m := &Member{options: options, confirmedIndexFile: confirmedIndexFile{options.FS, options.DataDirectory}}
	m.proofTime.Store(noProof)
	if m.keepsInvalidIndex = m.confirmedIndexFile.isInvalid(); m.keepsInvalidIndex {
		return m, nil
	}
	if !options.Entry.ServesStale {
		return m, m.confirmedIndexFile.removeFile() // This process confirms what it has not synced.
	}
	m.staleStartMark = newStaleStartMark(options.MarkDirectory, options.Entry.Location)
	if m.staleStartMark.isSet() {
		_ = m.voidConfirmedIndex() // The mark stays while the disk is read-only.
	} else {
		m.inheritedIndex = m.confirmedIndexFile.readIndex()
	}
	return m, nil
}

// voidConfirmedIndex keeps later processes from answering without contact with the cluster.
// If it returns an error, that holds at most until a reboot.
func (m *Member) voidConfirmedIndex() error {
	if m.keepsInvalidIndex {
		return nil
	}
	if err := m.confirmedIndexFile.forceRemoveFile(); err != nil {
		return errors.Join(err, m.staleStartMark.createFile())
	}
	m.staleStartMark.removeFile()
	return nil
}

// getState is on the path of every read, and takes no lock while the tables are unchanged.
func (m *Member) getState(head *store.Head) *memberState {
	roster, expired := head.State.GetRows(clusterstate.Roster), head.State.GetRows(clusterstate.ExpiredMembers)
	settings, cached := head.State.GetRows(clusterstate.Settings), m.cached.Load()
	if cached != nil && cached.rosterRows == roster && cached.expiredRows == expired && cached.settingRows == settings {
		return cached
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	state := &memberState{rosterRows: roster, expiredRows: expired, settingRows: settings, settings: GetSettings(head.State)}
	state.owner = m.options.GetOwner()
	if !slices.Contains(m.owners, state.owner) {
		m.owners = append(m.owners, state.owner)
	}
	state.targetLocation = m.findOwnLocation(head.State, state.owner)
	state.location, state.entry = state.targetLocation, findInBothTables(head.State, state.targetLocation)
	state.formerEntries = m.listFormerEntries(head.State, state.targetLocation)
	if last := len(state.formerEntries) - 1; last >= 0 && state.entry.GetProcessID() != m.options.Entry.MemberId {
		state.location, state.entry = state.formerEntries[last].Location, state.formerEntries[last].RosterEntry
		state.formerEntries = state.formerEntries[:last]
	}
	state.isOwn = state.entry.GetProcessID() == m.options.Entry.MemberId
	state.isRegistered = state.isOwn && state.entry.EvictionId == 0
	m.wasRegistered = m.wasRegistered || state.isOwn

	entryBound, settingBound := time.Duration(state.entry.GetMaxStalenessNanos()), state.settings.MaxStaleness
	state.bound = min(cmp.Or(entryBound, settingBound), cmp.Or(settingBound, entryBound))
	state.prefixBounds = slices.Concat(state.entry.GetPrefixBounds(), state.settings.PrefixBounds)
	m.cached.Store(state)
	return state
}

// findOwnLocation requires mutex. The process uses a private location if it cannot have its usual one:
// that belongs to another certificate, or a process on a cloned machine has replaced this one's entry.
// Once the other certificate's row is gone, it returns to the usual one, where its successor can inherit the entry.
func (m *Member) findOwnLocation(state *clusterstate.State, owner string) Location {
	own, private := m.options.Entry, m.getPrivateLocation(owner)
	entry := findInBothTables(state, own.Location)
	isReplaced := m.wasRegistered && entry != nil && entry.GetProcessID() != own.MemberId
	isForeign := !entry.IsWritableBy(owner) && !own.IsVoter
	m.wasForeign = m.wasForeign || isForeign
	if isForeign || isReplaced || !m.wasForeign && findInBothTables(state, private) != nil {
		return private
	}
	return own.Location
}

// getPrivateLocation differs for each owner, because none may replace the row of another.
func (m *Member) getPrivateLocation(owner string) Location {
	return Location(fmt.Sprint(xxh3.HashStringSeed(owner, m.options.Entry.MemberId)))
}

// listFormerEntries returns the process's rows at other locations than target. It requires mutex.
func (m *Member) listFormerEntries(state *clusterstate.State, target Location) (entries []Entry) {
	locations := []Location{m.options.Entry.Location}
	for _, owner := range m.owners {
		locations = append(locations, m.getPrivateLocation(owner))
	}
	for _, location := range locations {
		if location == target {
			continue
		}
		if entry := findInBothTables(state, location); entry.GetProcessID() == m.options.Entry.MemberId {
			entries = append(entries, Entry{location, entry})
		}
	}
	return entries
}

func findInBothTables(state *clusterstate.State, location Location) *peerpb.RosterEntry {
	return cmp.Or(findEntry(state, clusterstate.Roster, location), findEntry(state, clusterstate.ExpiredMembers, location))
}

// IsListed reports whether a row accounts for the reads that the node answers at head or later.
// A cluster of format version 1 has no rows, so the node must know that the cluster still has that version.
func (m *Member) IsListed(head *store.Head) bool {
	state := m.getState(head)
	inheritsEntry := state.entry.GetServesStale() && m.inheritedIndex != 0 && head.Index >= m.inheritedIndex
	return state.isOwn || inheritsEntry || head.FormatVersion < batch.FormatVersion2 && m.inheritedIndex == 0
}

// MayServeBeforeBarrier reports whether the node may answer from its disk, without contact with the cluster.
// A disk of format version 1 may have missed the upgrade, after which no row would account for it.
func (m *Member) MayServeBeforeBarrier(head *store.Head) bool {
	return m.options.Entry.ServesStale && head.FormatVersion >= batch.FormatVersion2
}

// IsEvicted reports whether the node must mark its reads at head as stale, because confirmations may no longer wait for it.
// No proof is later than the mark, and the eviction ends only getFencingTimeout after that. So a node that registers again in time stays live.
func (m *Member) IsEvicted(head *store.Head) bool {
	return m.IsMarked(head) && m.isProofOlder(staleMarkTimeout)
}

// IsMarked reports whether an eviction of the node has begun or ended at head.
func (m *Member) IsMarked(head *store.Head) bool { return m.getState(head).entry.GetEvictionId() != 0 }

// GetLocation returns the location of the process's own entry, and whether head has a current one there.
func (m *Member) GetLocation(head *store.Head) (_ Location, isRegistered bool) {
	state := m.getState(head)
	return state.location, state.isRegistered
}

// GetBound returns the staleness bound that the node applies to all keys at head, or 0.
func (m *Member) GetBound(head *store.Head) time.Duration {
	if lacksRoster(head) && !m.isAnnounced.Load() {
		return unannouncedBound
	}
	return m.getState(head).bound
}

// getShortestBound returns the least bound that the node applies to any key at head, or 0.
func (m *Member) getShortestBound(head *store.Head) time.Duration {
	state := m.getState(head)
	shortest := state.bound
	for _, prefix := range state.prefixBounds {
		bound := time.Duration(prefix.MaxStalenessNanos)
		shortest = min(cmp.Or(shortest, bound), bound)
	}
	return shortest
}

// IsFenced reports whether the node must refuse all reads. The caller must answer from a head that it loads afterwards.
func (m *Member) IsFenced(head *store.Head) bool {
	bound := m.GetBound(head)
	if lacksRoster(head) { // The barrier at the node's start takes the place of the registration that ObserveProof needs.
		return bound != 0 && m.options.Clock.GetElapsed()-bound > m.options.GetProofTime()
	}
	return bound != 0 && m.isProofOlder(bound)
}

// ListFencedPrefixes is IsFenced for each prefix that has a bound. It may repeat a prefix.
func (m *Member) ListFencedPrefixes(head *store.Head) (fenced []kv.Range) {
	for _, bound := range m.getState(head).prefixBounds {
		if m.isProofOlder(time.Duration(bound.MaxStalenessNanos)) {
			fenced = append(fenced, kv.NewPrefixRange(bound.Prefix))
		}
	}
	return fenced
}

// isProofOlder reports whether the store may lack a batch that was saved more than age ago.
func (m *Member) isProofOlder(age time.Duration) bool {
	oldestTime := int64(m.options.Clock.GetElapsed() - age)
	if m.proofTime.Load() < oldestTime {
		m.ObserveProof(m.options.GetProofTime())
	}
	return m.proofTime.Load() < oldestTime
}

// ObserveProof records that the store has every batch that was saved before proofTime.
//
// A proof counts only if the process is still registered afterwards. So none is later than the start of an
// eviction, and none precedes the registration, which alone proves that the store has what was saved before the process started.
func (m *Member) ObserveProof(proofTime time.Duration) {
	if !m.getState(m.options.Store.GetHead()).isRegistered {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.proofTime.Store(max(m.proofTime.Load(), int64(proofTime)))
}

// SyncStore raises GetConfirmedPosition to the current head. It has work to do only on a member that serves stale.
// While the node is revoked, it instead keeps later processes from answering without contact with the cluster.
func (m *Member) SyncStore() error {
	if !m.options.Entry.ServesStale {
		return nil
	}
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	if m.options.IsRevoked != nil && m.options.IsRevoked() {
		return m.voidConfirmedIndex() // The store lacks the revocation, so a later process would not know of it.
	}
	head := m.options.Store.GetHead()
	isListed := head.FormatVersion >= batch.FormatVersion2 && m.IsListed(head)
	position, err := m.options.Store.SyncKeepingLog()
	// A store that is behind what this location has confirmed must not get the file.
	if err == nil && isListed && !m.isReplaced && !m.keepsInvalidIndex {
		if err = m.confirmedIndexFile.writeIndex(position.Index); err == nil {
			m.staleStartMark.removeFile()
		}
	}
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.synced = position
	return nil
}

// ForbidStaleStart keeps later processes from answering from this disk without contact with its cluster,
// which a restore has replaced or whose journal differs.
func (m *Member) ForbidStaleStart() error {
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	m.isReplaced = true
	return m.voidConfirmedIndex()
}

// GetConfirmedPosition returns the position below which no process at this location answers a read again.
func (m *Member) GetConfirmedPosition(head *store.Head) batch.Position {
	if !m.options.Entry.ServesStale {
		return head.Position
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.synced
}
