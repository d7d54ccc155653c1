package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/peer"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

const epochPollInterval = 20 * time.Millisecond

const forceQuorumAssumptions = "the absent voters are stopped, not merely cut off, and were never forced to continue without the others, " +
	"and no running voter is on an older copy of its data directory or on a former one"

func newAdminCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "admin",
		Short: "Inspect and change the voters, through any node",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newVotersCommand(), newHandoverCommand(), newReplaceVoterCommand(), newForceQuorumCommand(), newSetCommand(), newUpgradeCommand())
	command.AddCommand(newAddVoterCommand(), newRemoveVoterCommand(), newSetVotersCommand())
	command.AddCommand(newPermissionsCommand(), newRevokeCommand(), newResumeTTLsCommand(), newPurgeHistoryCommand(), newSchemaCommand(), newUnlockCommand())
	return command
}

func newVotersCommand() *cobra.Command {
	command := &cobra.Command{Use: "voters", Short: "List the voters and their states", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			response, err := voters.ListVoters(ctx, &peerpb.ListVotersRequest{})
			if err != nil {
				return err
			}
			return printVoters(command.OutOrStdout(), flags.isJSON(), response)
		})
	}
	return command
}

func printVoters(output io.Writer, isJSON bool, response *peerpb.ListVotersResponse) error {
	if isJSON {
		return jsonl.WriteLine(output, response)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tREGION\tADDRESS\tSTATE")
	for _, voter := range response.Voters {
		voter.State = describeVoterState(voter)
		if voter.Name == response.Writer {
			voter.State += fmt.Sprintf(", writer of epoch %d", response.Epoch)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", quoteUnprintable(voter.Name), quoteUnprintable(voter.Region), quoteUnprintable(voter.Address), voter.State)
	}
	for _, problem := range append([]string{response.Problem}, response.Warnings...) {
		if problem != "" {
			fmt.Fprintf(table, "\n%s reports: %s\n", quoteUnprintable(response.Observer), quoteUnprintable(problem))
		}
	}
	return table.Flush()
}

func newHandoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "handover [VOTER]",
		Short: "Move the writer without refusing a write",
		Long: `Move the writer without refusing a write.

A named VOTER stays the writer until the next failover or handover. Without a
name the writer picks its successor, and returns to the preferred region later.`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return changeMembership(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient, version *peerpb.MembershipVersion) error {
			change, err := voters.HandOver(ctx, &peerpb.HandOverRequest{Successor: strings.Join(arguments, ""), ExpectedVersion: version})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"writer", change.Writer}, {"epoch", change.Epoch}})
		})
	}
	return command
}

func newReplaceVoterCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replace-voter OLD_NAME NEW_NAME REGION ADDRESS",
		Short: "Move a voter slot to another machine or region",
		Long: `Move a voter slot to another machine or region.

OLD_NAME stops counting at once. Start NEW_NAME with an empty data directory,
before or after this command, and do not run tidemark init on it. It is admitted
when it has caught up. Then stop OLD_NAME and wipe its data directory.

The command is refused while the other voters are still copying the history.`,
		Example: "  tidemark admin replace-voter eu-west-voter-1 sa-east-voter-1 sa-east 10.4.0.7:7400",
		Args:    cobra.ExactArgs(4),
	}
	flags, abandonsHistory := addClientFlags(command), addAbandonHistoryFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		oldName, replacement := arguments[0], &peerpb.VoterSlot{Name: arguments[1], Region: arguments[2], Address: arguments[3]}
		var unresolvedVersion *peerpb.MembershipVersion // That of the first attempt with an unknown outcome.
		return changeMembership(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient, version *peerpb.MembershipVersion) error {
			// That attempt accounts for one replacement, and a second may have moved the slot back.
			if unresolvedVersion != nil && version.GetReplacementCount() > unresolvedVersion.ReplacementCount+1 {
				return fmt.Errorf("%w: another administrator has replaced a voter since", admin.ErrUnknownOutcome)
			}
			if !*abandonsHistory {
				if err := admin.RequireHistoryCheck(ctx, voters, version, func(name string) bool { return name == oldName }); err != nil {
					return err
				}
			}
			var server peer.Peer
			request := &peerpb.ReplaceVoterRequest{OldName: oldName, Replacement: replacement, ExpectedVersion: version, AbandonsHistory: *abandonsHistory}
			if _, err := voters.ReplaceVoter(ctx, request, grpc.Peer(&server)); err != nil {
				if admin.HasUnknownOutcome(err, server) {
					unresolvedVersion = cmp.Or(unresolvedVersion, version)
				}
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"replaced", oldName}, {"replacement", replacement.Name}})
		})
	}
	return command
}

func newForceQuorumCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "force-quorum",
		Short: "Resume writes with a bare majority of voters",
		Long: `Resume writes with a bare majority of voters.

When a majority of voters have restarted, an election needs every voter. This
command holds it without the absent ones, which rejoin when they return.

Saved writes can be lost unless
` + forceQuorumAssumptions + `.
With four or six voters, one running voter may be on an older copy.

After the writer was restored from a snapshot, the running voters can have
different logs, and only an absent voter knows which was saved. The command then
needs --keep-log-of, and loses the saved writes of any other log.`,
		Args: cobra.NoArgs,
	}
	chosenVoter := command.Flags().String("keep-log-of", "", "after a fork, continue with the log of this `voter`")
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return changeMembership(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient, version *peerpb.MembershipVersion) error {
			change, err := voters.ForceQuorum(ctx, &peerpb.ForceQuorumRequest{ExpectedVersion: version, ChosenVoter: *chosenVoter})
			if err != nil {
				return err
			}
			if err := waitForEpoch(ctx, flags, change.Epoch); err != nil {
				command.PrintErrf("the command took effect, but the endpoint has not reported epoch %d yet: %v\n", change.Epoch, err)
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{
				{"writer", change.Writer}, {"epoch", change.Epoch}, {"absent", change.AbsentVoters}, {"assumption", forceQuorumAssumptions},
			})
		})
	}
	return command
}

// waitForEpoch returns once the first endpoint that answers has seen epoch begin. Until then it would have its writes refused.
func waitForEpoch(ctx context.Context, flags *clientFlags, epoch uint64) error {
	return flags.runWithPool(func(pool *transport.Pool, endpoints []string) error {
		for ; ; clock.Sleep(ctx, epochPollInterval) {
			if first := cmp.Or(fetchStatuses(ctx, pool, endpoints)...); first == nil || first.Epoch >= epoch {
				return context.Cause(ctx)
			}
		}
	})
}

// changeMembership is callAdmin with the version from before each attempt, so that a delayed attempt has no effect
// after an election or a replacement. The version is nil if the voter's release has none.
func changeMembership(ctx context.Context, flags *clientFlags, call func(context.Context, peerpb.AdminClient, *peerpb.MembershipVersion) error) error {
	return callAdmin(ctx, flags, func(ctx context.Context, voters peerpb.AdminClient) error {
		version, err := voters.GetMembershipVersion(ctx, &peerpb.GetMembershipVersionRequest{})
		if err != nil && status.Code(err) != codes.Unimplemented {
			return err
		}
		return call(ctx, voters, version)
	})
}

// callAdmin calls call with the voter that can carry it out, and maps the answer to an exit status.
func callAdmin(ctx context.Context, flags *clientFlags, call func(context.Context, peerpb.AdminClient) error) error {
	return callAdminShownBy(ctx, flags, "admin voters", call)
}

// callAdminShownBy names statusCommand if the outcome of call is unknown.
func callAdminShownBy(ctx context.Context, flags *clientFlags, statusCommand string, call func(context.Context, peerpb.AdminClient) error) error {
	network, endpoints, err := flags.resolveTarget()
	if err != nil {
		return err
	}
	ctx, cancel := flags.withTimeout(ctx)
	defer cancel()
	return flags.convertAdminError(admin.Call(ctx, network, endpoints, func(voters peerpb.AdminClient) error { return call(ctx, voters) }), statusCommand)
}

// convertAdminError gives a gRPC error its exit status. statusCommand shows the effect of the call.
func (f *clientFlags) convertAdminError(err error, statusCommand string) error {
	newUnknownError := func(cause error) error {
		return exitError{status: exitUnknown, err: fmt.Errorf("%w; tidemark %s shows whether the command took effect", cause, statusCommand)}
	}
	if errors.Is(err, admin.ErrUnknownOutcome) {
		return newUnknownError(err)
	}
	switch result := status.Convert(err); result.Code() {
	case codes.OK:
		return nil
	case codes.FailedPrecondition:
		return exitError{status: exitRefused, err: errors.New(result.Message())}
	case codes.DeadlineExceeded:
		return newUnknownError(f.newTimeoutError())
	default:
		return errors.New(result.Message())
	}
}
