package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newFleetRemoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove NAME...",
		Short: "Remove nodes that are gone from the roster",
		Long: `Remove nodes that are gone from the roster, so that confirmations no longer wait for them. You attest that
they are stopped, and not merely cut off. A node that still reports is refused. One that returns registers again.`,
		Args:              cobra.MinimumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, names []string) error {
		return flags.callFleetAdmin(command.Context(), func(ctx context.Context, voter peerpb.FleetAdminClient) error {
			if _, err := voter.RemoveMembers(ctx, &peerpb.RemoveMembersRequest{Names: names}); err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"removed", names}})
		})
	}
	return command
}

func newSetCommand() *cobra.Command {
	const maxStalenessName = "max-staleness"
	command := &cobra.Command{
		Use:   "set max-staleness DURATION",
		Short: "Change a setting of the whole cluster",
		Long: `Make every node refuse reads once it may be more than DURATION behind. A confirmation then succeeds within
that time even if nodes are cut off, but all reads stop when the quorum is lost. 0, the default, is no bound.

"pending" names the nodes that have not adopted the setting yet. They keep their previous bound until they do.`,
		Example:   "  tidemark admin set max-staleness 30s",
		Args:      cobra.ExactArgs(2),
		ValidArgs: []string{maxStalenessName},
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !strings.EqualFold(arguments[0], maxStalenessName) {
			return newUsageError("the setting is %q, expected %s", arguments[0], maxStalenessName)
		}
		bound, err := time.ParseDuration(arguments[1])
		if err != nil {
			return newUsageError("DURATION is %q, expected a number with a unit, such as 30s", arguments[1])
		}
		if err := roster.ValidateMaxStaleness(bound); err != nil {
			return newUsageError("%w", err)
		}
		return flags.callFleetAdmin(command.Context(), func(ctx context.Context, voter peerpb.FleetAdminClient) error {
			response, err := voter.SetMaxStaleness(ctx, &peerpb.SetMaxStalenessRequest{MaxStalenessNanos: int64(bound)})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"max_staleness", bound.String()}, {"pending", response.PendingNames}})
		})
	}
	return command
}

// callFleetAdmin calls call with one live voter after another, until one is available.
func (f *clientFlags) callFleetAdmin(ctx context.Context, call func(context.Context, peerpb.FleetAdminClient) error) error {
	return f.runWithEndpoints(ctx, func(pool *transport.Pool, start *peerpb.NodeStatus, _ []replica.FleetNode) error {
		ctx, cancel := f.withTimeout(ctx)
		defer cancel()
		err := status.Error(codes.Unavailable, "no live voter answers")
		for _, voter := range replica.ProbeVoters(ctx, pool, start) {
			if voter.Err == nil && voter.Status.IsLive() && status.Code(err) == codes.Unavailable {
				err = pool.UseConnection(voter.Peer.Address, func(connection *grpc.ClientConn) error {
					return call(ctx, peerpb.NewFleetAdminClient(connection))
				})
			}
		}
		return f.convertAdminError(err, "fleet")
	})
}
