package voter

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/coverage"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

var errLacksJointMembership = errors.New("a change of the voters needs format version 4; upgrade every node, and run tidemark admin upgrade")

// ChangeVoters calls consensus.StateMachine.ChangeVoters if every node can read its records.
func (c *Core) ChangeVoters(change consensus.VoterChange) (changeCount uint64, err error) {
	if c.machine.GetWriter().IsWriting() && !c.store.GetHead().GetFeatures().HasJointMembership {
		return 0, errLacksJointMembership
	}
	return c.machine.ChangeVoters(change)
}

// ChangeVoters calls Core.ChangeVoters if expected is the current version, and clusterName is empty or this voter's.
func (v *Voter) ChangeVoters(clusterName string, change consensus.VoterChange, expected *peerpb.MembershipVersion) (changeCount uint64, err error) {
	if own := v.options.Config.Cluster; clusterName != "" && clusterName != own {
		return 0, fmt.Errorf("the file is for cluster %q, but this is cluster %q", clusterName, own)
	}
	change.ExpectedChangeCount = expected.ChangeCount
	err = v.runCountedCommand(expected, func(core *Core) (err error) {
		changeCount, err = core.ChangeVoters(change)
		return err
	})
	return changeCount, err
}

// SetArchiveState sets consensus.Health.ArchiveState.
func (v *Voter) SetArchiveState(copiesHistory, lacksHistorySpace bool, summary coverage.Summary) {
	v.lock.Run(func() {
		v.core.machine.SetArchiveState(consensus.ArchiveState{CopiesHistory: copiesHistory, LacksHistorySpace: lacksHistorySpace, HistoryCoverage: &summary})
	})
}

// ListUniqueHistoryHolders calls consensus.StateMachine.ListUniqueHistoryHolders.
func (v *Voter) ListUniqueHistoryHolders() (names []string) {
	v.lock.Run(func() { names = v.core.machine.ListUniqueHistoryHolders() })
	return names
}

// ListConfigurationWarnings compares the configured voters with the journal's, unless this voter is stale or a change is in progress.
func (v *Voter) ListConfigurationWarnings() []string {
	saved := v.options.Store.GetHead().Membership
	if saved == nil || saved.IsChanging() || v.GetStatus().StaleReason != "" {
		return nil
	}
	differences := listVoterDifferences(v.getConfiguredVoters(), saved)
	if len(differences) == 0 {
		return nil
	}
	return []string{"the voters in the configuration file differ from those in the journal, which are in force (" + strings.Join(differences, "; ") +
		"); correct the file, or adopt the file with tidemark admin set-voters"}
}

func listVoterDifferences(configured []config.Slot, saved *batch.Membership) (differences []string) {
	for _, voter := range saved.Voters {
		index := slices.IndexFunc(configured, func(slot config.Slot) bool { return slot.Name == voter.Name })
		switch {
		case index < 0:
			differences = append(differences, "the file lacks "+voter.Name)
		case configured[index].Region != voter.Region || configured[index].Address != voter.Address:
			differences = append(differences, fmt.Sprintf("%s is in %s at %s", voter.Name, voter.Region, voter.Address))
		}
	}
	for _, slot := range configured {
		if !saved.HasVoter(slot.Name) {
			differences = append(differences, slot.Name+" is not a voter")
		}
	}
	return differences
}
