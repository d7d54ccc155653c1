package voter

import (
	"context"
	"slices"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// newSender returns the node that forwards writes in ctx, or nil without TLS.
func (v *Voter) newSender(ctx context.Context) *sequencer.Sender {
	permissions := v.options.Permissions
	if permissions == nil {
		return nil
	}
	return &sequencer.Sender{Identity: auth.GetClient(ctx), GetFileGrants: permissions.GetFileGrants, RecordDenial: permissions.RecordDenial}
}

// MayBeJoining reports whether the voter with name may have a slot that the store does not show yet.
// A voter whose membership is out of date must accept such a one, which may be the writer by now.
func (v *Voter) MayBeJoining(name string) bool {
	status, saved := v.GetStatus(), v.options.Store.GetHead().Membership
	for _, slot := range status.Voters {
		count, hasReported := v.replacementCounts.Load(slot.Name)
		if slot.Name == name || hasReported && saved != nil && count.(uint64) > saved.ReplacementCount {
			return true
		}
	}
	// After a start, no voter of the known membership need be left to report the replacements.
	return !status.Admitted && slices.ContainsFunc(v.options.Config.Voters, func(slot config.Slot) bool { return slot.Name == name })
}

// newReportDecoder returns the decoder for the stream of ctx. It keeps only the address and disk of a
// voter whose certificate does not count. That voter then still receives reports, so that
// a replaced one learns it, and does not form a second cluster with other replaced ones.
func (v *Voter) newReportDecoder(ctx context.Context) func(*peerpb.VoterReport) (consensus.Message, error) {
	sender, replacementCount := auth.GetClient(ctx), uint64(0)
	return func(report *peerpb.VoterReport) (consensus.Message, error) {
		if v.options.Permissions.CheckCertificate(sender) != nil {
			return &consensus.Report{Name: sender.Name, Address: report.Address, Disk: batch.DiskID(report.Disk)}, nil
		}
		if report.ReplacementCount != replacementCount {
			replacementCount = report.ReplacementCount
			v.replacementCounts.Store(sender.Name, replacementCount)
		}
		return decodeReport(report)
	}
}
