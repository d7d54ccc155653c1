package voter

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	// shutdownHandoverTimeout bounds a graceful shutdown, since the other voters may be stopping too.
	shutdownHandoverTimeout = 2 * time.Second
	// shutdownAdmissionTimeout covers the admission of a voter in any region that has just rebooted.
	shutdownAdmissionTimeout = 3 * time.Second
	handoverPollInterval     = 10 * time.Millisecond
)

// ErrMembershipChanged reports that the expected version of a request is not the result of GetMembershipVersion.
var ErrMembershipChanged = errors.New("the epoch or the voters have changed since the request was sent")

// Leave prepares a graceful shutdown. A writer hands over, so that no write is refused. Call it before Run's context ends.
func (v *Voter) Leave(ctx context.Context) {
	v.waitForAdmissions(ctx)
	ctx, cancel := context.WithTimeout(ctx, shutdownHandoverTimeout)
	defer cancel()
	for isPending := true; isPending && clock.Sleep(ctx, handoverPollInterval); {
		isPending = false
		v.runCycle(func(core *Core) {
			core.Stop()
			isPending = core.IsHandoverPending()
		})
	}
}

// waitForAdmissions precedes Core.Stop, after which this voter helps to admit no other.
func (v *Voter) waitForAdmissions(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, shutdownAdmissionTimeout)
	defer cancel()
	for isNeededForAdmission(v.GetStatus()) {
		if !clock.Sleep(ctx, handoverPollInterval) {
			return
		}
	}
}

// isNeededForAdmission reports whether the other voters have a quorum only once those that have restarted are admitted.
func isNeededForAdmission(status consensus.Status) bool {
	listOthers := func(states ...consensus.VoterState) (names []string) {
		for _, voter := range status.Voters {
			if voter.Name != status.Name && slices.Contains(states, voter.State) {
				names = append(names, voter.Name)
			}
		}
		return names
	}
	admittedNames, restartedNames := listOthers(consensus.StateAdmitted), listOthers(consensus.StateJoining, consensus.StateCatchingUp)
	return status.Admitted && !status.IsQuorum(admittedNames) && status.IsQuorum(slices.Concat(admittedNames, restartedNames))
}

// HandOver calls consensus.StateMachine.HandOver if expected is nil or the current version.
func (v *Voter) HandOver(name string, expected *peerpb.MembershipVersion) (successorName string, epoch uint64, err error) {
	err = v.runCountedCommand(expected, func(core *Core) (err error) {
		successorName, epoch, err = core.HandOver(name)
		return err
	})
	return successorName, epoch, err
}

// GetMembershipVersion returns a value that changes with each election and each replacement that this voter learns of.
func (v *Voter) GetMembershipVersion() (version *peerpb.MembershipVersion) {
	v.lock.Run(func() {
		version = v.core.getMembershipVersion()
		version.CommandCount, version.ChecksHistory = v.commandCount, true
	})
	return version
}

// getMembershipVersion may use the store, because the writer of an epoch confirms a replacement only once its store has it.
func (c *Core) getMembershipVersion() *peerpb.MembershipVersion {
	version := &peerpb.MembershipVersion{Epoch: c.GetStatus().Epoch}
	if membership := c.store.GetHead().Membership; membership != nil {
		version.ReplacementCount, version.ChangeCount = membership.ReplacementCount, membership.ChangeCount
	}
	return version
}

// runAtVersion calls input in a cycle in which the membership has the expected version. A nil expected matches any.
func (v *Voter) runAtVersion(expected *peerpb.MembershipVersion, input func(*Core) error) error {
	err := ErrNotRunning
	v.runCycle(func(core *Core) {
		version := core.getMembershipVersion()
		if expected != nil && (version.Epoch != expected.Epoch || version.ReplacementCount != expected.ReplacementCount) {
			err = ErrMembershipChanged
			return
		}
		err = input(core)
	})
	return err
}

// runCountedCommand is runAtVersion for a command that can leave the membership as it is. It then still ends the delayed requests that precede it.
func (v *Voter) runCountedCommand(expected *peerpb.MembershipVersion, input func(*Core) error) error {
	return v.runAtVersion(expected, func(core *Core) error {
		if expected != nil && expected.CommandCount != v.commandCount {
			return ErrMembershipChanged
		}
		v.commandCount++
		return input(core)
	})
}

// ReplaceVoter calls consensus.StateMachine.ReplaceVoter if expected is nil or the current version. Unless abandonsHistory, no history may be lost.
func (v *Voter) ReplaceVoter(oldName string, replacement config.Slot, expected *peerpb.MembershipVersion, abandonsHistory bool) error {
	return v.runAtVersion(expected, func(core *Core) error {
		if err := core.machine.CheckReplacement(oldName); err != nil && !abandonsHistory {
			return err
		}
		return core.ReplaceVoter(oldName, replacement)
	})
}

// ForceQuorum calls consensus.StateMachine.ForceQuorumWithLogOf if expected is nil or the current version.
func (v *Voter) ForceQuorum(chosenVoter string, expected *peerpb.MembershipVersion) (absentNames []string, epoch uint64, err error) {
	err = v.runAtVersion(expected, func(core *Core) (err error) {
		absentNames, epoch, err = core.machine.ForceQuorumWithLogOf(chosenVoter)
		return err
	})
	return absentNames, epoch, err
}
