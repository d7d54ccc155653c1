package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/dev/topology"
)

const (
	samplePolicyKey   = "policy/checkout/payments"
	samplePolicyValue = `{"allow":["POST /charge"]}`
)

func printNodes(output io.Writer, nodes []devcluster.NodeSpec) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tSTATUS PAGE")
	for _, node := range nodes {
		fmt.Fprintf(table, "%s\t%s\thttp://%s/\n", node.Name, node.Address, node.HTTPAddress)
	}
	table.Flush()
}

// regionReader reads from the newest node of one region.
type regionReader struct {
	node     devcluster.NodeSpec
	client   *client.Client
	servedAt time.Time
}

// showSamplePolicy writes one record into an empty cluster, and prints when each region served it and when the fleet had confirmed it.
func showSamplePolicy(ctx context.Context, output io.Writer, cluster *devcluster.Cluster) error {
	const emptyCursor = 1
	readers := make(map[string]*regionReader)
	for _, node := range cluster.GetNodes() {
		readers[node.Region] = &regionReader{node: node}
	}
	for _, reader := range readers {
		var err error
		if reader.client, err = client.New(client.Options{Endpoints: []string{reader.node.Address}, GetConnections: 1}); err != nil {
			return err
		}
		defer reader.client.Close()
		if result, err := reader.client.Get(ctx, samplePolicyKey); err != nil || result.Cursor != emptyCursor {
			return err
		}
	}

	regions := cluster.GetTopology()
	publisher := readers[regions.PreferredWriterRegion].client
	// A node's first confirmation also opens the connections that carry the reports.
	if _, err := publisher.WaitFleet(ctx, emptyCursor); err != nil {
		return err
	}

	group, ctx := errgroup.WithContext(ctx)
	for _, reader := range readers {
		group.Go(func() error {
			_, err := reader.client.Get(ctx, samplePolicyKey, client.WithMinCursor(emptyCursor+1))
			reader.servedAt = time.Now()
			return err
		})
	}
	var confirmation client.Confirmation
	var confirmedAfter time.Duration
	sentAt := time.Now()
	group.Go(func() (err error) {
		put := client.NewPut(samplePolicyKey, []byte(samplePolicyValue))
		confirmation, err = publisher.TransactAndWaitFleet(ctx, client.Transaction{Operations: []client.Operation{put}})
		confirmedAfter = time.Since(sentAt)
		return err
	})
	if err := group.Wait(); err != nil {
		return fmt.Errorf("write the sample policy: %w", err)
	}
	printServeTimes(output, regions, readers, sentAt)
	fmt.Fprintf(output, "\nAfter %d ms the publisher knew that all %d nodes enforce it.\n", confirmedAfter.Milliseconds(), confirmation.ConfirmedCount)
	return nil
}

func printServeTimes(output io.Writer, regions topology.Topology, readers map[string]*regionReader, sentAt time.Time) {
	origin := regions.PreferredWriterRegion
	fmt.Fprintf(output, "\nWrote %s in %s. The floor is the least time that the delays allow.\n\n", samplePolicyKey, origin)
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "REGION\tSERVED AFTER\tFLOOR")
	for _, region := range regions.Regions {
		if reader := readers[region]; reader != nil {
			fmt.Fprintf(table, "%s\t%3d ms\t%3d ms\n", region, reader.servedAt.Sub(sentAt).Milliseconds(), regions.GetFloor(origin, region).Milliseconds())
		}
	}
	table.Flush()
}

func printNextCommands(output io.Writer, regions topology.Topology) {
	program := os.Args[0]
	if strings.Contains(program, "go-build") {
		program = "go run ./cmd/tidemark" // That command deletes the executable when it exits.
	}
	region := regions.Voters[len(regions.Voters)-1]
	fmt.Fprint(output, "\nThe cluster is ready. Try these in another terminal; Ctrl-C here stops it.\n\n")
	for _, arguments := range []string{
		"get " + samplePolicyKey + " --region " + region,
		"watch policy/ --region " + region,
		"put policy/search/index '{\"allow\":[]}' --wait-fleet",
		"dev fault isolate " + region,
		"fleet wait --timeout 3s",
		"dev fault heal",
		"dev fault fail-sync writer",
		"dev add-replica --region " + region,
		"check --faults",
	} {
		fmt.Fprintf(output, "  %s %s\n", program, arguments)
	}
	fmt.Fprintln(output)
}
