package cli

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"unicode/utf8"

	"github.com/aymanbagabas/go-udiff"
	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/changeset"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
)

func newDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "diff DIRECTORY --prefix PREFIX",
		Short: "Show what apply would change",
		Long: `Print a unified diff from the keys under PREFIX to the files of DIRECTORY. The output is empty if no key differs.

` + treeHelp,
		Example: "  tidemark diff policies --prefix policy/ --prune",
	}
	flags, tree := addClientFlags(command), addTreeFlags(command)
	flags.addClusterFlag(command)
	tree.KeepsPrevious = true
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return tree.runWithPlan(command, flags, arguments[0], func(_ *client.Client, plan changeset.TreePlan) error {
			output, printChange := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize), printUnifiedDiff
			if flags.isJSON() {
				printChange = printDiffJSON
			}
			for _, change := range plan.Changes {
				printChange(output, change) // output keeps its first error, which Flush returns.
			}
			err := output.Flush()
			if !flags.isJSON() {
				command.PrintErrf("%d to put and %d to delete, at cursor %d\n", len(plan.Changes)-plan.CountDeletes(), plan.CountDeletes(), plan.Base.Cursor)
			}
			return err
		})
	}
	return command
}

func printDiffJSON(output io.Writer, change changeset.Change) {
	report := struct {
		changeReport
		Previous *recordReport `json:"previous,omitzero"`
	}{changeReport: newChangeReport(client.Event{Key: change.Key, Value: change.Value, Deleted: change.IsDelete()})}
	if change.Version != 0 {
		report.Previous = new(newRecordReport(*change.Previous))
	}
	_ = jsonl.WriteLine(output, report)
}

func printUnifiedDiff(output io.Writer, change changeset.Change) {
	const absentLabel = "/dev/null"
	oldLabel, newLabel := absentLabel, absentLabel
	if change.Version != 0 {
		oldLabel = fmt.Sprintf("%s\tversion %d%s", quoteUnprintable(change.Key), change.Version, describeLifetime(*change.Previous))
	}
	if !change.IsDelete() {
		newLabel = quoteUnprintable(change.Key)
	}
	fmt.Fprintf(output, "--- %s\n+++ %s\n", oldLabel, newLabel)
	oldText, newText := string(change.Previous.Value), string(change.Value)
	if isBinary(oldText) || isBinary(newText) {
		fmt.Fprintf(output, "binary value of %d bytes, previously %d\n", len(newText), len(oldText))
		return
	}
	_, hunks, hasHunks := strings.Cut(udiff.Unified("", "", oldText, newText), "\n@@")
	if !hasHunks {
		return
	}
	for line := range strings.SplitSeq("@@"+strings.TrimSuffix(hunks, "\n"), "\n") {
		// A line with a control character other than a tab is quoted, after its marker.
		if visible := strings.ReplaceAll(line, "\t", " "); quoteUnprintable(visible) != visible {
			line = line[:1] + quoteUnprintable(line[1:])
		}
		fmt.Fprintln(output, line)
	}
}

func isBinary(value string) bool { return !utf8.ValidString(value) || strings.Contains(value, "\x00") }
