package sim

import (
	"errors"
	"io"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/replica/subscription"
	"github.com/dosmark/tidemark/internal/replica/tree"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// exportLifetime is how long a source keeps a snapshot open, whatever became of its receiver.
const exportLifetime = 5 * time.Second

// pullJournal brings a voter's store to a recent head of source: by its tail, or by a snapshot and then its tail.
func (p *process) pullJournal(source *machine, onDone func(hasSucceeded bool)) {
	ownIndex, ownCursor := p.store.GetHead().Index, p.store.GetHead().Cursor
	missing, onFailure := p.describeMissingValues(), func() { onDone(false) }
	p.callPeer(source, func(server *process) func() {
		switch status := server.buildNodeStatus(); {
		case !status.HasData():
			return onFailure
		case ownIndex == 0 && status.Head.Index == 0 && status.Head.Cursor == ownCursor:
			// A real catch-up installs once. Installing at every poll would restart the copy of values.
			return func() { onDone(true) }
		case tree.NeedsSnapshot(ownIndex, status) || p.store.GetHead().LacksRequests:
			return p.openSnapshot(server, func() {
				if p.store.GetHead().Index == 0 {
					onDone(true) // A restored backup has no tail.
				} else {
					p.pullJournal(source, onDone)
				}
			}, onFailure)
		}
		tail, isComplete := server.readTail(ownIndex, p.acceptsDeltas(), missing)
		return func() { onDone(p.applyTail(tail) && isComplete) }
	}, onFailure)
}

// readTail returns what a stream would send at once. isComplete is false if it reaches a batch that is trimmed.
func (p *process) readTail(afterIndex uint64, acceptsDeltas bool, missing *peerpb.MissingValues) (encodedBatches [][]byte, isComplete bool) {
	for next := afterIndex + 1; next <= p.store.GetHead().Index; {
		group, err := (&subscription.Server{Reader: p.store.Reader}).ReadDecodableGroup(next, acceptsDeltas, missing)
		if status.Code(err) == codes.OutOfRange {
			return encodedBatches, false
		}
		p.sim.requireNoError(err, "read the tail of "+p.name)
		encodedBatches, next = append(encodedBatches, group.Batches...), next+uint64(len(group.Batches))
	}
	return encodedBatches, true
}

func (p *process) applyTail(encodedBatches [][]byte) (hasSucceeded bool) {
	for _, data := range encodedBatches {
		if batch.ReadIndex(data) <= p.store.GetHead().Index {
			continue // Another subscription was earlier.
		}
		b, err := batch.Unpack(data, p.store.ReadBase)
		if errors.Is(err, batch.ErrBaseMissing) {
			p.sim.countPath(pathSubscriberLackedBase)
			p.deltaBackoff = new(batch.DeltaBackoff)
			p.deltaBackoff.RecordMissingBase(batch.ReadIndex(data))
			return false
		}
		p.sim.requireNoError(err, "parse the tail on "+p.name)
		p.sim.checkDecodedBatch(b)
		if err := p.store.Apply(b); err != nil {
			p.requireDiskFault(err)
			return false
		}
		p.observeApplied(b)
	}
	return true
}

// openSnapshot runs on source, and returns the step with which p starts to receive.
func (p *process) openSnapshot(source *process, onInstalled, onFailure func()) func() {
	export, err := source.store.ExportSnapshot(p.isVoter())
	if errors.Is(err, store.ErrValuesUnhashed) {
		return onFailure
	}
	p.sim.requireNoError(err, "export a snapshot of "+source.name)
	source.scheduleStep(exportLifetime, export.Close)
	return func() { p.receiveSnapshot(source, export, p.store.BeginInstall(), onInstalled, onFailure) }
}

// receiveSnapshot takes a round trip for each chunk, during which the source applies and trims.
func (p *process) receiveSnapshot(source *process, export *store.Export, install *store.Install, onInstalled, onFailure func()) {
	s := p.sim
	abandon := func() {
		s.countPath(pathSnapshotAbandoned)
		onFailure()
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
				onInstalled()
			}
		}
		s.requireNoError(err, "read a snapshot of "+server.name)
		return func() {
			s.requireNoError(install.AddChunk(chunk), "I8: decode a snapshot on "+p.name)
			p.receiveSnapshot(source, export, install, onInstalled, onFailure)
		}
	}, abandon)
}
