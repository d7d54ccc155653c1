package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const registrationPollInterval = 250 * time.Millisecond

const upgradeAssumption = "no replica of an earlier release, embedded or not, is running while cut off from the cluster"

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the cluster's format version, after every node runs this release",
		Long: `Raise the cluster's format version, after every node runs this release.

It cannot be undone. It is refused while a known node is too old or does not
answer. No node knows of an old replica that is cut off, so you attest that
` + upgradeAssumption + `.
On a terminal, the command asks for that.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	isAttested := command.Flags().Bool("yes", false, "do not ask for confirmation")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var known []replica.FleetNode
		err := flags.runWithFleet(command.Context(), func(_ *transport.Pool, fleet []replica.FleetNode) error {
			known = slices.DeleteFunc(fleet, isUpgradePlaceholder)
			err := checkFleetReadsLatestFormat(known)
			if err == nil && !*isAttested && isTerminal(command.InOrStdin()) {
				err = askForAttestation(command, len(known))
			}
			if err != nil {
				return exitError{status: exitRefused, err: err}
			}
			return nil
		})
		if err != nil {
			return err
		}
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			response, err := voters.Upgrade(ctx, &peerpb.UpgradeRequest{FormatVersion: batch.LatestFormatVersion})
			if err != nil {
				return err
			}
			if err := flags.completeRoster(ctx, known); err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"format_version", response.FormatVersion}, {"assumption", upgradeAssumption}})
		})
	}
	return command
}

func isUpgradePlaceholder(node replica.FleetNode) bool {
	return node.Peer.Name == peerpb.UpgradePlaceholderName
}

// completeRoster waits until the roster holds all of known, and then removes the entry that blocks confirmations.
func (f *clientFlags) completeRoster(ctx context.Context, known []replica.FleetNode) error {
	missing, hasPlaceholder := map[string]string{}, false
	for _, node := range known {
		missing[node.Peer.Address] = node.Peer.Name
	}
	for len(missing) > 0 {
		if !clock.Sleep(ctx, registrationPollInterval) {
			return fmt.Errorf("the cluster is upgraded, but these nodes have not registered; run the command again once they are connected or stopped: %s",
				roster.JoinNames(slices.Sorted(maps.Values(missing))))
		}
		// After an error, the next round tries again.
		_ = f.runWithFleet(ctx, func(_ *transport.Pool, fleet []replica.FleetNode) error {
			hasPlaceholder = slices.ContainsFunc(fleet, isUpgradePlaceholder)
			for _, node := range fleet {
				if node.Member != nil {
					delete(missing, node.Peer.Address)
				}
			}
			return nil
		})
	}
	if !hasPlaceholder {
		return nil
	}
	return f.callFleetAdmin(ctx, func(ctx context.Context, voter peerpb.FleetAdminClient) error {
		_, err := voter.RemoveMembers(ctx, &peerpb.RemoveMembersRequest{Names: []string{peerpb.UpgradePlaceholderName}})
		return err
	})
}

func checkFleetReadsLatestFormat(fleet []replica.FleetNode) error {
	var errs []error
	for _, node := range fleet {
		if node.Err != nil {
			errs = append(errs, fmt.Errorf("node %q at %s does not answer: %s", node.Peer.Name, node.Peer.Address, rpc.DescribeError(node.Err)))
		} else if node.Status.MaxFormatVersion < batch.LatestFormatVersion {
			errs = append(errs, fmt.Errorf("node %q runs release %q, which cannot read format version %d", node.Peer.Name, node.Status.Version, batch.LatestFormatVersion))
		}
	}
	return errors.Join(errs...)
}

func askForAttestation(command *cobra.Command, nodeCount int) error {
	fmt.Fprintf(command.ErrOrStderr(), "All %d known nodes are ready. Is it true that %s? [y/N] ", nodeCount, upgradeAssumption)
	answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // No input means no.
	if !strings.HasPrefix(strings.ToLower(answer), "y") {
		return errors.New("the upgrade was not confirmed")
	}
	return nil
}
