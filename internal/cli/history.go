package cli

import (
	"bufio"
	"context"
	"io"
	"iter"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "history KEY",
		Short: "Print who changed a key or a prefix, and when",
		Long: `Print the saved changes of KEY, newest first, each with its cursor, time and author. They include every write
that was saved before the command began, unless --allow-stale, --max-staleness or --at-cursor asks for less.
A TIME is a duration before now, such as 2h, or in RFC 3339, such as 2027-01-08T12:00:00Z.`,
		Example: "  tidemark history policy/billing\n  tidemark history policy/ --prefix --since 2h",
		Args:    cobra.ExactArgs(1),
	}
	flags, allowsStale := addReadFlags(command), addAllowStaleFlag(command)
	var query client.HistoryQuery
	command.Flags().BoolVar(&query.IsPrefix, "prefix", false, "take KEY as a prefix")
	command.Flags().Uint64Var(&query.AfterCursor, "from-cursor", 0, "print only the changes after this `cursor`")
	command.Flags().Uint64Var(&query.ThroughCursor, "to-cursor", 0, "print only the changes up to this `cursor`")
	command.Flags().Func("since", "print only the changes from this `TIME` on", newTimeParser(&query.Since))
	command.Flags().Func("until", "print only the changes up to this `TIME`", newTimeParser(&query.Until))
	command.Flags().Uint32Var(&query.PageSize, "limit", 0, "print at most this `number` of changes (default: all)")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("to-cursor") && query.ThroughCursor == 0 {
			return newUsageError("--to-cursor is 0, expected at least 1, the cursor of an empty store")
		}
		query.Key = arguments[0]
		flags.defaultToLinearizable(*allowsStale)
		return flags.runWithClient(func(c *client.Client) error { return printHistory(command, flags, c, query) })
	}
	return command
}

func newTimeParser(result *time.Time) func(string) error {
	return func(text string) error {
		age, err := time.ParseDuration(text)
		if err == nil {
			*result = time.Now().Add(-age.Abs())
			return nil
		}
		*result, err = time.Parse(time.RFC3339, text)
		return err
	}
}

// printHistory prints at most query.PageSize changes, unless that is 0.
func printHistory(command *cobra.Command, flags *readFlags, c *client.Client, query client.HistoryQuery) error {
	output, printEvent := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize), printAuthoredEventText
	if flags.isJSON() {
		printEvent = printHistoryEventJSON
	}
	remainingCount := math.MaxInt
	if query.PageSize != 0 {
		remainingCount = int(query.PageSize)
	}
	pages := limitEachPage(command.Context(), flags, c, func(ctx context.Context) iter.Seq2[client.HistoryPage, error] {
		return c.ListHistory(ctx, query, flags.getReadOptions()...)
	})
	hasStaleNotice := false
	for page, err := range pages {
		if err != nil {
			return err
		}
		if page.Stale && !hasStaleNotice {
			hasStaleNotice = true
			command.PrintErrf("the history lacks any change after %s\n", describeHeader(page.Header))
		}
		events := page.Events[:min(len(page.Events), remainingCount)]
		for _, event := range events {
			_ = printEvent(output, event) // output keeps its first error, which Flush returns.
		}
		remainingCount -= len(events)
		if err := output.Flush(); err != nil || remainingCount == 0 {
			return err
		}
		if page.TrimCursor != 0 {
			command.PrintErrf("the history ends here: no voter that answered has the changes at cursor %d\n", page.TrimCursor)
		}
	}
	return nil
}

// printHistoryEventJSON gives a delete a version too.
func printHistoryEventJSON(output io.Writer, event client.Event) error {
	report := newEventReport(event)
	report.Version = event.Cursor
	return jsonl.WriteLine(output, report)
}

func newPurgeHistoryCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "purge-history",
		Short: "Erase all earlier changes from every node, to remove a deleted secret",
		Long: `Erase the history of every key up to now, from the voters' archives and from every node's store. Current values stay.
This cannot be undone: history, revert, watches and reads at a cursor no longer reach the erased changes.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			response, err := voters.PurgeHistory(ctx, &peerpb.PurgeHistoryRequest{})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"purged_cursor", response.Cursor}})
		})
	}
	return command
}
