package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/dev/checker"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

type checkOptions struct {
	*clientFlags
	workload        checker.Workload
	duration        time.Duration
	recoveryTimeout time.Duration
	injectsFaults   bool
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Run a workload and check every answer against the promises",
		Long: `Send writes, reads and watches to every endpoint, read mirrors of the keys, record it all,
and check the record against each promise. Nodes may fail meanwhile, if they recover
before the end. The run writes only under a new prefix inside tidemark-check/, and
deletes those keys if all checks pass. The exit status is 1 if a promise was violated.`,
		Args: cobra.NoArgs,
	}
	o := checkOptions{clientFlags: addClientFlags(command), workload: checker.Workload{ReadInterval: 5 * time.Millisecond, LockClientCount: 3, IncrementClientCount: 6, TTLClientCount: 3}}
	flags := command.Flags()
	flags.DurationVar(&o.duration, "duration", 30*time.Second, "length of the workload")
	flags.DurationVar(&o.recoveryTimeout, "recovery-timeout", time.Minute, "time for all nodes to catch up after the workload")
	flags.IntVar(&o.workload.WriterCount, "writers", 100, "`number` of clients that write random keys")
	flags.IntVar(&o.workload.CounterClientCount, "counter-clients", 20, "`number` of clients that race on ten counters")
	flags.IntVar(&o.workload.MirrorCount, "mirrors", 12, "`number` of mirrors, each of a few of the keys")
	flags.IntVar(&o.workload.ValueSize, "value-size", 256, "size of each value in `bytes`")
	flags.Uint64Var(&o.workload.Seed, "seed", 0, "seed of the workload and the faults (default: random)")
	flags.BoolVar(&o.workload.IsExclusive, "exclusive", false, "nobody else writes, so also check that no cursor is skipped; leaves out locks and increments")
	flags.BoolVar(&o.injectsFaults, "faults", false, "inject random faults into the running local cluster")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if o.injectsFaults && o.endpointList != "" {
			return newUsageError("--faults works only on the local cluster, not with --endpoint or TIDEMARK_ENDPOINT")
		}
		if err := o.workload.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		if !flags.Changed("seed") {
			o.workload.Seed = rand.Uint64N(1e9)
		}
		return o.runWithClient(func(c *client.Client) error { return o.runCheck(command, c) })
	}
	return command
}

func (o checkOptions) runCheck(command *cobra.Command, c *client.Client) error {
	addresses, err := o.resolveEndpoints()
	if err != nil {
		return err
	}
	network, err := o.loadNetwork()
	if err != nil {
		return err
	}
	endpoints, closeEndpoints, err := checker.ConnectEndpoints(network, addresses)
	if err != nil {
		return err
	}
	defer closeEndpoints()

	// The first signal only shortens the workload.
	ctx := context.WithoutCancel(command.Context())
	run, err := checker.Start(ctx, o.workload, endpoints)
	if err != nil {
		return err
	}
	fmt.Fprintf(command.ErrOrStderr(), "Checking %d nodes for %v under %s with --seed %d\n", len(addresses), o.duration, run.GetPrefix(), o.workload.Seed)
	faultError := o.waitOrInjectFaults(command.Context(), command.ErrOrStderr())
	report := checker.Check(run.Finish(o.recoveryTimeout))
	if o.isJSON() {
		err = jsonl.WriteLine(command.OutOrStdout(), report)
	} else {
		_, err = fmt.Fprint(command.OutOrStdout(), "\n", report)
	}
	if count := report.GetViolationCount(); count > 0 {
		err = fmt.Errorf("%d violations", count)
	}
	if err := errors.Join(faultError, err); err != nil {
		return err
	}
	ctx, cancel := o.withTimeout(ctx)
	defer cancel()
	_, err = c.DeletePrefix(ctx, run.GetPrefix())
	return err
}

func (o checkOptions) waitOrInjectFaults(ctx context.Context, progress io.Writer) error {
	if !o.injectsFaults {
		clock.Sleep(ctx, o.duration)
		return nil
	}
	manifest, err := devcluster.FindManifest()
	if err != nil {
		return err
	}
	if index := slices.IndexFunc(manifest.Nodes, func(node devcluster.NodeSpec) bool { return node.PID == 0 }); index >= 0 {
		return fmt.Errorf("--faults needs all nodes, but %s is down", manifest.Nodes[index].Name)
	}
	start := time.Now()
	schedule := devcluster.Schedule{Injector: manifest, Nodes: manifest.Nodes, Seed: o.workload.Seed}
	schedule.OnFault = func(fault devcluster.Fault, nodes []devcluster.NodeSpec) {
		fmt.Fprintf(progress, "%5.1f s  %s\n", time.Since(start).Seconds(), describeFault(fault, nodes))
	}
	return schedule.Run(ctx, o.duration)
}
