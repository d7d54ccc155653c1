package cli

import (
	"errors"
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/node/statuspage"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/transport"
)

func newVerifyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "verify",
		Short: "Compare state digests across the fleet",
		Long: `Have every endpoint and every member of the roster recompute its state digest, and compare
its position with the voters' journal. Exits with 1 if a node differs, lags, does not answer or has expired.
--timeout bounds only the first contact, because a scan takes time in proportion to the data.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	withValues := command.Flags().Bool("values", false, "also read every value and check its hash; corrupt ones are then repaired")
	acceptsExpired := command.Flags().Bool("accept-expired", false, "succeed although expired nodes are not checked, and may serve old data")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithFleet(command.Context(), func(pool *transport.Pool, fleet []replica.FleetNode) error {
			nodes, expired := replica.SplitExpired(fleet)
			findings := replica.VerifyFleet(command.Context(), pool, nodes, *withValues)
			return printFindings(command.OutOrStdout(), flags.isJSON(), findings, statuspage.DescribeExpired(expired), *acceptsExpired)
		})
	}
	return command
}

// summarizeUnreachable prints the unreachable nodes by region if there are many, and returns the findings that it has not printed.
func summarizeUnreachable(output io.Writer, findings []replica.Finding) (others []replica.Finding) {
	var unreachable []statuspage.Row
	for _, finding := range findings {
		if finding.Verdict == replica.VerdictUnreachable {
			unreachable = append(unreachable, statuspage.Row{Name: finding.Name, Region: finding.Region})
		} else {
			others = append(others, finding)
		}
	}
	if len(unreachable) <= maxListedNameCount {
		return findings
	}
	printRegionSummaries(output, string(replica.VerdictUnreachable), unreachable)
	return others
}

// printFindings returns an error if a node is not shown to agree with the voters.
func printFindings(output io.Writer, asJSON bool, findings []replica.Finding, expired []statuspage.Row, acceptsExpired bool) (err error) {
	failedCount := 0
	for _, finding := range findings {
		if finding.Verdict != replica.VerdictAgrees && finding.Verdict != replica.VerdictIncomplete {
			failedCount++
		}
	}
	hasUnchecked := len(expired) > 0 && !acceptsExpired
	if asJSON {
		err = jsonl.WriteLine(output, map[string]any{"consistent": failedCount == 0 && !hasUnchecked, "nodes": findings, "expired": expired})
	} else {
		printRegionSummaries(output, "expired, not checked", expired)
		findings := summarizeUnreachable(output, findings)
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
	} else if err == nil && hasUnchecked {
		err = errors.New("expired nodes were not checked, and may serve old data; reconnect or remove them, or pass --accept-expired")
	}
	return err
}
