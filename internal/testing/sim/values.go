package sim

import (
	"math"

	"github.com/dosmark/tidemark/internal/replica/snapshot"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// copyPass is one pass of a snapshot.Schedule over the missing values, as snapshot.Copier runs it.
type copyPass struct {
	missing  *store.MissingValues
	schedule *snapshot.Schedule
}

func (m *machine) getPeer() *peerpb.Peer {
	return &peerpb.Peer{Name: m.name, Region: m.region, Address: m.getSlot().Address}
}

func (p *process) buildNodeStatus() *peerpb.NodeStatus {
	head := p.store.GetHead()
	status := &peerpb.NodeStatus{
		Peer: p.getPeer(), IsVoter: p.isVoter(), Head: peerpb.NewJournalPosition(head.Position),
		TrimIndex: head.TrimIndex, KeyCount: uint64(head.KeyCount), MissingValueCount: uint64(head.MissingCount),
	}
	if head.Membership != nil {
		status.ClusterId, status.WriterName = head.ClusterID[:], head.Membership.GetWriter().Name
	}
	if p.copyPass != nil {
		status.MissingRanges = p.copyPass.schedule.GetMissingRanges()
	} else if !head.IsComplete() {
		status.MissingRanges = []*peerpb.VersionRange{{Last: math.MaxUint64}}
	}
	return status
}

// copyValues runs one round of probes and starts the copy of at most one partition.
func (p *process) copyValues() {
	head := p.store.GetHead()
	if head.IsComplete() || p.copyPass != nil && (p.copyPass.schedule.IsDone() || p.copyPass.missing.IsOutdated()) {
		p.copyPass = nil
		return
	}
	if p.copyPass == nil {
		missing := p.store.ListMissingValues()
		p.copyPass = &copyPass{missing, snapshot.NewSchedule(p.getPeer(), missing, head.MissingBytes, p.sim.random)}
	}
	pass := p.copyPass
	p.probeSources(pass.schedule)
	assignment, isAssigned := pass.schedule.AssignPartition(p.GetElapsed())
	if !isAssigned {
		return
	}
	references := pass.missing.GetRefs(assignment.Partition.Start, assignment.Partition.End)
	p.requestValues(p.sim.findMachine(assignment.Peer.Name), references, func(foundCount int) {
		outcome := snapshot.OutcomeCopied
		if foundCount < len(references) {
			outcome = snapshot.OutcomeSourceLacks
		}
		pass.schedule.FinishPartition(assignment, outcome, p.GetElapsed())
	}, func() { pass.schedule.FinishPartition(assignment, snapshot.OutcomeSourceFailed, p.GetElapsed()) })
}

func (p *process) probeSources(schedule *snapshot.Schedule) {
	var hints []*peerpb.Peer
	for _, m := range p.sim.machines {
		if m == p.catchUpSource || !m.isRetired && (m.isVoter() || m.region == p.region) {
			hints = append(hints, m.getPeer())
		}
	}
	for _, peer := range schedule.StartProbeRound(hints) {
		p.callPeer(p.sim.findMachine(peer.Name), func(server *process) func() {
			status := server.buildNodeStatus()
			return func() { schedule.ObserveStatus(peer.Address, status) }
		}, func() { schedule.ObserveStatus(peer.Address, nil) })
	}
}

// fetchValues asks one random node for values that a read needs.
func (p *process) fetchValues(references []store.ValueRef, onResponse func(foundCount int)) {
	p.requestValues(drawElement(p.sim.random, p.sim.machines...), references, onResponse, func() {})
}

func (p *process) requestValues(source *machine, references []store.ValueRef, onResponse func(foundCount int), onTimeout func()) {
	p.callPeer(source, func(server *process) func() {
		var buffers snapshot.TransferBuffers
		response, err := buffers.AnswerRequest(server.store.Reader, buffers.BuildRequest(references))
		p.sim.requireNoError(err, "read values on "+server.name)
		return func() {
			absent, err := buffers.StoreValues(p.store, references, response)
			p.requireDiskFault(err)
			onResponse(len(references) - len(absent))
		}
	}, onTimeout)
}
