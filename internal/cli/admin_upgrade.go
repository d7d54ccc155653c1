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
	"google.golang.org/grpc"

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
On a terminal, the command asks for that.

In a cluster of format version 1, the voters remember every node that an attempt
has found, and every node of this release that has not stopped gracefully.
--forget attests that such a node is gone.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	isAttested := command.Flags().Bool("yes", false, "do not ask for confirmation")
	forgottenNames := command.Flags().StringSlice("forget", nil, "`names` of nodes that the voters remember, and that are stopped for good")
	command.RunE = func(command *cobra.Command, _ []string) error {
		var known []replica.FleetNode
		err := flags.runWithFleet(command.Context(), func(pool *transport.Pool, fleet []replica.FleetNode) error {
			var err error
			known, err = flags.listNodesToUpgrade(command.Context(), pool, fleet, *forgottenNames)
			if err != nil {
				return err
			}
			err = checkFleetReadsLatestFormat(known)
			if err == nil {
				err = flags.checkPermissionsFiles(command.Context(), pool, known)
			}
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

// listNodesToUpgrade returns the nodes of fleet that may be running. Until the roster is complete, a node
// that pauses or is cut off drops out of fleet, so the result then includes the nodes that earlier attempts have found.
func (f *clientFlags) listNodesToUpgrade(ctx context.Context, pool *transport.Pool, fleet []replica.FleetNode, forgottenNames []string) ([]replica.FleetNode, error) {
	hasRoster := slices.ContainsFunc(fleet, func(node replica.FleetNode) bool { return node.Member != nil })
	isRosterComplete := hasRoster && !slices.ContainsFunc(fleet, isUpgradePlaceholder)
	nodes, _ := replica.SplitExpired(fleet)
	nodes = slices.DeleteFunc(nodes, func(node replica.FleetNode) bool { return node.Member != nil && node.Member.Entry.IsPlaceholder() })
	if isRosterComplete {
		return nodes, nil
	}
	request := &peerpb.RecordKnownNodesRequest{RemovedNames: forgottenNames}
	for _, node := range nodes {
		request.Added = append(request.Added, node.Peer)
	}
	ctx, cancel := f.withTimeout(ctx)
	defer cancel()
	var missing []*peerpb.Peer
	var clusterID []byte
	for _, voter := range nodes {
		if !voter.Status.GetIsVoter() || voter.Status.MaxFormatVersion < batch.LatestFormatVersion {
			continue // An old voter has no list, and the upgrade is refused because of it.
		}
		clusterID = voter.Status.ClusterId
		err := pool.UseConnection(voter.Peer.Address, func(connection *grpc.ClientConn) error {
			known, err := peerpb.NewFleetAdminClient(connection).RecordKnownNodes(ctx, request)
			for _, peer := range known.GetNodes() {
				if !roster.ContainsNode(request.Added, peer) && !roster.ContainsNode(missing, peer) {
					missing = append(missing, peer)
				}
			}
			return err
		})
		if err != nil {
			return nil, f.convertAdminError(err, "fleet")
		}
	}
	return append(nodes, replica.ProbePeers(ctx, pool, clusterID, missing)...), nil
}

// completeRoster waits until the roster holds all of known, and the nodes that have
// announced themselves since. It then removes the entry that blocks confirmations.
func (f *clientFlags) completeRoster(ctx context.Context, known []replica.FleetNode) error {
	missing, hasPlaceholder, isListFinal := map[string]string{}, false, false
	addMissing := func(nodes []replica.FleetNode) {
		for _, node := range nodes {
			missing[node.Peer.Address] = node.Peer.Name
		}
	}
	addMissing(known)
	for len(missing) > 0 {
		if !clock.Sleep(ctx, registrationPollInterval) {
			return fmt.Errorf("the cluster is upgraded, but these nodes have not registered; run the command again once they are connected, or with --forget once they are stopped: %s",
				roster.JoinNames(slices.Sorted(maps.Values(missing))))
		}
		// After an error, the next round tries again.
		_ = f.runWithFleet(ctx, func(pool *transport.Pool, fleet []replica.FleetNode) error {
			if hasPlaceholder = slices.ContainsFunc(fleet, isUpgradePlaceholder); hasPlaceholder && !isListFinal {
				latest, err := f.listNodesToUpgrade(ctx, pool, fleet, nil)
				if err != nil {
					return err
				}
				if !haveMostVotersAnswered(fleet) {
					return nil
				}
				addMissing(latest)
				isListFinal = true
			}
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
	return f.callFleetAdmin(ctx, batch.FormatVersion3, func(ctx context.Context, voter peerpb.FleetAdminClient) error {
		_, err := voter.RemoveMembers(ctx, &peerpb.RemoveMembersRequest{Names: []string{peerpb.UpgradePlaceholderName}})
		return err
	})
}

// haveMostVotersAnswered reports whether the voters that have answered include one of each majority.
func haveMostVotersAnswered(fleet []replica.FleetNode) bool {
	answerCount, voterCount := 0, 0
	for _, node := range fleet {
		if node.Status.GetIsVoter() {
			answerCount, voterCount = answerCount+1, max(voterCount, len(node.Status.Voters))
		}
	}
	return 2*answerCount > voterCount
}

func checkFleetReadsLatestFormat(fleet []replica.FleetNode) error {
	var errs []error
	for _, node := range fleet {
		remedy := "pass --forget with its name"
		if node.Member != nil {
			remedy = "run tidemark fleet remove"
		}
		if node.Err != nil {
			errs = append(errs, fmt.Errorf("node %q at %s does not answer: %s; if it is gone, %s", node.Peer.Name, node.Peer.Address, rpc.DescribeError(node.Err), remedy))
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
