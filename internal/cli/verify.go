package cli

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare state digests across the fleet",
		Long: `Have every endpoint and every node of the relay tree recompute its state digest, and compare
its position with the voters' journal. Exits with 1 if a node differs, lags or does not answer.
A replica that has lost its upstream is not in the tree, so it is checked only if it is an endpoint.
--timeout bounds only the first contact, because a scan takes time in proportion to the data.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	withValues := command.Flags().Bool("values", false, "also read every value and check its hash; corrupt ones are then repaired")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithFleet(command.Context(), func(pool *transport.Pool, fleet []replica.FleetNode) error {
			return printFindings(command.OutOrStdout(), flags.isJSON(), replica.VerifyFleet(command.Context(), pool, fleet, *withValues))
		})
	}
	return command
}

// printFindings returns an error if a node is not shown to agree with the voters.
func printFindings(output io.Writer, asJSON bool, findings []replica.Finding) (err error) {
	failedCount := 0
	for _, finding := range findings {
		if finding.Verdict != replica.VerdictAgrees && finding.Verdict != replica.VerdictIncomplete {
			failedCount++
		}
	}
	if asJSON {
		err = jsonl.WriteLine(output, map[string]any{"consistent": failedCount == 0, "nodes": findings})
	} else {
		table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "NODE\tREGION\tCURSOR\tDIGEST\tRESULT")
		for _, finding := range findings {
			result := string(finding.Verdict)
			if finding.Detail != "" {
				result += ": " + finding.Detail
			}
			fmt.Fprintf(table, "%s\t%s\t%d\t%s\t%s\n",
				quoteUnprintable(finding.Name), quoteUnprintable(finding.Region), finding.Cursor, finding.Digest, quoteUnprintable(result))
		}
		err = table.Flush()
	}
	if err == nil && failedCount > 0 {
		err = fmt.Errorf("%d of %d nodes differ, lag or do not answer", failedCount, len(findings))
	}
	return err
}
