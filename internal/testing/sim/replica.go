package sim

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/fanout"
	"github.com/dosmark/tidemark/internal/replica/liveness"
	"github.com/dosmark/tidemark/internal/store"
)

// exportLifetime is how long a source keeps a snapshot open, whatever became of its receiver.
const exportLifetime = 5 * time.Second

// followJournal feeds a replica for as long as it runs. The upstream changes often,
// and may be behind. As in the relay tree, it is any node whose path, which can
// be out of date, does not contain this replica.
func (p *process) followJournal() {
	s := p.sim
	upstream := drawElement(s.random, s.machines...)
	var pullNext func(hasSucceeded bool)
	pullNext = func(hasSucceeded bool) {
		if !hasSucceeded || s.drawChance(0.05) || !p.liveness.GetState().Live && s.drawChance(0.3) {
			upstream = drawElement(s.random, s.machines...)
		}
		p.scheduleStep(s.drawDuration(10*time.Millisecond, tickInterval), func() { p.pullJournal(upstream, pullNext) })
	}
	pullNext(true)
}

// pullJournal brings the store to a recent head of source: by its tail, or by a snapshot and then its tail.
func (p *process) pullJournal(source *machine, onDone func(hasSucceeded bool)) {
	own, requestTime := p.store.GetHead().Position, p.GetElapsed()
	seeker := fanout.Seeker{AppliedIndex: own.Index, IsEmpty: own == batch.Genesis}
	onFailure := func() { onDone(false) }
	p.callPeer(source, func(server *process) func() {
		status := server.buildNodeStatus()
		path := append(slices.Clone(server.path), server.machine)
		if !status.HasData() || !p.isVoter() && slices.Contains(path, p.machine) {
			return onFailure
		}
		if !seeker.NeedsSnapshot(status) {
			tail, isComplete := server.readTail(own.Index)
			report := liveness.Report{
				CreatedAt: requestTime, HeadIndex: status.Head.Index,
				Lag: server.lag.BehindVoters, ProofAge: server.GetElapsed() - server.lag.ProvenAt,
				StaleReason: server.liveness.GetState().Reason,
			}
			if server.voter != nil {
				report.ProofAge = server.voter.core.GetStatus().Lag
				report.Lag = liveness.GetVoterLag(report.ProofAge)
			}
			return func() {
				if !p.isVoter() {
					p.path = path
				}
				p.lagMonitor.ObserveReport(report)
				p.measureLag()
				isApplied := p.applyTail(tail)
				p.measureLag()
				onDone(isApplied && isComplete)
			}
		}
		if p.isVoter() && !server.isVoter() {
			return onFailure
		}
		export, err := server.store.ExportSnapshot(p.isVoter())
		p.sim.requireNoError(err, "export a snapshot of "+server.name)
		server.scheduleStep(exportLifetime, export.Close)
		return func() { p.receiveSnapshot(server, export, p.store.BeginInstall(), onDone) }
	}, onFailure)
}

// readTail returns what a stream would send at once. isComplete is false if it reaches a batch that is trimmed.
func (p *process) readTail(afterIndex uint64) (encodedBatches [][]byte, isComplete bool) {
	for next := afterIndex + 1; next <= p.store.GetHead().Index; {
		group, err := fanout.ReadGroup(p.store.Reader, batch.Batch.GetBytes, next, 1)
		if errors.Is(err, store.ErrTrimmed) {
			return encodedBatches, false
		}
		p.sim.requireNoError(err, "read the tail of "+p.name)
		encodedBatches, next = append(encodedBatches, group.Batches...), next+uint64(len(group.Batches))
	}
	return encodedBatches, true
}

// measureLag does nothing on a voter, whose core reports its lag.
func (p *process) measureLag() {
	if !p.isVoter() {
		p.lag = p.lagMonitor.MeasureLag(p.store.GetHead().Index, p.GetElapsed())
		p.liveness.ObserveLag(p.lag)
	}
}

func (p *process) applyTail(encodedBatches [][]byte) (hasSucceeded bool) {
	for _, data := range encodedBatches {
		b, err := batch.Parse(data)
		p.sim.requireNoError(err, "parse the tail on "+p.name)
		if err := p.store.Apply(b); err != nil {
			p.requireDiskFault(err)
			return false
		}
		p.observeApplied(b)
	}
	return true
}

// receiveSnapshot takes a round trip for each chunk, during which the source applies and trims.
func (p *process) receiveSnapshot(source *process, export *store.Export, install *store.Install, onDone func(hasSucceeded bool)) {
	s := p.sim
	abandon := func() {
		s.countPath(pathSnapshotAbandoned)
		onDone(false)
	}
	p.callPeer(source.machine, func(server *process) func() {
		if server != source {
			return abandon
		}
		chunk, err := export.ReadChunk()
		switch {
		case errors.Is(err, store.ErrTrimmed):
			return abandon
		case errors.Is(err, io.EOF):
			return func() {
				s.requireNoError(install.Commit(), "I8: install a snapshot on "+p.name)
				s.writeTrace("%s installs %v from %s", p.name, export.Head.Position, source.name)
				s.countPath(pathSnapshotInstalled)
				s.checkHead(p)
				p.checkIndex()
				p.pullJournal(source.machine, onDone)
			}
		}
		s.requireNoError(err, "read a snapshot of "+server.name)
		return func() {
			s.requireNoError(install.AddChunk(chunk), "I8: decode a snapshot on "+p.name)
			p.receiveSnapshot(source, export, install, onDone)
		}
	}, abandon)
}
