package checker

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/dosmark/tidemark/client"
)

const (
	// activeMirrorCount is the number of mirrors up to which each is read once in every Workload.ReadInterval.
	activeMirrorCount = 20
	// staleMirrorPeriod makes one in that many mirrors allow stale reads.
	staleMirrorPeriod = 4
	// hotMirrorCount bounds the mirrors of hotGroup, whose events would otherwise fill the memory.
	hotMirrorCount = 8
)

// observedMirror is a client.Mirror of some groups, and of the temporary keys.
type observedMirror struct {
	*client.Mirror
	name        string
	groups      []Group
	allowsStale bool
}

// startMirrors returns once Workload.MirrorCount mirrors, spread over the endpoints that can have one, are open or have failed.
func (r *Run) startMirrors(endpoints []Endpoint) {
	endpoints = slices.DeleteFunc(slices.Clone(endpoints), func(endpoint Endpoint) bool { return endpoint.MirrorOptions == nil })
	if len(endpoints) == 0 {
		return
	}
	opened := make(chan struct{})
	for index := range r.workload.MirrorCount {
		r.observers.Go(func() {
			endpoint, random := endpoints[index%len(endpoints)], rand.New(rand.NewPCG(r.workload.Seed, uint64(index)))
			m := &observedMirror{name: fmt.Sprint("mirror ", index+1, " of ", endpoint.MirrorOptions.Endpoints[0]), allowsStale: (index+1)%staleMirrorPeriod == 0}
			for range 1 + random.IntN(3) {
				m.groups = append(m.groups, hotGroup+1+Group(random.IntN(r.groupCount-2)))
			}
			if index < hotMirrorCount {
				m.groups = append(m.groups, hotGroup)
			}
			err := r.openMirror(m, *endpoint.MirrorOptions)
			opened <- struct{}{}
			if err == nil {
				defer m.Close()
				r.observers.Go(func() { r.readMirror(m, random) })
				r.watchMirror(m)
			}
		})
	}
	for range r.workload.MirrorCount {
		<-opened
	}
}

func (r *Run) openMirror(m *observedMirror, options client.MirrorOptions) (err error) {
	options.AllowStale, options.Prefixes = m.allowsStale, []string{string(r.getUnlistedKey(""))}
	for _, group := range m.groups {
		options.Prefixes = append(options.Prefixes, string(r.encoding.encodeGroup(group)))
	}
	ctx, cancel := context.WithTimeout(r.lifetime, finalReadTimeout)
	defer cancel()
	m.Mirror, err = client.OpenMirror(ctx, options)
	if err != nil && !errors.Is(err, errors.ErrUnsupported) {
		r.recordFinalStep("open "+m.name, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err == nil {
		r.mirrors = append(r.mirrors, m)
	}
	return err
}

// ListMirrorNames returns the names of the open mirrors, for ExpectStaleNotice.
func (r *Run) ListMirrorNames() (names []string) {
	for _, m := range r.listMirrors() {
		names = append(names, m.name)
	}
	return names
}

func (r *Run) listMirrors() []*observedMirror {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return slices.Clone(r.mirrors)
}

func (r *Run) readMirror(m *observedMirror, random *rand.Rand) {
	interval := r.workload.ReadInterval * time.Duration(1+r.workload.MirrorCount/activeMirrorCount)
	for r.sleepWhileRunning(interval) && r.isActive() {
		read := Read{Group: m.groups[random.IntN(len(m.groups))]}
		if random.IntN(2) == 0 {
			for range 1 + random.IntN(8) {
				read.Keys = append(read.Keys, m.groups[random.IntN(len(m.groups))].getKey(random.IntN(groupSize)))
			}
		}
		if random.IntN(50) == 0 {
			read.MinCursor = r.newestCursor.Load()
		}
		_ = r.sendMirrorRead(m, read) // History.FailedReads counts the error.
	}
}

// sendMirrorRead fills in the response, and records the read.
func (r *Run) sendMirrorRead(m *observedMirror, read Read) error {
	read.Call = Call{Endpoint: m.name, Start: r.getTime()}
	view, err := m.GetView()
	if read.MinCursor != 0 {
		ctx, cancel := context.WithTimeout(r.lifetime, callTimeout)
		defer cancel()
		view, err = m.WaitForCursor(ctx, read.MinCursor)
	}
	addRecord := func(record client.Record) bool {
		read.Records = append(read.Records, r.encoding.decodeRecord([]byte(record.Key), record.Value, record.Version, record.Version != 0))
		return true
	}
	if err == nil && read.Keys == nil {
		err = view.VisitPrefix(string(r.encoding.encodeGroup(read.Group)), addRecord)
	}
	for index := 0; err == nil && index < len(read.Keys); index++ {
		var record client.Record
		record, err = view.Get(string(r.encoding.encodeKey(read.Keys[index])))
		addRecord(record)
	}
	r.recordMirrorRead(m, read, view.Header, err)
	return err
}

func (r *Run) recordMirrorRead(m *observedMirror, read Read, header client.Header, err error) {
	read.End, read.Cursor, read.Stale = r.getTime(), header.Cursor, header.Stale
	read.IsMirror, read.AllowsStale = true, m.allowsStale
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case err == nil:
		r.history.Reads = append(r.history.Reads, read)
	case read.MinCursor == 0:
		r.history.FailedReads[RefusedMirrorRead]++
	default:
		r.history.FailedReads["mirror behind"]++
	}
}

// watchMirror records the events of each update as a read of their keys, and the stale notices as a Watch.
func (r *Run) watchMirror(m *observedMirror) {
	watch := &Watch{Call: Call{Endpoint: m.name, Start: r.getTime()}, IsMirror: true}
	waitStart := watch.Start
	for update, err := range m.Watch(r.lifetime) {
		if err != nil {
			break
		}
		if len(watch.Updates) == 0 || watch.Updates[len(watch.Updates)-1].Stale != update.Stale {
			watch.Updates = append(watch.Updates, Update{Time: r.getTime(), Stale: update.Stale})
		}
		read := Read{Call: Call{Endpoint: m.name, Start: waitStart}}
		for _, event := range update.Events {
			record := r.encoding.decodeRecord([]byte(event.Key), event.Value, event.Cursor, !event.Deleted)
			if event.Deleted {
				record.Version = 0
			}
			if record.Key >= 0 { // The others are not in the journal's replay.
				read.Keys, read.Records = append(read.Keys, record.Key), append(read.Records, record)
			}
		}
		if read.Keys != nil || update.Refusal != nil {
			r.recordMirrorRead(m, read, update.Header, update.Refusal)
		}
		waitStart = r.getTime()
	}
	watch.End = r.getTime()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(watch.Updates) > 0 {
		r.history.Watches = append(r.history.Watches, watch)
	}
}

// readFinalMirrorState lists each group of m at finalCursor or later.
func (r *Run) readFinalMirrorState(m *observedMirror, finalCursor uint64) (err error) {
	for _, group := range m.groups {
		err = errors.Join(err, r.retryUntilSuccess(func() error { return r.sendMirrorRead(m, Read{Group: group, MinCursor: finalCursor}) }))
	}
	return err
}

func (r *Run) probeMirror(m *observedMirror, key []byte) (probe Probe, isAnswered bool) {
	return r.sendProbe(m.name, "read of a mirror", func(context.Context) (bool, error) {
		result, err := m.Get(string(key))
		return result.Version != 0, err
	})
}
