package roster

import (
	"sync"
	"time"

	"github.com/dosmark/tidemark/internal/model/servingstate"
	"github.com/dosmark/tidemark/internal/store"
)

// Store is the part of *store.Store that a Member uses.
type Store interface {
	GetHead() *store.Head
}

// MemberOptions describes one start of a process.
type MemberOptions struct {
	// Entry has a random odd MemberId, and neither bounds nor an Owner.
	Entry Entry
	Store Store
	// GetSafeTime returns an elapsed time such that the store has every batch that was
	// saved before it. Any time before the start of the process stands for none.
	GetSafeTime func() time.Duration
	// GetOwner returns peerpb.FormatOwner of the node's current certificate.
	GetOwner func() string
}

// Member is a process's view of its own rows. It gives servingstate.Machine the roster's
// inputs, and builds the updates that keep the rows current. It is safe for concurrent use.
type Member struct {
	options MemberOptions
	rows    rowResolver

	safeTimeMutex sync.Mutex
	safeTime      time.Duration
}

// NewMember returns a member that is not registered.
func NewMember(options MemberOptions) *Member {
	m := &Member{options: options, safeTime: servingstate.NoSafeTime}
	m.rows.options = &m.options
	return m
}

// GetRegistration implements servingstate.Member.
func (m *Member) GetRegistration() *servingstate.Registration {
	return &m.rows.resolveRows(m.options.Store.GetHead()).Registration
}

// GetLocation returns the location of the process's own entry, and whether head has a current one there.
func (m *Member) GetLocation(head *store.Head) (_ Location, isRegistered bool) {
	rows := m.rows.resolveRows(head)
	return rows.location, rows.isRegistered
}

// GetSafeTime implements servingstate.Member.
func (m *Member) GetSafeTime() time.Duration { return m.AdvanceSafeTime(m.options.GetSafeTime()) }

// AdvanceSafeTime records that the store has every batch that was saved before safeTime, and returns the latest one that counts.
//
// A safe time counts only if the process is still registered afterwards. So none is later than the start of an
// eviction, and none precedes the registration, which alone proves that the store has what was saved before the process started.
func (m *Member) AdvanceSafeTime(safeTime time.Duration) time.Duration {
	_, isRegistered := m.GetLocation(m.options.Store.GetHead())
	m.safeTimeMutex.Lock()
	defer m.safeTimeMutex.Unlock()
	if isRegistered {
		m.safeTime = max(m.safeTime, safeTime)
	}
	return m.safeTime
}
