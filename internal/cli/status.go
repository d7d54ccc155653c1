package cli

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/stage"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Describe one node, and what delays its writes",
		Args:  cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithClient(func(c *client.Client) error {
			ctx, cancel := flags.withTimeout(command.Context())
			defer cancel()
			status, err := c.GetStatus(ctx)
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), append(listStatusFields(status), listDiagnosisFields(status, flags.isJSON())...))
		})
	}
	return command
}

// field is one named value of a report.
type field struct {
	name  string
	value any
}

// warningList is an array in JSON, and one line of text.
type warningList []string

func (w warningList) String() string { return strings.Join(w, " | ") }

func listStatusFields(status *api.NodeStatus) []field {
	fields := []field{
		{"name", status.Name}, {"role", status.Role}, {"region", status.Region},
		{"state", status.State}, {"reason", status.Reason},
		{"serving", status.Serving}, {"complete", status.Complete}, {"admitted", status.Admitted},
		{"cursor", status.Cursor}, {"epoch", status.Epoch}, {"writer", status.Writer},
		{"trim_cursor", status.TrimCursor}, {"upstream", status.Upstream},
		{"key_count", status.KeyCount}, {"cluster_id", status.ClusterId}, {"version", status.Version},
		{"phase", status.Phase}, {"rollback_protection", status.RollbackProtection},
		{"mirror_count", status.MirrorCount}, {"mirror_lease_count", status.MirrorLeaseCount},
	}
	if status.TotalBytes > 0 {
		fields = append(fields, field{"copied_bytes", status.CopiedBytes}, field{"total_bytes", status.TotalBytes}, field{"seconds_left", math.Ceil(status.SecondsLeft)})
	}
	if len(status.Warnings) > 0 {
		fields = append(fields, field{"warnings", warningList(status.Warnings)})
	}
	return fields
}

// listDiagnosisFields gives each bottleneck a line of its own, unless asJSON.
func listDiagnosisFields(status *api.NodeStatus, asJSON bool) []field {
	durations, stages := map[stage.Stage]time.Duration{}, []map[string]any{}
	for _, s := range status.WriteStages {
		durations[stage.Stage(s.Name)] = time.Duration(s.MeanMs * float64(time.Millisecond))
		stages = append(stages, map[string]any{"name": s.Name, "mean_ms": s.MeanMs})
	}
	fields, bottlenecks := []field{{"write_stages", stage.FormatDurations(durations)}}, []map[string]string{}
	for _, b := range status.Bottlenecks {
		fields = append(fields, field{"bottleneck", b.Description})
		bottlenecks = append(bottlenecks, map[string]string{"kind": b.Kind, "node": b.Node, "peer": b.Peer, "description": b.Description})
	}
	if asJSON {
		return []field{{"write_stages", stages}, {"bottlenecks", bottlenecks}}
	}
	return fields
}

// printFields prints one JSON object, or a line for each field that is not empty.
func printFields(output io.Writer, asJSON bool, fields []field) error {
	if asJSON {
		object := map[string]any{}
		for _, field := range fields {
			object[field.name] = field.value
		}
		return jsonl.WriteLine(output, object)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, field := range fields {
		if field.value != "" {
			fmt.Fprintf(table, "%s\t%s\n", field.name, quoteUnprintable(fmt.Sprint(field.value)))
		}
	}
	return table.Flush()
}
