package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

// minUnknownReporterCount is the number of unknown voters that must report a replacement if no known one does, and
// the configuration file lacks them. So the key of one replaced voter does not suffice.
const minUnknownReporterCount = 2

// errDropped makes a stream skip one message. The stream stays open, because its sender may count a moment later.
var errDropped = errors.New("the sender's certificate does not count")

// newSender returns the node that forwards writes in ctx, or nil without TLS.
func (v *Voter) newSender(ctx context.Context) *sequencer.Sender {
	permissions := v.options.Permissions
	if permissions == nil {
		return nil
	}
	return &sequencer.Sender{Identity: auth.GetClient(ctx), GetFileGrants: permissions.GetFileGrants, RecordDenial: permissions.RecordDenial}
}

// HasUnsavedSlot reports whether the log gives name a slot, and is no older than the store.
func (v *Voter) HasUnsavedSlot(name string) bool {
	status := v.GetStatus()
	hasSlot := slices.ContainsFunc(status.Voters, func(slot consensus.VoterStatus) bool { return slot.Name == name })
	return hasSlot && !status.Last.GetID().IsBefore(v.options.Store.GetHead().GetID())
}

// MayBeJoining reports whether the voter with name may have a slot that the store does not show yet. A voter
// whose membership is out of date must accept the messages of such a one, which may be the writer by now.
func (v *Voter) MayBeJoining(name string) bool {
	status, saved := v.GetStatus(), v.options.Store.GetHead().Membership
	if saved.HasVoter(status.Writer) {
		return false // That writer supplies the membership.
	}
	reporterNames, admittedCount := v.listReplacementReporters(saved), 0
	for _, slot := range status.Voters {
		if slot.Name == name || slices.Contains(reporterNames, slot.Name) {
			return true
		}
		if slot.State == consensus.StateAdmitted {
			admittedCount++
		}
	}
	isConfigured := slices.ContainsFunc(v.getConfiguredVoters(), func(slot config.Slot) bool { return slot.Name == name })
	if 2*admittedCount <= len(status.Voters) && slices.Contains(reporterNames, name) {
		// The file vouches for one reporter. An outdated file must not vouch for a voter that is known to be removed.
		if len(reporterNames) >= minUnknownReporterCount || isConfigured && !slices.Contains(saved.RemovedNames, name) {
			return true
		}
	}
	// After a start, no voter of the known membership need be left to report the replacements.
	return !status.Admitted && isConfigured
}

// listReplacementReporters returns the names, known or not, whose latest report counts more replacements than saved.
func (v *Voter) listReplacementReporters(saved *batch.Membership) (names []string) {
	for name, count := range v.replacementCounts.Range {
		if saved != nil && count.(uint64) > saved.ReplacementCount {
			names = append(names, name.(string))
		}
	}
	return names
}

// checkVoterName returns and records an error unless peer has the certificate of the voter with name. permissions is nil without TLS.
func checkVoterName(permissions *auth.Permissions, peer identity.Client, name string) error {
	if permissions == nil || peer.Name == name {
		return nil
	}
	err := fmt.Errorf("%w: the certificate of %v does not count for voter %.200q", access.ErrDenied, peer, name)
	permissions.RecordDenial(peer, err)
	return err
}

// newReportDecoder returns the decoder for the stream of ctx. It drops the reports of a revoked certificate, whose name may
// be that of a member. Of a voter without a slot it keeps only the address, disk and replacement count. That voter then still receives
// reports, so that a replaced one learns it, and does not form a second cluster with other replaced ones.
func (v *Voter) newReportDecoder(ctx context.Context) func(*peerpb.VoterReport) (consensus.Message, error) {
	sender, permissions := auth.GetClient(ctx), v.options.Permissions
	var replacementCount uint64
	return func(report *peerpb.VoterReport) (consensus.Message, error) {
		if err := checkVoterName(permissions, sender, report.Name); err != nil {
			return nil, err
		}
		denial := permissions.CheckConsensusPeer(sender)
		if denial != nil && permissions.GetPolicy().CheckRevocation(sender) != nil {
			if v.options.Store.GetHead().Membership.IsRetired(batch.DiskID(report.Disk)) {
				return nil, errRevokedAndRetired
			}
			return nil, errDropped
		}
		if report.ReplacementCount != replacementCount && bytes.Equal(report.ClusterId, v.options.Store.GetHead().ClusterID[:]) {
			replacementCount = report.ReplacementCount
			v.replacementCounts.Store(sender.Name, replacementCount)
		}
		if denial != nil {
			return &consensus.Report{Name: sender.Name, Address: report.Address, Disk: batch.DiskID(report.Disk)}, nil
		}
		return decodeReport(report)
	}
}
