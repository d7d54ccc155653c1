package cli

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const upgradeAssumption = "no replica of an earlier release, embedded or not, is running while cut off from the cluster"

const upgradeConfirmationTimeout, upgradePollInterval = 10 * time.Second, 200 * time.Millisecond

func newUpgradeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "upgrade",
		Short: "Raise the cluster's format version, after every node runs this release",
		Long: `Raise the cluster's format version, after every node runs this release.

It cannot be undone. It is refused while a node in the roster is too old, had
--serve-stale, does not answer or has expired, and while a node of an earlier release is fenced.
It cannot ask a removed node, so you attest that
` + upgradeAssumption + `.
On a terminal, the command asks for that. It then waits until every node has applied the upgrade.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	isAttested := command.Flags().Bool("yes", false, "do not ask for confirmation")
	acceptsExpired := command.Flags().Bool("accept-expired", false, "proceed although expired and fenced nodes are not asked, and may run an earlier release")
	command.RunE = func(command *cobra.Command, _ []string) error {
		progress := upgradeProgress{}
		err := flags.runWithFleet(command.Context(), func(_ *transport.Pool, fleet []replica.FleetNode) error {
			nodes := listNodesToUpgrade(fleet)
			progress.observeNodes(nodes)
			err := errors.Join(checkNoEntryServesStale(fleet), checkFleetReadsLatestFormat(nodes))
			if !*acceptsExpired {
				err = errors.Join(err, checkNoMemberIsExpired(fleet), checkNoFencedMemberIsOutdated(fleet))
			}
			if err == nil && !*isAttested && isTerminal(command.InOrStdin()) {
				err = askForAttestation(command, len(nodes))
			}
			if err != nil {
				return exitError{status: exitRefused, err: err}
			}
			return nil
		})
		if err != nil {
			return err
		}
		err = callAdminShownBy(command.Context(), flags, "status", func(ctx context.Context, voters peerpb.AdminClient) error {
			response, err := voters.Upgrade(ctx, &peerpb.UpgradeRequest{FormatVersion: batch.LatestFormatVersion})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"format_version", response.FormatVersion}, {"assumption", upgradeAssumption}})
		})
		if err != nil {
			return err
		}
		return waitForUpgradedFleet(command.Context(), flags, progress)
	}
	return command
}

// waitForUpgradedFleet asks each node itself, since a replica whose parent withholds the upgrade still accepts unsigned batches.
func waitForUpgradedFleet(ctx context.Context, flags *clientFlags, progress upgradeProgress) error {
	for deadline := time.Now().Add(upgradeConfirmationTimeout); ; {
		err := flags.runWithFleet(ctx, func(_ *transport.Pool, fleet []replica.FleetNode) error {
			progress.observeNodes(listNodesToUpgrade(fleet))
			return progress.checkCompletion()
		})
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) || !clock.Sleep(ctx, upgradePollInterval) {
			return exitError{status: exitUnconfirmed, err: fmt.Errorf("the upgrade is saved, but not confirmed; repeat the command: %w", err)}
		}
	}
}

// upgradeProgress says whether each node that the command has seen has reported the latest format version.
// It keeps a node that leaves the roster meanwhile, since that may have expired or been fenced, and still be running.
type upgradeProgress map[upgradedNode]bool

type upgradedNode struct{ name, address string }

func (p upgradeProgress) observeNodes(nodes []replica.FleetNode) {
	for _, node := range nodes {
		key := upgradedNode{node.Peer.Name, node.Peer.Address}
		p[key] = p[key] || node.Status.GetFormatVersion() >= batch.LatestFormatVersion
	}
}

func (p upgradeProgress) checkCompletion() error {
	var names []string
	for node, isUpgraded := range p {
		if !isUpgraded {
			names = append(names, node.name)
		}
	}
	if len(names) == 0 {
		return nil
	}
	slices.Sort(names)
	return fmt.Errorf("the nodes %q have not applied format version %d", names, batch.LatestFormatVersion)
}

// listNodesToUpgrade returns fleet without the expired members and the placeholders.
func listNodesToUpgrade(fleet []replica.FleetNode) []replica.FleetNode {
	nodes, _ := replica.SplitExpired(fleet)
	return slices.DeleteFunc(nodes, func(node replica.FleetNode) bool { return node.Member != nil && node.Member.Entry.IsPlaceholder() })
}

func checkFleetReadsLatestFormat(fleet []replica.FleetNode) error {
	var errs []error
	for _, node := range fleet {
		if node.Err != nil {
			errs = append(errs, fmt.Errorf("node %q at %s does not answer: %s; if it is gone, run tidemark fleet remove", node.Peer.Name, node.Peer.Address, rpc.DescribeError(node.Err)))
		} else if node.Status.MaxFormatVersion < batch.LatestFormatVersion {
			errs = append(errs, fmt.Errorf("node %q runs release %q, which cannot read format version %d", node.Peer.Name, node.Status.Version, batch.LatestFormatVersion))
		}
	}
	return errors.Join(errs...)
}

// checkNoMemberIsExpired protects a node that is only cut off, which would never apply a batch again on an earlier release.
func checkNoMemberIsExpired(fleet []replica.FleetNode) error {
	_, expired := replica.SplitExpired(fleet)
	if len(expired) == 0 {
		return nil
	}
	return fmt.Errorf("expired nodes, such as %q, may run an earlier release; reconnect them, run tidemark fleet remove for those that are gone, or pass --accept-expired", expired[0].Peer.Name)
}

// checkNoFencedMemberIsOutdated is checkNoMemberIsExpired for the members with a staleness bound, which leave no expired row.
func checkNoFencedMemberIsOutdated(fleet []replica.FleetNode) error {
	for _, node := range fleet {
		if node.Status.GetIsVoter() && len(node.OutdatedNames) > 0 {
			return fmt.Errorf("%d nodes of an earlier release, such as %q, were fenced and have not returned; reconnect and upgrade them, or pass --accept-expired if they are gone",
				len(node.OutdatedNames), node.OutdatedNames[0])
		}
	}
	return nil
}

// checkNoEntryServesStale also covers the expired members, which an earlier release could start from their disks (I17).
func checkNoEntryServesStale(fleet []replica.FleetNode) error {
	var errs []error
	for _, node := range fleet {
		if node.Member.GetEntry().GetServesStale() {
			errs = append(errs, fmt.Errorf("node %q last ran with --serve-stale; start it on this release without that option, "+
				"or erase its data directory and run tidemark fleet remove --data-erased", node.Member.Entry.Name))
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
