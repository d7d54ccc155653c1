package client

import (
	"time"

	"github.com/dosmark/tidemark/internal/mirror"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

// View shows a Mirror at one cursor, as it was when the view was taken. Like a Page, it is the result
// of one read and never changes, so take a new one for each decision. It is safe for concurrent use.
type View struct {
	Header
	state *mirror.State
	// readTime is the elapsed time at which the lease, the staleness bounds and the TTLs are evaluated.
	readTime time.Duration
}

// GetView returns the Mirror's newest state. It takes no lock and allocates nothing.
func (m *Mirror) GetView() (View, error) {
	view := m.takeView()
	if err := view.state.GetRefusal(view.readTime); err != nil {
		return View{}, err
	}
	return view, nil
}

// loadState reads the clock first, so that a pause between the two steps cannot make an old state look expired.
func (m *Mirror) loadState() (_ *mirror.State, now time.Duration) {
	now = clock.System{}.GetElapsed()
	return m.state.Load(), now
}

func (m *Mirror) takeView() (view View) {
	view.state, view.readTime = m.loadState()
	view.setState(view.state, view.readTime)
	return view
}

func (h *Header) setState(state *mirror.State, now time.Duration) {
	h.ClusterID, h.Cursor, h.StaleReason = state.ClusterID, state.Cursor, state.GetStaleReason(now)
	h.Stale = h.StaleReason != ""
}

// Get reads one key. An absent key is not an error: its Version is 0. It takes no lock and
// allocates nothing, so all readers share the Value and none may modify it.
func (m *Mirror) Get(key string) (result GetResult, _ error) {
	// This fills result in place, since the copies of a View and of a Record would take a third of the time.
	state, now := m.loadState()
	stored, remainingTTL, err := state.GetRecord(key, now)
	if err != nil {
		return GetResult{}, err
	}
	result.setState(state, now)
	result.Key = key
	if stored != nil {
		result.setStored(stored, remainingTTL)
	}
	return result, nil
}

// List returns the records under prefix in key order. It allocates only Page.Records.
func (m *Mirror) List(prefix string) (Page, error) {
	view, err := m.GetView()
	if err != nil {
		return Page{}, err
	}
	page := Page{Header: view.Header}
	err = view.VisitPrefix(prefix, func(record Record) bool {
		page.Records = append(page.Records, record)
		return true
	})
	if err != nil {
		return Page{}, err
	}
	return page, nil
}

// Get is Mirror.Get at the cursor of v.
func (v View) Get(key string) (Record, error) {
	if v.state == nil {
		return Record{}, errZeroView
	}
	stored, remainingTTL, err := v.state.GetRecord(key, v.readTime)
	if stored == nil {
		return Record{Key: key}, err
	}
	return convertStoredRecord(stored, remainingTTL), nil
}

// VisitPrefix calls visit for the records under prefix in key order, until it returns false. prefix must start with
// one of the Mirror's prefixes. It allocates nothing. After an error, discard the records that were visited.
func (v View) VisitPrefix(prefix string, visit func(Record) bool) error {
	return v.VisitRange(prefix, "", visit)
}

// VisitRange is VisitPrefix without the keys before startKey.
func (v View) VisitRange(prefix, startKey string, visit func(Record) bool) error {
	if v.state == nil {
		return errZeroView
	}
	return v.state.ScanRange(prefix, startKey, v.readTime, func(stored *recordset.Record, remainingTTL time.Duration) bool {
		return visit(convertStoredRecord(stored, remainingTTL))
	})
}

func convertStoredRecord(stored *recordset.Record, remainingTTL time.Duration) (record Record) {
	record.setStored(stored, remainingTTL)
	return record
}

func (r *Record) setStored(stored *recordset.Record, remainingTTL time.Duration) {
	r.Key, r.Value, r.Version, r.HasLease, r.TTL = stored.Key, stored.Value, stored.Version, stored.HasLease, remainingTTL
}
