package cli

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/batch"
)

func newWatchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "watch [PREFIX]",
		Short: "Follow the changes under a prefix",
		Long: `Print each saved change under PREFIX, in order, and a status whenever the watch becomes live or stale.
The watch resumes by itself after a failover and runs until it is interrupted. --timeout bounds only its start.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command)
	flags.addClusterFlag(command)
	fromCursor := command.Flags().Uint64("from-cursor", 0, "start with the first change after this `cursor` (default: the node's current cursor)")
	withAuthors := command.Flags().Bool("authors", false, "also print the time and the author of each change")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("from-cursor") {
			*fromCursor = max(*fromCursor, batch.Genesis.Cursor) // An explicit 0 asks for all history.
		}
		err := flags.runWithClient(func(c *client.Client) error {
			return printUpdates(command, flags, c, getPrefixArgument(arguments), *fromCursor, *withAuthors)
		})
		if command.Context().Err() != nil {
			return nil // An interrupt is the normal end.
		}
		return err
	}
	return command
}

func printUpdates(command *cobra.Command, flags *clientFlags, c *client.Client, prefix string, fromCursor uint64, withAuthors bool) error {
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	startTimer := time.AfterFunc(flags.timeout, func() { cancel(flags.newTimeoutError()) })
	defer startTimer.Stop()

	output := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize)
	watch, printEvent, printState := c.Watch, printEventText, printStateText
	if withAuthors {
		watch, printEvent = c.WatchWithAuthors, printAuthoredEventText
	}
	if flags.isJSON() {
		watch, printEvent, printState = c.WatchWithAuthors, printEventJSON, printStateJSON
	}
	var previous *client.Header
	for update, err := range watch(ctx, prefix, fromCursor) {
		if err != nil {
			return err
		}
		if update.ClusterID != "" {
			startTimer.Stop()
		}
		// output keeps its first error, which Flush returns.
		for _, event := range update.Events {
			_ = printEvent(output, event)
		}
		// The state follows the events, because a reader may resume from its cursor.
		if previous == nil || update.Stale != previous.Stale || update.StaleReason != previous.StaleReason {
			_ = printState(output, update.Header)
			previous = &update.Header
		}
		if err := output.Flush(); err != nil {
			return err
		}
	}
	return nil
}

// changeReport is the JSON output of a put or a delete.
type changeReport struct {
	Type string `json:"type"`
	jsonl.Record
}

func newChangeReport(event client.Event) changeReport {
	if event.Deleted {
		return changeReport{"delete", jsonl.Record{Key: jsonl.EncodeKey(event.Key)}}
	}
	return changeReport{"put", jsonl.Record{Key: jsonl.EncodeKey(event.Key), Value: jsonl.EncodeValue(event.Value)}}
}

// eventReport is the JSON output of an event.
type eventReport struct {
	changeReport
	Version uint64    `json:"version,omitzero"`
	Cursor  uint64    `json:"cursor"`
	Author  string    `json:"author"`
	Time    time.Time `json:"time,omitzero"`
}

func newEventReport(event client.Event) *eventReport {
	report := &eventReport{changeReport: newChangeReport(event), Cursor: event.Cursor, Author: event.Author, Time: event.Time}
	if !event.Deleted {
		report.Version = event.Cursor
	}
	return report
}

func printEventJSON(output io.Writer, event client.Event) error {
	return jsonl.WriteLine(output, newEventReport(event))
}

func printEventText(output io.Writer, event client.Event) error {
	_, err := fmt.Fprintf(output, "%d\t%s\n", event.Cursor, describeChange(event))
	return err
}

// printAuthoredEventText prints "-" for an empty author.
func printAuthoredEventText(output io.Writer, event client.Event) error {
	const timeLayout = "2006-01-02T15:04:05.000000000Z07:00" // A rounded time would precede its change in --until and --to-time.
	_, err := fmt.Fprintf(output, "%d\t%s\t%s\t%s\n", event.Cursor, event.Time.Format(timeLayout), quoteUnprintable(cmp.Or(event.Author, "-")), describeChange(event))
	return err
}

func describeChange(event client.Event) string {
	if event.Deleted {
		return "delete\t" + quoteUnprintable(event.Key)
	}
	return "put\t" + quoteUnprintable(event.Key) + "\t" + quoteUnprintable(string(event.Value))
}

func printStateJSON(output io.Writer, header client.Header) error {
	return jsonl.WriteLine(output, struct {
		Type   string `json:"type"`
		State  string `json:"state"`
		Reason string `json:"reason"`
		Cursor uint64 `json:"cursor"`
	}{"status", getStateName(header), header.StaleReason, header.Cursor})
}

func printStateText(output io.Writer, header client.Header) error {
	_, err := fmt.Fprintf(output, "%d\t%s\t%s\n", header.Cursor, getStateName(header), quoteUnprintable(header.StaleReason))
	return err
}

func getStateName(header client.Header) string {
	if header.Stale {
		return "stale"
	}
	return "live"
}
