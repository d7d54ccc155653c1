package roster

import (
	"cmp"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// noProof is a proof time whose age exceeds every bound, without overflow.
const noProof = math.MinInt64 / 2

// MemberOptions describes one start of a process.
type MemberOptions struct {
	// Entry has a random MemberId, and no MaxStalenessNanos.
	Entry         Entry
	Clock         clock.Clock
	Store         *store.Store
	FS            vfs.FS
	DataDirectory string
	// GetProofTime returns an elapsed time such that the store has every batch that was
	// saved before it. Any time before the start of the process stands for none.
	GetProofTime func() time.Duration
}

// Member decides when its node may answer reads, what it may confirm, and which
// entry it needs. It is safe for concurrent use.
type Member struct {
	options   MemberOptions
	cached    atomic.Pointer[memberState]
	proofTime atomic.Int64

	mutex sync.Mutex
	// registeredIndex is 0, or the index of a head that holds the process's own entry.
	registeredIndex uint64
	synced          batch.Position

	// syncMutex serializes SyncStore.
	syncMutex sync.Mutex
	floor     floorFile
	// initialFloor is the content of floor at the start.
	initialFloor uint64
}

// memberState is what one version of the cluster state says about the member.
type memberState struct {
	roster, settings *clusterstate.Rows
	// location is where the own entry is, or is to be put.
	location     Location
	isRegistered bool
	// servesStale is that field of the entry, which may be a predecessor's.
	servesStale bool
	// entryBound and settingBound are 0 for none.
	entryBound, settingBound time.Duration
}

// getBound returns the stricter bound. A lowered setting applies at once. A raised
// one applies only once the entry has it, because confirmations rely on the entry.
func (s *memberState) getBound() time.Duration {
	return min(cmp.Or(s.entryBound, s.settingBound), cmp.Or(s.settingBound, s.entryBound))
}

// NewMember returns a member that is not registered.
func NewMember(options MemberOptions) (*Member, error) {
	m := &Member{options: options, floor: floorFile{options.FS, options.DataDirectory}}
	m.proofTime.Store(noProof)
	if !options.Entry.ServesStale {
		return m, m.floor.removeFile() // This process confirms what it has not synced.
	}
	m.initialFloor = m.floor.readIndex()
	return m, nil
}

// getState is on the path of every read, and takes no lock while the tables are unchanged.
func (m *Member) getState(head *store.Head) *memberState {
	roster, settings := head.State.GetRows(clusterstate.Roster), head.State.GetRows(clusterstate.Settings)
	if cached := m.cached.Load(); cached != nil && cached.roster == roster && cached.settings == settings {
		return cached
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	own := m.options.Entry
	state := &memberState{roster: roster, settings: settings, location: own.Location, settingBound: GetMaxStaleness(head.State)}
	entry := findEntry(roster, own.Location)
	// A process that finds itself replaced shares its location with one on a cloned machine, and moves aside.
	private := Location(fmt.Sprint(own.MemberId))
	if moved := findEntry(roster, private); moved != nil || m.registeredIndex != 0 && entry != nil && entry.MemberId != own.MemberId {
		state.location, entry = private, moved
	}
	state.isRegistered = entry.GetMemberId() == own.MemberId
	state.servesStale = entry.GetServesStale()
	state.entryBound = time.Duration(entry.GetMaxStalenessNanos())
	if state.isRegistered {
		m.registeredIndex = cmp.Or(m.registeredIndex, head.Index)
	}
	m.cached.Store(state)
	return state
}

// IsListed reports whether the roster accounts for reads that the node answers at head or later.
func (m *Member) IsListed(head *store.Head) bool {
	state := m.getState(head)
	inheritsEntry := state.servesStale && m.initialFloor != 0 && head.Index >= m.initialFloor
	return state.isRegistered || inheritsEntry || head.FormatVersion < batch.FormatVersion2 && m.initialFloor == 0
}

// GetLocation returns the location of the process's own entry, or false if head has none.
func (m *Member) GetLocation(head *store.Head) (_ Location, isRegistered bool) {
	state := m.getState(head)
	return state.location, state.isRegistered
}

// GetBound returns the staleness bound that the node applies at head, or 0.
func (m *Member) GetBound(head *store.Head) time.Duration { return m.getState(head).getBound() }

// IsFenced reports whether the node must refuse reads. The caller must answer from a head that it loads afterwards.
func (m *Member) IsFenced(head *store.Head) bool {
	bound := m.GetBound(head)
	return bound != 0 && m.IsProofOlder(head, bound)
}

// IsProofOlder reports whether the store may lack a batch that was saved more than age ago.
func (m *Member) IsProofOlder(head *store.Head, age time.Duration) bool {
	oldestTime := int64(m.options.Clock.GetElapsed() - age)
	// Only the registration proves that the store has what was saved before the process started.
	if m.proofTime.Load() < oldestTime && m.getState(head).isRegistered {
		m.ObserveProof(m.options.GetProofTime())
	}
	return m.proofTime.Load() < oldestTime
}

// ObserveProof records that the store has every batch that was saved before proofTime.
func (m *Member) ObserveProof(proofTime time.Duration) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.proofTime.Store(max(m.proofTime.Load(), int64(proofTime)))
}

// SyncStore raises GetConfirmedPosition to the current head. It has work to do only on a member that serves stale.
func (m *Member) SyncStore() error {
	if !m.options.Entry.ServesStale {
		return nil
	}
	m.syncMutex.Lock()
	defer m.syncMutex.Unlock()
	head := m.options.Store.GetHead()
	isListed := head.FormatVersion >= batch.FormatVersion2 && m.IsListed(head)
	position, err := m.options.Store.Sync()
	// A store that is behind what this location has confirmed must not get a floor.
	if err == nil && isListed {
		err = m.floor.writeIndex(position.Index)
	}
	if err != nil {
		return err
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.synced = position
	return nil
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

// NewRegistration returns the update that gives the process a current entry, or nil if it
// has one. It may be submitted only after SyncStore.
//
// It fails if the entry or the setting changes first. A delayed registration therefore
// cannot replace a successor, or promise a bound that the node has since given up.
func (m *Member) NewRegistration(head *store.Head) *peerpb.StateUpdate {
	state := m.getState(head)
	if head.FormatVersion < batch.FormatVersion2 || state.isRegistered && state.entryBound == state.settingBound {
		return nil
	}
	entry := proto.CloneOf(m.options.Entry.RosterEntry)
	entry.MaxStalenessNanos = int64(state.settingBound)
	value, _ := entry.MarshalVT() // No field can fail to encode.
	update := peerpb.NewStateUpdate(clusterstate.Change{Table: clusterstate.Roster, Key: string(state.location), Value: string(value)})
	update.Expected = peerpb.EncodeStateRows(
		getRow(head.State, clusterstate.Roster, string(state.location)),
		getRow(head.State, clusterstate.Settings, maxStalenessKey),
	)
	return update
}

// NewDeregistration returns the update that removes a process which has stopped serving.
// It returns nil if there is no entry, or if a later process could serve from this disk.
func (m *Member) NewDeregistration(head *store.Head) *peerpb.StateUpdate {
	location, isRegistered := m.GetLocation(head)
	if !isRegistered || m.options.Entry.ServesStale {
		return nil
	}
	return NewRemoval(head.State, location)
}
