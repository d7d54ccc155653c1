// Package command is the command line of tidemark-bench.
package command

import (
	"fmt"
	"runtime/debug"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/packetnet"
)

// NewRoot returns the tidemark-bench command.
func NewRoot() *cobra.Command {
	var options options
	var help strings.Builder
	help.WriteString("Runs each scenario on a fresh cluster in network namespaces, and checks every answer.\nSCENARIO is one of these, or a pattern such as 'writer-*':\n\n")
	for _, scenario := range bench.Scenarios {
		fmt.Fprintf(&help, "  %-28s%s\n", scenario.Name, scenario.Summary)
	}
	root := &cobra.Command{
		Use:  "tidemark-bench SCENARIO...",
		Long: help.String(),
		Example: "  tidemark-bench main --loss 0,0.1,1\n" +
			"  tidemark-bench throughput contention --system tidemark,etcd,nats --repeats 3 --output json > results.jsonl",
		Args:              cobra.MinimumNArgs(1),
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, scenarioNames []string) error {
			command.SilenceUsage = true
			plan, err := options.buildPlan(scenarioNames)
			if err != nil {
				return err
			}
			if options.manifestPath == "" {
				if err := packetnet.IsolateProcess(); err != nil {
					return err
				}
			}
			debug.SetGCPercent(bench.GeneratorGCPercent)
			return plan.executeRuns(command.Context(), command.OutOrStdout())
		},
	}
	options.addFlags(root.Flags())
	root.AddCommand(append(newResultCommands(), newHardwareCommand(), newHeavyClientCommand(), newMirrorWorkerCommand())...)
	return root
}
