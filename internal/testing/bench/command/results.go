package command

import (
	"encoding/json"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/testing/bench/report"
)

// newResultCommands returns the commands that process the output of --output json.
func newResultCommands() []*cobra.Command {
	var figureNames []string
	tabulate := newResultCommand("tabulate", "Print the median and the worst of --figures as a Markdown table", func(reports []*report.Report, output io.Writer) error {
		return report.WriteMarkdown(output, reports, figureNames)
	})
	tabulate.Flags().StringSliceVar(&figureNames, "figures", []string{
		"saved_per_s", "worst_over_floor_p50_ms", "worst_over_floor_p99_ms", "worst_over_floor_p99.9_ms", "worst_over_floor_max_ms", "refused_writes", "failed_reads",
	}, "names of the figures")
	return []*cobra.Command{
		tabulate,
		newResultCommand("plot-loss", "Plot latency against packet loss as SVG", func(reports []*report.Report, output io.Writer) error {
			return report.PlotLatencyAgainstLoss(reports).WriteSVG(output)
		}),
		newResultCommand("summarize", "Print the median and range of each figure", func(reports []*report.Report, output io.Writer) error {
			return report.Summarize(reports).WriteText(output)
		}),
		newResultCommand("plot-load", "Plot latency against load as SVG", func(reports []*report.Report, output io.Writer) error {
			return report.PlotLatencyAgainstLoad(reports).WriteSVG(output)
		}),
		newResultCommand("plot-timeline", "Plot latency over time as SVG", func(reports []*report.Report, output io.Writer) error {
			plot, err := report.PlotTimeline(reports)
			if err != nil {
				return err
			}
			return plot.WriteSVG(output)
		}),
	}
}

func newResultCommand(name, summary string, render func([]*report.Report, io.Writer) error) *cobra.Command {
	return &cobra.Command{
		Use:   name + " < RESULTS",
		Short: summary + ", from the output of --output json",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			command.SilenceUsage = true
			var reports []*report.Report
			for decoder := json.NewDecoder(command.InOrStdin()); decoder.More(); {
				reports = append(reports, new(report.Report))
				if err := decoder.Decode(reports[len(reports)-1]); err != nil {
					return fmt.Errorf("result %d: %w", len(reports), err)
				}
			}
			return render(reports, command.OutOrStdout())
		},
	}
}
