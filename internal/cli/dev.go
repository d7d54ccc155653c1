package cli

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/faults"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

const (
	// devStartTimeout allows for the recovery of large data directories.
	devStartTimeout   = 10 * time.Minute
	devControlTimeout = time.Minute
	defaultClockSkew  = 5 * time.Second
)

func newDevCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "dev",
		Short: "Run a six-region cluster on this machine",
		Long: `Run a cluster in the foreground, with one process for each node and injected delay
between regions. SIGINT or SIGTERM stops every node. A second start on the same
directory keeps the data.`,
		Args: cobra.NoArgs,
	}
	var options devcluster.Options
	var topologyPath string
	command.PersistentFlags().StringVar(&options.Directory, "dir", devcluster.DefaultDirectory, "the cluster's `directory`")
	command.Flags().StringVar(&topologyPath, "topology", "", "topology `file` (default: six regions, 80 to 200 ms apart)")
	command.Flags().IntVar(&options.ReplicasPerRegion, "replicas-per-region", 1, "`number` of replicas in each region")
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		if topologyPath != "" { // Otherwise a second start keeps the saved topology.
			if options.Topology, err = topology.Load(topologyPath); err != nil {
				return err
			}
		}
		return runDevCluster(command, options)
	}
	command.AddCommand(newAddReplicaCommand(), newRemoveReplicaCommand(), newFaultCommand())
	return command
}

func runDevCluster(command *cobra.Command, options devcluster.Options) (err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return err
	}
	output := command.OutOrStdout()
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	options.Prepare = func(ctx context.Context, cluster *devcluster.Cluster) error {
		printNodes(output, cluster.GetNodes())
		if err := cluster.MakeDefault(); err != nil {
			options.Logger.Warn("client commands in other directories need --endpoint", "error", err)
		}
		return showSamplePolicy(ctx, output, cluster)
	}
	fmt.Fprintf(output, "Starting a local cluster in %s ...\n\n", options.Directory)
	ctx, cancel := context.WithTimeout(command.Context(), devStartTimeout)
	defer cancel()
	cluster, err := devcluster.Start(ctx, options)
	if err != nil && command.Context().Err() != nil {
		return nil // A signal during the start is an ordinary stop.
	} else if err != nil {
		return err
	}
	printNextCommands(output, cluster.GetTopology())
	<-command.Context().Done()
	fmt.Fprintln(output, "Stopping all nodes ...")
	return cluster.Stop()
}

// runWithManifest calls run with the cluster in --dir or, by default, the running one.
func runWithManifest(command *cobra.Command, run func(context.Context, devcluster.Manifest) error) error {
	findManifest := devcluster.FindManifest
	if directory := command.Flag("dir"); directory.Changed {
		findManifest = func() (devcluster.Manifest, error) { return devcluster.LoadManifest(directory.Value.String()) }
	}
	manifest, err := findManifest()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(command.Context(), devControlTimeout)
	defer cancel()
	return run(ctx, manifest)
}

func newAddReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add-replica --region REGION",
		Short: "Start empty replicas in the local cluster",
		Args:  cobra.NoArgs,
	}
	region := command.Flags().String("region", "", "the new replicas' `region`")
	count := command.Flags().Int("count", 1, "`number` of replicas")
	cobra.CheckErr(command.MarkFlagRequired("region"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return runWithManifest(command, func(ctx context.Context, manifest devcluster.Manifest) error {
			nodes, err := manifest.AddReplicas(ctx, *region, *count)
			if err == nil {
				printNodes(command.OutOrStdout(), nodes)
			}
			return err
		})
	}
	return command
}

func newRemoveReplicaCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "remove-replica NAME...",
		Short: "Stop replicas of the local cluster and delete their data",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, names []string) error {
			return runWithManifest(command, func(ctx context.Context, manifest devcluster.Manifest) error {
				return manifest.RemoveReplicas(ctx, names...)
			})
		},
	}
}

func newFaultCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fault ACTION [TARGET...]",
		Short: "Inject a fault into the local cluster, or end one",
		Long:  "Inject a fault, and return once it is in place. TARGET is a node name, a region or \"writer\".\n\nActions:",
		Example: `  tidemark dev fault fail-sync writer
  tidemark dev fault isolate us-east
  tidemark dev fault skew-clock --by -5s eu-west
  tidemark dev fault drop-packets --percent 1 us-east
  tidemark dev fault heal`,
		Args: cobra.MinimumNArgs(1),
	}
	for _, entry := range devcluster.ActionSummaries {
		command.Long += fmt.Sprintf("\n  %-16s %s", entry.Action, entry.Summary)
		command.ValidArgs = append(command.ValidArgs, cobra.CompletionWithDesc(string(entry.Action), entry.Summary))
	}
	var fault devcluster.Fault
	duration := command.Flags().Duration("by", 0, fmt.Sprintf("clock offset of skew-clock (default %v), or delay of slow-disk (default %v)", defaultClockSkew, faults.DefaultDiskDelay))
	command.Flags().Float64Var(&fault.LossPercent, "percent", 0, "packet loss of drop-packets, in each direction")
	command.Flags().Float64Var(&fault.BandwidthMbit, "mbit", 0, "rate of limit-bandwidth, in Mbit/s in each direction")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		fault.Action, fault.Targets = devcluster.Action(strings.ToLower(arguments[0])), arguments[1:]
		switch hasDuration := command.Flag("by").Changed; {
		case fault.Action == devcluster.ActionSlowDisk && hasDuration && *duration == 0:
			return newUsageError("--by is 0, expected more than 0")
		case fault.Action == devcluster.ActionSlowDisk:
			fault.DiskDelay = *duration
		case fault.Action == devcluster.ActionSkewClock && !hasDuration:
			fault.Skew = defaultClockSkew
		default:
			fault.Skew = *duration
		}
		if err := fault.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		return runWithManifest(command, func(ctx context.Context, manifest devcluster.Manifest) error {
			nodes, err := manifest.Inject(ctx, fault)
			if err == nil {
				fmt.Fprintln(command.OutOrStdout(), describeFault(fault, nodes))
			}
			return err
		})
	}
	return command
}

func describeFault(fault devcluster.Fault, nodes []devcluster.NodeSpec) string {
	return strings.Join(append([]string{string(fault.Action)}, devcluster.GetNames(nodes)...), " ")
}
