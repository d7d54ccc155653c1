package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

const (
	voterChangePollInterval = 100 * time.Millisecond
	// voterChangePollTimeout keeps one paused voter from using up the command's timeout.
	voterChangePollTimeout = 2 * time.Second
)

const voterChangeHelp = `

Start each new voter first, with an empty data directory, and do not run
tidemark init on it. It counts once it has caught up. A removed voter exits
once the others have copied the history.

The command returns when the change is complete. Without --timeout it waits for
as long as every new voter is running. The change continues after a timeout.
Until its joint stage begins, remove-voter or set-voters abandons it.`

func newAddVoterCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "add-voter NAME REGION ADDRESS", Short: "Add a voter while writes continue", Args: cobra.ExactArgs(3),
		Example: "  tidemark admin add-voter eu-west-voter-2 eu-west 10.3.0.8:7400",
	}
	return defineVoterChange(command, func(arguments []string) (*peerpb.ChangeVotersRequest, error) {
		return &peerpb.ChangeVotersRequest{Slots: []*peerpb.VoterSlot{{Name: arguments[0], Region: arguments[1], Address: arguments[2]}}}, nil
	})
}

func newRemoveVoterCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove-voter NAME", Short: "Remove a voter while writes continue", Args: cobra.ExactArgs(1)}
	return defineVoterChange(command, func(arguments []string) (*peerpb.ChangeVotersRequest, error) {
		if arguments[0] == "" {
			return nil, newUsageError("NAME is empty")
		}
		return &peerpb.ChangeVotersRequest{RemovedName: arguments[0]}, nil
	})
}

func newSetVotersCommand() *cobra.Command {
	command := &cobra.Command{Use: "set-voters FILE", Short: "Adopt the voters of a voter's configuration file in one step", Args: cobra.ExactArgs(1)}
	return defineVoterChange(command, func(arguments []string) (*peerpb.ChangeVotersRequest, error) {
		settings, err := config.LoadVoter(arguments[0])
		if err != nil {
			return nil, err
		}
		request := &peerpb.ChangeVotersRequest{RemovesOthers: true, ClusterName: settings.Cluster}
		for _, slot := range settings.Voters {
			request.Slots = append(request.Slots, &peerpb.VoterSlot{Name: slot.Name, Region: slot.Region, Address: slot.Address})
		}
		return request, nil
	})
}

func defineVoterChange(command *cobra.Command, buildRequest func(arguments []string) (*peerpb.ChangeVotersRequest, error)) *cobra.Command {
	command.Long = command.Short + "." + voterChangeHelp
	flags, getTolerance, abandonsHistory := addClientFlags(command), addRollbackToleranceFlag(command), addAbandonHistoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		tolerance, err := getTolerance()
		if err != nil {
			return err
		}
		request, err := buildRequest(arguments)
		if err != nil {
			return err
		}
		request.WaivesRollbackTolerance, request.AbandonsHistory = tolerance == 0, *abandonsHistory
		accepted, err := startVoterChange(command.Context(), flags, request)
		if err != nil {
			return err
		}
		view, err := waitForVoterChange(command, flags, accepted)
		if err != nil {
			return exitError{status: exitUnknown, err: err}
		}
		if !hasRequestedVoters(view, request) {
			return exitError{status: exitUnknown, err: errors.New("another administrator has changed the voters since; tidemark admin voters lists them")}
		}
		return printVoters(command.OutOrStdout(), flags.isJSON(), view)
	}
	return command
}

func addAbandonHistoryFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("abandon-history", false, "lose the history that only leaving voters have; if some of them are down or run 0.4.0, only theirs")
}

// startVoterChange keeps the change count of the first attempt with an unknown outcome, so that no repeat undoes a later change.
func startVoterChange(ctx context.Context, flags *clientFlags, request *peerpb.ChangeVotersRequest) (accepted *peerpb.ChangeVotersResponse, err error) {
	isRemoved := func(name string) bool {
		return name == request.RemovedName ||
			request.RemovesOthers && !slices.ContainsFunc(request.Slots, func(slot *peerpb.VoterSlot) bool { return slot.Name == name })
	}
	hasUnknownOutcome := false
	err = changeMembership(ctx, flags, func(ctx context.Context, voters peerpb.AdminClient, version *peerpb.MembershipVersion) (err error) {
		if (request.RemovedName != "" || request.RemovesOthers) && !request.AbandonsHistory {
			if err := admin.RequireHistoryCheck(ctx, voters, version, isRemoved); err != nil {
				return err
			}
		}
		if hasUnknownOutcome {
			version.ChangeCount = request.ExpectedVersion.ChangeCount
		}
		request.ExpectedVersion = version
		var server peer.Peer
		accepted, err = voters.ChangeVoters(ctx, request, grpc.Peer(&server))
		hasUnknownOutcome = hasUnknownOutcome || admin.HasUnknownOutcome(err, server)
		return err
	})
	return accepted, err
}

// waitForVoterChange returns a voter's view once no change is in progress. It also asks the voters directly, since the endpoint may be a removed one.
func waitForVoterChange(command *cobra.Command, flags *clientFlags, accepted *peerpb.ChangeVotersResponse) (*peerpb.ListVotersResponse, error) {
	network, _, err := flags.resolveTarget()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	timer := time.AfterFunc(flags.timeout, func() { cancel(fmt.Errorf("the timeout of %v has passed", flags.timeout)) })
	defer timer.Stop()
	progress, advice := "no voter has answered", "tidemark admin voters shows its stage"
	for pollCount := 0; clock.Sleep(ctx, voterChangePollInterval); pollCount++ {
		var view *peerpb.ListVotersResponse
		pollContext, cancelPoll := context.WithTimeout(ctx, voterChangePollTimeout)
		addresses := slices.Concat(accepted.Addresses[pollCount%len(accepted.Addresses):], accepted.Addresses)
		err := admin.Call(pollContext, network, addresses, func(voters peerpb.AdminClient) (err error) {
			view, err = voters.ListVoters(pollContext, &peerpb.ListVotersRequest{})
			return err
		})
		cancelPoll()
		if err != nil || view.ChangeCount < accepted.ChangeCount {
			continue
		}
		if !view.IsChanging {
			return view, nil
		}
		if next := describeTransitions(view); next != progress && next != "" {
			progress, advice = next, buildTimeoutAdvice(view)
			command.PrintErrln(progress)
		}
		if isWaitingForRunningLearners(view) && !command.Flags().Changed("timeout") {
			timer.Reset(flags.timeout)
		}
	}
	return nil, fmt.Errorf("%w, and the change is still in progress (%s); %s", context.Cause(ctx), progress, advice)
}

func buildTimeoutAdvice(view *peerpb.ListVotersResponse) string {
	isJoint := slices.ContainsFunc(view.Voters, func(slot *peerpb.VoterSlot) bool {
		transition := batch.Transition(slot.Transition)
		return transition == batch.TransitionIncoming || transition == batch.TransitionOutgoing
	})
	if isJoint {
		return "it is in the joint stage, which cannot be abandoned; make sure that a majority of the old voters and of the new voters run, and repeat the command to wait for it"
	}
	if slices.ContainsFunc(view.Voters, isLeavingWithUniqueHistory) && !slices.ContainsFunc(view.Voters, (*peerpb.VoterSlot).GetCopiesHistory) {
		return "start or upgrade a leaving voter that is down or runs 0.4.0, give a remaining voter as much disk space and the same [history] settings, add --abandon-history to lose the oldest history, or abandon the change with remove-voter or set-voters"
	}
	if slices.ContainsFunc(view.Voters, hasIncompleteHistory) {
		return "repeat the command to wait for the copy of the history, add --abandon-history to lose what is not copied, or abandon the change with remove-voter or set-voters"
	}
	return "repeat the command to wait for it, or abandon it with remove-voter or set-voters"
}

func describeTransitions(view *peerpb.ListVotersResponse) string {
	var descriptions []string
	for _, slot := range view.Voters {
		if slot.Transition != "" || hasIncompleteHistory(slot) {
			descriptions = append(descriptions, quoteUnprintable(slot.Name)+": "+describeVoterState(slot))
		}
	}
	return strings.Join(descriptions, "; ")
}

func hasIncompleteHistory(slot *peerpb.VoterSlot) bool {
	return slot.CopiesHistory || slot.LacksHistorySpace || slot.HasUniqueHistory
}

func isLeavingWithUniqueHistory(slot *peerpb.VoterSlot) bool {
	return slot.HasUniqueHistory && batch.Transition(slot.Transition) == batch.TransitionLeaving
}

func describeVoterState(slot *peerpb.VoterSlot) string {
	parts := []string{slot.State}
	if slot.Transition != "" {
		parts = append(parts, slot.Transition)
	}
	if slot.CopiesHistory {
		parts = append(parts, "copying history")
	}
	if slot.LacksHistorySpace {
		parts = append(parts, "lacks space for history")
	}
	if slot.HasUniqueHistory {
		parts = append(parts, "has history that the others lack")
	}
	return strings.Join(parts, ", ")
}

func isWaitingForRunningLearners(view *peerpb.ListVotersResponse) (isWaiting bool) {
	lacksHistory := slices.ContainsFunc(view.Voters, (*peerpb.VoterSlot).GetLacksHistorySpace) || slices.ContainsFunc(view.Voters, isLeavingWithUniqueHistory)
	for _, slot := range view.Voters {
		if batch.Transition(slot.Transition) != batch.TransitionLearner {
			continue
		}
		switch consensus.VoterState(slot.State) {
		case consensus.StateCatchingUp, consensus.StateJoining, consensus.StateAdmitted:
			isWaiting = isWaiting || slot.CopiesHistory && !slot.LacksHistorySpace || !lacksHistory
		default:
			return false
		}
	}
	return isWaiting && view.Writer != ""
}

// hasRequestedVoters ignores addresses, because a voter's address follows its own configuration file.
func hasRequestedVoters(view *peerpb.ListVotersResponse, request *peerpb.ChangeVotersRequest) bool {
	regions := map[string]string{}
	for _, slot := range view.Voters {
		regions[slot.Name] = slot.Region
	}
	lacksRequested := slices.ContainsFunc(request.Slots, func(expected *peerpb.VoterSlot) bool { return regions[expected.Name] != expected.Region })
	_, hasRemoved := regions[request.RemovedName]
	hasOthers := request.RemovesOthers && len(view.Voters) != len(request.Slots)
	return !lacksRequested && !hasRemoved && !hasOthers
}
