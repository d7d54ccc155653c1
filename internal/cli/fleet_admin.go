package cli

import (
	"context"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

// removalTimeout is the default --timeout of fleet remove. It covers the repeated searches for running members while an eviction changes their rows.
const removalTimeout = 20 * time.Second

func newFleetRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove [NAME...]",
		Short: "Remove nodes and agents that are gone",
		Long: `Remove nodes and agents that are gone, so that confirmations neither wait for them nor report them. You attest that
they are stopped, and not merely cut off. A node that still reports is refused. One that returns registers again.
For an agent, you attest that its consumers are stopped too.
A name that the cluster does not have is no error, so the command can be repeated.

"pending" names the nodes that have a staleness bound. They leave the roster by themselves once it has passed.`,
		Example:           "  tidemark fleet remove replica-17\n  tidemark fleet remove --silent-for 1h",
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command)
	flags.timeout, command.Flag("timeout").DefValue = removalTimeout, removalTimeout.String()
	silentFor := command.Flags().Duration("silent-for", 0, "remove only nodes and agents that have been silent for this `duration`; without NAME, all of those")
	isDataErased := command.Flags().Bool("data-erased", false, "attest that the nodes' data directories are gone, which the entry of an earlier release's node with --serve-stale requires")
	command.RunE = func(command *cobra.Command, names []string) error {
		if *silentFor < 0 || len(names) == 0 && *silentFor == 0 {
			return newUsageError("--silent-for is %v, expected a positive duration, or at least one NAME without it", *silentFor)
		}
		request := &peerpb.RemoveMembersRequest{Names: names, SilentForNanos: int64(*silentFor), IsDataErased: *isDataErased}
		removedNames, pendingNames, err := flags.removeMembers(command.Context(), request)
		if err != nil {
			return err
		}
		return printFields(command.OutOrStdout(), flags.isJSON(), []field{flags.newNamesField("removed", removedNames), flags.newNamesField("pending", pendingNames)})
	}
	return command
}

// removeMembers repeats a request without names for as long as it may have left some agents.
func (f *clientFlags) removeMembers(ctx context.Context, request *peerpb.RemoveMembersRequest) (removedNames, pendingNames []string, _ error) {
	for {
		var response *peerpb.RemoveMembersResponse
		err := f.callFleetAdmin(ctx, func(ctx context.Context, voter peerpb.FleetAdminClient) (err error) {
			response, err = voter.RemoveMembers(ctx, proto.CloneOf(request))
			return err
		})
		if err != nil {
			return nil, nil, err
		}
		removedNames = append(removedNames, response.RemovedNames...)
		if len(request.Names) > 0 || len(response.RemovedNames) < roster.MaxUnnamedRemovalCount {
			return removedNames, response.PendingNames, nil
		}
	}
}

func newFleetRejoinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rejoin OLD_CLUSTER_ID",
		Short: "Let the replicas of a cluster that a restore has replaced join this one",
		Long: `Let every replica of the cluster OLD_CLUSTER_ID discard its data and join this cluster, now or whenever it reaches
the voters. Until then such a replica refuses reads, and names this command with the ID in its log and its status.
Writes that only those replicas have are lost, so back up the most advanced one before the restore.`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.callFleetAdmin(command.Context(), func(ctx context.Context, voter peerpb.FleetAdminClient) error {
			if _, err := voter.AllowRejoin(ctx, &peerpb.AllowRejoinRequest{ClusterId: arguments[0]}); err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"rejoining_cluster_id", strings.ToLower(arguments[0])}})
		})
	}
	return command
}

// newNamesField shortens a long list in text output.
func (f *clientFlags) newNamesField(name string, names []string) field {
	if f.isJSON() || len(names) <= maxListedNameCount {
		return field{name, append([]string{}, names...)}
	}
	return field{name, roster.JoinNames(names)}
}

const (
	maxStalenessName  = "max-staleness"
	memberTimeoutName = "member-timeout"
)

func newSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set {max-staleness | member-timeout} DURATION",
		Short: "Change a setting of the whole cluster",
		Long: `max-staleness makes every node refuse reads, or with --prefix those of some keys, once it may be more than
DURATION behind. No node then serves those keys from before a confirmation, but no node serves them at all
when the quorum is lost. 0, the default, is no bound. "pending" names the nodes that have not adopted
the setting yet. Confirmations fail until each has adopted it, or is gone and removed with "fleet remove".

member-timeout is the time within which a silent agent, or a node without max-staleness, expires. Confirmations then report
it, and no longer wait for it. The default is ` + roster.DefaultMemberTimeout.String() + `. With 0 no node expires.`,
		Example:   "  tidemark admin set max-staleness 30s --prefix access/\n  tidemark admin set member-timeout 1m",
		Args:      cobra.ExactArgs(2),
		ValidArgs: []string{maxStalenessName, memberTimeoutName},
	}
	flags := addClientFlags(command)
	prefix := command.Flags().String("prefix", "", "set max-staleness only for the keys with this `prefix`")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		name := strings.ToLower(arguments[0])
		if !slices.Contains(command.ValidArgs, name) {
			return newUsageError("the setting is %q, expected %s or %s", arguments[0], maxStalenessName, memberTimeoutName)
		}
		duration, err := time.ParseDuration(arguments[1])
		switch {
		case err != nil:
			return newUsageError("DURATION is %q, expected a number with a unit, such as 30s", arguments[1])
		case command.Flags().Changed("prefix") && (*prefix == "" || name != maxStalenessName):
			return newUsageError("--prefix is %q, expected a prefix that is not empty, and only with %s", *prefix, maxStalenessName)
		case name == maxStalenessName:
			return flags.setMaxStaleness(command, *prefix, duration)
		default:
			return flags.setMemberTimeout(command, duration)
		}
	}
	return command
}

func (f *clientFlags) setMaxStaleness(command *cobra.Command, prefix string, bound time.Duration) error {
	if err := roster.ValidateMaxStaleness(bound); err != nil {
		return newUsageError("%w", err)
	}
	return f.callFleetAdmin(command.Context(), func(ctx context.Context, voter peerpb.FleetAdminClient) (err error) {
		var response *peerpb.SetMaxStalenessResponse
		fields := []field{{"max_staleness", bound.String()}}
		if prefix == "" {
			response, err = voter.SetMaxStaleness(ctx, &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(bound)})
		} else {
			response, err = voter.SetPrefixStaleness(ctx, &peerpb.SetPrefixStalenessRequest{
				Prefix: []byte(prefix), MaxStalenessNanos: int64(bound),
			})
			fields = append(fields, field{"prefix", prefix})
		}
		if err != nil {
			return err
		}
		return printFields(command.OutOrStdout(), f.isJSON(), append(fields, f.newNamesField("pending", response.PendingNames)))
	})
}

func (f *clientFlags) setMemberTimeout(command *cobra.Command, timeout time.Duration) error {
	if err := roster.ValidateMemberTimeout(timeout); err != nil {
		return newUsageError("%w", err)
	}
	return f.callFleetAdmin(command.Context(), func(ctx context.Context, voter peerpb.FleetAdminClient) error {
		request := &peerpb.SetMemberTimeoutRequest{MemberTimeoutNanos: int64(timeout)}
		if _, err := voter.SetMemberTimeout(ctx, request); err != nil {
			return err
		}
		return printFields(command.OutOrStdout(), f.isJSON(), []field{{"member_timeout", timeout.String()}})
	})
}

// callFleetAdmin calls call with one live voter after another, until one is available.
func (f *clientFlags) callFleetAdmin(ctx context.Context, call func(context.Context, peerpb.FleetAdminClient) error) error {
	return f.runWithEndpoints(ctx, func(pool *transport.Pool, start *peerpb.NodeStatus, _ []replica.FleetNode) error {
		ctx, cancel := f.withTimeout(ctx)
		defer cancel()
		var attempts admin.Attempts
		err := admin.RepeatThroughElection(ctx, func() error {
			err := status.Error(codes.Unavailable, "no live voter answers")
			for _, voter := range replica.ProbeVoters(ctx, pool, start) {
				if voter.Err == nil && voter.Status.IsLive() && status.Code(err) == codes.Unavailable {
					err = pool.UseConnection(voter.Peer.Address, func(connection *grpc.ClientConn) error {
						return call(ctx, peerpb.NewFleetAdminClient(attempts.TrackCalls(connection)))
					})
				}
			}
			return err
		})
		return f.convertAdminError(attempts.ConvertError(err), "fleet")
	})
}
