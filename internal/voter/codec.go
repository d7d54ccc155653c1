package voter

import (
	"errors"
	"fmt"
	"time"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	idSize        = len(batch.Incarnation{})
	positionsSize = 3 * batch.PositionSize
)

func encodeReport(report *consensus.Report) *peerpb.VoterReport {
	positions := make([]byte, 0, positionsSize)
	for _, position := range [...]batch.Position{report.Base, report.Watermark, report.Last} {
		positions = batch.AppendPosition(positions, position)
	}
	ackHash := report.AckHash[:]
	if report.LacksHashes {
		ackHash = nil
	}
	return &peerpb.VoterReport{
		Name: report.Name, Address: report.Address, Incarnation: report.Incarnation[:], TimestampNs: int64(report.Timestamp),
		EchoIncarnation: report.Echo.Incarnation[:], EchoTimestampNs: int64(report.Echo.Timestamp),
		ClusterId: report.ClusterID[:], ReplacementCount: report.ReplacementCount, RestoreId: report.RestoreID,
		Epoch: report.Epoch, Role: uint32(report.Role), Vote: report.Vote[:],
		SeeksWriter: report.SeeksWriter, ForcesQuorum: report.ForcesQuorum,
		Ack: report.Ack, Positions: positions, Matched: report.Matched, LagNs: int64(report.Lag),
		Admitted: report.Admitted, Intact: report.Intact, Failed: report.Failed,
		SlowDisk: report.Slow, Stalled: report.Stalled, CatchingUp: report.CatchingUp, Stopping: report.Stopping,
		HandoverSuccessor: report.Handover.Successor, HandoverIndex: report.Handover.Index, HandoverPlanned: report.Handover.Planned,
		HandoverReason: report.Handover.Reason, HandoverPinned: report.Handover.Pinned,
		Disk: uint64(report.Disk), RetiredDisk: uint64(report.Echo.RetiredDisk), EchoIsDuplicate: report.Echo.IsDuplicate,
		DurableEpoch: report.Durable.Epoch, DurableIndex: report.Durable.Index,
		DiskLatencyNs: int64(report.DiskLatency), Isolated: report.Isolated, RetiredVoter: report.RetiredVoter,
		WriterName: report.Writer.Name, WriterAddress: report.Writer.Address, ArrivalCount: report.ArrivalCount,
		NeedsWriter: report.NeedsWriter, LacksRequests: report.LacksRequests, CopiesHistory: report.CopiesHistory, LacksHistorySpace: report.LacksHistorySpace,
		HistoryCoverage: peerpb.EncodeHistoryCoverage(report.HistoryCoverage), ReportsHistoryCoverage: !report.LacksCoverage,
		AckHash: ackHash, ForkEpoch: report.ForkEpoch, Branch: []byte(report.Branch),
		EchoProvenTimestampNs: int64(report.Echo.ProvenTimestamp), ChosenVoter: report.ChosenVoter, HasLateAcks: report.HasLateAcks,
		PrefersOtherRegion: report.PrefersOtherRegion,
	}
}

func decodeReport(m *peerpb.VoterReport) (consensus.Message, error) {
	if len(m.Incarnation) != idSize || len(m.ClusterId) != idSize || len(m.Vote) != idSize || len(m.EchoIncarnation) != idSize ||
		len(m.Positions) != positionsSize || len(m.AckHash) != 0 && len(m.AckHash) != len(batch.Hash{}) {
		return nil, errors.New("report has an ID or a position of the wrong size")
	}
	if m.Name == "" || batch.Incarnation(m.Incarnation).IsZero() || m.Role > uint32(consensus.RoleWriter) {
		return nil, fmt.Errorf("report has name %q, incarnation %x and role %d", m.Name, m.Incarnation, m.Role)
	}
	if m.Disk == 0 && !m.Failed {
		return nil, peerpb.NewReleaseError("voter " + m.Name)
	}
	var ackHash batch.Hash
	copy(ackHash[:], m.AckHash)
	positions := wire.NewDecoder(m.Positions, 0)
	return &consensus.Report{
		Name: m.Name, Address: m.Address, Incarnation: batch.Incarnation(m.Incarnation), Timestamp: time.Duration(m.TimestampNs),
		Echo: consensus.Echo{
			Incarnation: batch.Incarnation(m.EchoIncarnation), Timestamp: time.Duration(m.EchoTimestampNs),
			RetiredDisk: batch.DiskID(m.RetiredDisk), IsDuplicate: m.EchoIsDuplicate, ProvenTimestamp: time.Duration(m.EchoProvenTimestampNs),
		},
		AckHash: ackHash, LacksHashes: len(m.AckHash) == 0, ForkEpoch: m.ForkEpoch, Branch: consensus.Branch(m.Branch), ChosenVoter: m.ChosenVoter,
		Disk:      batch.DiskID(m.Disk),
		ClusterID: batch.ClusterID(m.ClusterId), ReplacementCount: m.ReplacementCount, RestoreID: m.RestoreId,
		Epoch: m.Epoch, Role: consensus.Role(m.Role), Vote: batch.Incarnation(m.Vote),
		SeeksWriter: m.SeeksWriter, ForcesQuorum: m.ForcesQuorum, Ack: m.Ack,
		Writer: consensus.Contact{Name: m.WriterName, Address: m.WriterAddress}, RetiredVoter: m.RetiredVoter, HasLateAcks: m.HasLateAcks,
		Progress: consensus.Progress{
			Base: batch.ReadPosition(&positions), Watermark: batch.ReadPosition(&positions), Last: batch.ReadPosition(&positions),
			Matched: m.Matched, Lag: time.Duration(m.LagNs), Durable: batch.ID{Epoch: m.DurableEpoch, Index: m.DurableIndex},
			DiskLatency: time.Duration(m.DiskLatencyNs), ArrivalCount: m.ArrivalCount,
		},
		Health: consensus.Health{
			Admitted: m.Admitted, Intact: m.Intact, Failed: m.Failed,
			Slow: m.SlowDisk, Stalled: m.Stalled, CatchingUp: m.CatchingUp, Stopping: m.Stopping, Isolated: m.Isolated,
			NeedsWriter: m.NeedsWriter, LacksRequests: m.LacksRequests, PrefersOtherRegion: m.PrefersOtherRegion,
			ArchiveState: consensus.ArchiveState{
				CopiesHistory: m.CopiesHistory, LacksHistorySpace: m.LacksHistorySpace,
				HistoryCoverage: peerpb.DecodeHistoryCoverage(m.HistoryCoverage), LacksCoverage: !m.ReportsHistoryCoverage,
			},
		},
		Handover: consensus.Handover{
			Successor: m.HandoverSuccessor, Index: m.HandoverIndex, Planned: m.HandoverPlanned,
			Reason: m.HandoverReason, Pinned: m.HandoverPinned,
		},
	}, nil
}

// decodeAppend takes the unpacker of m.Batch.
func decodeAppend(m *peerpb.VoterAppend, unpacker *batch.Unpacker, readBase batch.BaseReader) (consensus.Message, error) {
	b, err := unpacker.Finish(readBase)
	if err != nil {
		return nil, err
	}
	if b.GetEpoch() > m.Epoch && m.Epoch != consensus.NoWriterEpoch {
		return nil, fmt.Errorf("the writer of epoch %d sent a batch of epoch %d", m.Epoch, b.GetEpoch())
	}
	return &consensus.Append{Epoch: m.Epoch, Batch: b, IsSaved: m.IsSaved}, nil
}
