package sim

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// DeltaSeedBit is set in the seeds whose clients edit large values, which travel as deltas (I20).
const DeltaSeedBit = 1 << 36

const (
	documentSize     = 2500
	basePollInterval = 10 * time.Millisecond
)

func (s *simulation) hasDeltas() bool { return s.seed&DeltaSeedBit != 0 }

type allReadRights struct{}

func (allReadRights) CanRead(kv.Range) bool { return true }

// drawEdit changes a recent version of key, which other nodes may have trimmed.
func (p *process) drawEdit(key []byte, number int) []byte {
	s, cursor := p.sim, p.store.GetHead().Cursor
	base := s.journal.model.getRecord(key, cursor-min(cursor-1, drawElement[uint64](s.random, 0, 0, 5, 50))).Value
	if len(base) != documentSize {
		base = s.drawPhrases(documentSize)
	}
	edited := slices.Clone(base)
	copy(edited[s.random.IntN(documentSize-20):], fmt.Append(nil, "edit ", number))
	return edited
}

// decodeWithBases repeats decode while p has yet to apply a base, and tells sender if that or the base fails.
func (p *process) decodeWithBases(sender *process, deadline time.Duration, decode func() error, onMissingBase func()) {
	switch err := decode(); {
	case errors.Is(err, store.ErrFutureCursor) && p.sim.now < deadline:
		p.sim.countPath(pathBaseAwaited)
		p.scheduleStep(basePollInterval, func() { p.decodeWithBases(sender, deadline, decode, onMissingBase) })
	case errors.Is(err, batch.ErrBaseMissing):
		p.sim.sendMessage(p.machine, sender.machine, func(recipient *process) {
			if recipient == sender {
				onMissingBase()
			}
		})
	default:
		p.sim.requireNoError(err, "decode deltas on "+p.name)
	}
}

// receiveEncodedRequest is receiveForwardRequest for a message of sender with encoded values.
func (p *process) receiveEncodedRequest(sender *process, message *peerpb.ForwardRequest) {
	p.decodeWithBases(sender, p.sim.now+voter.BaseTimeout, func() error {
		request, err := sequencer.DecodeRequest(proto.CloneOf(message), p.store.ReadBase)
		if err == nil {
			request.LookUpSaved(p.store.Reader)
			p.submitToCore(request)
		}
		return err
	}, func() {
		p.sim.countPath(pathWriterLackedBase)
		sender.session.ResendAll()
	})
}

// packAppend returns the step with which the recipient at address receives shipped, through the product's encoding.
func (p *process) packAppend(address string, shipped *consensus.Append) func(recipient *process) {
	if p.voter.deltaSenders == nil {
		p.voter.deltaSenders = map[string]*voter.DeltaSender{}
	}
	deltaSender := cmp.Or(p.voter.deltaSenders[address], new(voter.DeltaSender))
	p.voter.deltaSenders[address] = deltaSender
	packed := deltaSender.PackBatch(shipped)
	return func(recipient *process) {
		recipient.decodeWithBases(p, p.sim.now+voter.BaseTimeout, func() error {
			b, err := batch.UnpackForRelay(packed, recipient.store.ReadBase)
			if err == nil {
				p.sim.checkDecodedBatch(b)
				recipient.receiveConsensusMessage(&consensus.Append{Epoch: shipped.Epoch, Batch: b, IsSaved: shipped.IsSaved})
			}
			return err
		}, func() {
			p.sim.countPath(pathFollowerLackedBase)
			deltaSender.RecordMissingBase()
		})
	}
}

// checkDecodedBatch checks each value that may have come from a delta against the writer's hash.
func (s *simulation) checkDecodedBatch(b batch.Batch) {
	if !b.HasDeltas() {
		return
	}
	s.countPath(pathDeltaDecoded)
	for _, change := range b.GetChangeSet().Changes {
		if change.Value.IsPatched() {
			s.countPath(pathValuePatched)
		}
		value, err := compression.Dictionaries(nil).DecodeValue(change.Value)
		if change.Exists() && (err != nil || kv.HashValue(value) != change.ValueHash) {
			s.reportViolation("I20: batch %v has a wrong value of %s: %v", b.GetPosition(), change.Key, err)
		}
	}
}

func (p *process) allowsDeltas() bool {
	return p.sim.hasDeltas() && (p.deltaBackoff == nil || p.deltaBackoff.AllowsDeltas(p.store.GetHead().Index+1))
}

func (p *process) acceptsDeltas() bool { return p.allowsDeltas() && p.store.GetHead().IsComplete() }

// describeMissingValues returns nil unless p is copying values and allows deltas.
func (p *process) describeMissingValues() *peerpb.MissingValues {
	head := p.store.GetHead()
	if !p.allowsDeltas() || head.IsComplete() {
		return nil
	}
	missing := &peerpb.MissingValues{Cursor: head.TrimCursor, Ranges: []*peerpb.VersionRange{{Last: math.MaxUint64}}}
	if p.copyPass != nil && !p.copyPass.missing.IsOutdated() {
		missing.Ranges = p.copyPass.schedule.GetMissingRanges()
	}
	return missing
}
