package cli

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/node/statuspage"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// maxListedNameCount is the number of nodes in doubt up to which text output has a line for each. JSON output lists them all.
const maxListedNameCount = 10

func newFleetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "fleet",
		Short: "List every node, silent ones first, and the agents that lag, or wait until all enforce a change",
		Args:  cobra.NoArgs,
	}
	command.AddCommand(newFleetWaitCommand(), newFleetRemoveCommand(), newFleetRemovePodsCommand(), newFleetRejoinCommand())
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithFleet(command.Context(), func(_ *transport.Pool, fleet []replica.FleetNode) error {
			report := statuspage.BuildReport(fleet)
			if flags.isJSON() {
				return jsonl.WriteLine(command.OutOrStdout(), report)
			}
			return printFleet(command.OutOrStdout(), report)
		})
	}
	return command
}

func printFleet(output io.Writer, report statuspage.Report) error {
	fmt.Fprintf(output, "cluster %s, writer %s, epoch %d, cursor %d, %d keys\n\n",
		cmp.Or(report.ClusterID, "none"), quoteUnprintable(cmp.Or(report.Writer, "none")), report.Epoch, report.Cursor, report.KeyCount)
	nodes := report.Nodes
	silentCount := len(slices.DeleteFunc(slices.Clone(nodes), func(node statuspage.Row) bool { return node.SilentSeconds == 0 }))
	if silentCount > maxListedNameCount {
		printRegionSummaries(output, "silent", nodes[:silentCount])
		nodes = nodes[silentCount:]
	}
	printRegionSummaries(output, "expired", report.Expired)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tNODE\tROLE\tSTATE\tCURSOR\tLAG\tUPSTREAM\tADDRESS\tDETAIL")
	for _, node := range nodes {
		cursor, lag := "-", "-"
		if node.IsReachable() {
			cursor = fmt.Sprint(node.Cursor)
		}
		if node.Upstream != "" {
			lag = fmt.Sprintf("%.0fms", node.LagMS)
		}
		cells := []string{node.Region, node.Name, node.Role, node.State, cursor, lag, cmp.Or(node.Upstream, "-"), node.Address, node.Detail}
		for i, cell := range cells {
			cells[i] = quoteUnprintable(cell)
		}
		cells[1] = strings.Repeat("  ", node.Depth) + cells[1]
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	return printAgents(output, report)
}

// printAgents prints nothing for a cluster without agents.
func printAgents(output io.Writer, report statuspage.Report) error {
	const maxRowCount = 20
	if len(report.AgentCounts) == 0 {
		return nil
	}
	var counts []string
	for _, state := range slices.Sorted(maps.Keys(report.AgentCounts)) {
		counts = append(counts, fmt.Sprint(report.AgentCounts[state], " ", quoteUnprintable(state)))
	}
	fmt.Fprintf(output, "\nagents: %s\n", strings.Join(counts, ", "))
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if len(report.Agents) > 0 {
		fmt.Fprintln(table, "REGION\tAGENT\tSTATE\tNODE\tREASON")
	}
	for _, agent := range report.Agents[:min(len(report.Agents), maxRowCount)] {
		cells := []string{agent.Region, agent.Name, agent.State, agent.Node, agent.Reason}
		for i, cell := range cells {
			cells[i] = quoteUnprintable(cell)
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	if len(report.Agents) > maxRowCount {
		fmt.Fprintln(table, "--output json lists more")
	}
	return table.Flush()
}

// printRegionSummaries prints one line for each region of rows, which are in state.
func printRegionSummaries(output io.Writer, state string, rows []statuspage.Row) {
	for _, summary := range statuspage.SummarizeRegions(rows) {
		fmt.Fprintf(output, "%s: %s\n", state, quoteUnprintable(summary.String()))
	}
}

// runWithFleet calls run with the result of replica.WalkFleet, and every other endpoint.
func (f *clientFlags) runWithFleet(ctx context.Context, run func(*transport.Pool, []replica.FleetNode) error) error {
	return f.runWithEndpoints(ctx, func(pool *transport.Pool, start *peerpb.NodeStatus, endpoints []replica.FleetNode) error {
		fleet := replica.WalkFleet(ctx, pool, start)
		if err := getFleetDenial(fleet); err != nil {
			return err
		}
		return run(pool, appendEndpoints(fleet, endpoints))
	})
}

// appendEndpoints appends each of endpoints that the walk of fleet has not probed.
func appendEndpoints(fleet, endpoints []replica.FleetNode) []replica.FleetNode {
	probed, _ := replica.SplitExpired(fleet)
	for _, endpoint := range endpoints {
		hasAddress := func(node replica.FleetNode) bool { return node.Peer.GetAddress() == endpoint.Peer.Address }
		if slices.ContainsFunc(probed, hasAddress) {
			continue
		}
		if endpoint.Err != nil && !slices.ContainsFunc(fleet, hasAddress) {
			endpoint.Err = fmt.Errorf("%s; no member has this address, so drop it from --endpoint if its node is gone", rpc.DescribeError(endpoint.Err))
		}
		fleet, probed = append(fleet, endpoint), append(probed, endpoint)
	}
	return fleet
}

// getFleetDenial returns an error if no node of fleet has answered, and one has denied the caller.
func getFleetDenial(fleet []replica.FleetNode) (denial error) {
	for _, node := range fleet {
		if node.Err == nil {
			return nil
		}
		if status.Code(node.Err) == codes.PermissionDenied {
			denial = fmt.Errorf("node %s: %s", node.Peer.Address, rpc.DescribeError(node.Err))
		}
	}
	return denial
}

// runWithEndpoints probes every endpoint. start is the most advanced one in the cluster of the first that answers.
func (f *clientFlags) runWithEndpoints(ctx context.Context, run func(pool *transport.Pool, start *peerpb.NodeStatus, endpoints []replica.FleetNode) error) error {
	network, err := f.loadNetwork()
	if err != nil {
		return err
	}
	nodes, err := f.resolveNodes()
	if err != nil {
		return err
	}
	pool := transport.NewPool(network)
	defer pool.Close()
	endpoints := f.probeEndpoints(ctx, pool, nodes)
	var start *peerpb.NodeStatus
	for _, endpoint := range endpoints {
		isSameCluster := len(start.GetClusterId()) == 0 || bytes.Equal(start.ClusterId, endpoint.Status.GetClusterId())
		if start == nil || isSameCluster && endpoint.Status.GetHead().GetIndex() > start.Head.GetIndex() {
			start = endpoint.Status
		}
	}
	if start == nil {
		return fmt.Errorf("endpoint %s: %s", endpoints[0].Peer.Address, rpc.DescribeError(endpoints[0].Err))
	}
	return run(pool, start, endpoints)
}

// probeEndpoints probes nodes concurrently. One that answers is identified by its
// advertised address, which may differ from the one that was dialed.
func (f *clientFlags) probeEndpoints(ctx context.Context, pool *transport.Pool, nodes []devcluster.NodeSpec) []replica.FleetNode {
	ctx, cancel := f.withTimeout(ctx)
	defer cancel()
	endpoints := make([]replica.FleetNode, len(nodes))
	var probes sync.WaitGroup
	for index, node := range nodes {
		probes.Go(func() {
			var status *peerpb.NodeStatus
			err := pool.WaitForLookup(ctx, node.Address)
			if err == nil {
				err = pool.TryEachIP(ctx, node.Address, func() (err error) {
					status, err = replica.ProbeAddress(ctx, pool, node.Address, &peerpb.ProbeRequest{})
					return err
				})
			}
			if err == nil {
				pool.LimitLookups()
			}
			peer := cmp.Or(status.GetPeer(), &peerpb.Peer{Name: node.Name, Region: node.Region, Address: node.Address})
			endpoints[index] = replica.FleetNode{Peer: peer, Status: status, Err: err}
		})
	}
	probes.Wait()
	return endpoints
}
