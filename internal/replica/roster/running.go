package roster

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// probeConcurrency bounds the connections of one removal.
const probeConcurrency = 256

// processKey identifies a process under one certificate name. Its rows under other names say nothing about that one.
type processKey struct {
	owner     string
	processID uint64
}

func getProcessKey(entry *peerpb.RosterEntry) processKey {
	return processKey{entry.GetOwner(), entry.GetProcessID()}
}

// findRunningMembers sets removal.Liveness and removal.IsRunning. The batch at index must have requested reports.
func (a *Agent) findRunningMembers(ctx context.Context, removal *Removal, index uint64) error {
	waiting, cancel := context.WithTimeout(ctx, responseTimeout)
	defer cancel()
	liveness := make(chan *Confirmation)
	go func() { liveness <- a.runConfirmation(waiting, Target{Index: index, IgnoresAgents: true}) }()
	removal.IsRunning = a.probeMembers(ctx, *removal)
	removal.Liveness = <-liveness
	if ctx.Err() != nil {
		return ctx.Err() // Some members may not have been probed.
	}
	for {
		var isReporting map[processKey]bool
		var isDecided bool
		var decisionTime time.Duration
		var silentIDs []uint64
		a.usePositions(func(now time.Duration) {
			isReporting, isDecided = removal.findReportingMembers(now)
			decisionTime, silentIDs = now, removal.listSelectedIDs(now, isReporting)
		})
		if isDecided && len(silentIDs) > 0 { // A member that is silent on this voter may report to another.
			a.queryOtherVoters(ctx, responseTimeout, silentIDs, func(listed []*peerpb.FleetMember) {
				for reported, silence := range a.positions.matchSilences(listed) {
					reported.activeTime = max(reported.activeTime, decisionTime-silence)
				}
			})
			a.usePositions(func(time.Duration) { isReporting, isDecided = removal.findReportingMembers(decisionTime) })
		}
		if isDecided {
			maps.Copy(removal.IsRunning, isReporting)
			return ctx.Err() // The query may have been canceled.
		}
		if !clock.Sleep(ctx, retryInterval) {
			return ctx.Err()
		}
	}
}

// findReportingMembers returns the processes that are not silent. isDecided is false while
// a selected member has neither become silent nor sent a report that is certainly later than the request.
func (r Removal) findReportingMembers(now time.Duration) (isReporting map[processKey]bool, isDecided bool) {
	isReporting = map[processKey]bool{}
	for _, m := range r.Liveness.members {
		silence := now - m.record.activeTime
		if silence > SilenceTimeout || m.departure != statusUnconfirmed {
			continue
		}
		if r.Liveness.hasConfirmed(m.record) || m.record.activeTime > r.Liveness.startTime+responseTimeout {
			isReporting[getProcessKey(m.RosterEntry)] = true
		} else if r.selectsEntry(m.RosterEntry, SilenceTimeout) {
			return nil, false
		}
	}
	return isReporting, true
}

// listSelectedIDs returns the members that r selects within SilenceTimeout of now, except those in isReporting or r.IsRunning.
func (r Removal) listSelectedIDs(now time.Duration, isReporting map[processKey]bool) (memberIDs []uint64) {
	for _, m := range r.Liveness.members {
		key := getProcessKey(m.RosterEntry)
		if !isReporting[key] && !r.IsRunning[key] && r.selectsEntry(m.RosterEntry, now+SilenceTimeout-m.record.activeTime) {
			memberIDs = append(memberIDs, m.MemberId)
		}
	}
	return memberIDs
}

// probeMembers returns the selected processes that answer at their addresses. A node can serve reads long after its reports
// have stopped. One that has a row under the name in its current certificate counts as running only for that name.
func (a *Agent) probeMembers(ctx context.Context, removal Removal) (hasAnswered map[processKey]bool) {
	hasAnswered = map[processKey]bool{}
	var mutex sync.Mutex
	var probes errgroup.Group
	probes.SetLimit(probeConcurrency)
	listed := a.ListMembers()
	members := slices.Concat(listed.Members, listed.Expired)
	isListed := map[processKey]bool{}
	for _, m := range members {
		isListed[getProcessKey(m.Entry)] = true
	}
	for _, m := range members {
		if m.Entry.IsPlaceholder() || !removal.selectsEntry(m.Entry, time.Duration(m.SilenceNanos)+responseTimeout+SilenceTimeout) {
			continue
		}
		probes.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, responseTimeout)
			defer cancel()
			return a.callNode(m.Entry.Address, func(connection *grpc.ClientConn) error {
				var server peer.Peer
				status, err := peerpb.NewInspectionClient(connection).Probe(ctx, &peerpb.ProbeRequest{}, grpc.Peer(&server))
				if status.GetMemberId() == m.Entry.GetProcessID() {
					key := processKey{peerpb.FormatOwner(a.options.GetServer(peer.NewContext(ctx, &server))), status.GetMemberId()}
					if !isListed[key] {
						key = getProcessKey(m.Entry)
					}
					mutex.Lock()
					defer mutex.Unlock()
					hasAnswered[key] = true
				}
				return err
			})
		})
	}
	_ = probes.Wait() // A node that is gone fails its probe.
	return hasAnswered
}
