package cli

import (
	"bufio"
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
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if command.Flags().Changed("from-cursor") {
			*fromCursor = max(*fromCursor, batch.Genesis.Cursor) // An explicit 0 asks for all history.
		}
		err := flags.runWithClient(func(c *client.Client) error {
			return printUpdates(command, flags, c, getPrefixArgument(arguments), *fromCursor)
		})
		if command.Context().Err() != nil {
			return nil // An interrupt is the normal end.
		}
		return err
	}
	return command
}

func printUpdates(command *cobra.Command, flags *clientFlags, c *client.Client, prefix string, fromCursor uint64) error {
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	startTimer := time.AfterFunc(flags.timeout, func() { cancel(flags.newTimeoutError()) })
	defer startTimer.Stop()

	output := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize)
	printEvent, printState := printEventText, printStateText
	if flags.isJSON() {
		printEvent, printState = printEventJSON, printStateJSON
	}
	var previous *client.Header
	for update, err := range c.Watch(ctx, prefix, fromCursor) {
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

func printEventJSON(output io.Writer, event client.Event) error {
	report := struct {
		Type string `json:"type"`
		jsonl.Record
		Version uint64 `json:"version,omitzero"`
		Cursor  uint64 `json:"cursor"`
	}{Type: "delete", Record: jsonl.Record{Key: jsonl.EncodeKey(event.Key)}, Cursor: event.Cursor}
	if !event.Deleted {
		report.Type, report.Value, report.Version = "put", jsonl.EncodeValue(event.Value), event.Cursor
	}
	return jsonl.WriteLine(output, &report)
}

func printEventText(output io.Writer, event client.Event) (err error) {
	if event.Deleted {
		_, err = fmt.Fprintf(output, "%d\tdelete\t%s\n", event.Cursor, quoteUnprintable(event.Key))
	} else {
		_, err = fmt.Fprintf(output, "%d\tput\t%s\t%s\n", event.Cursor, quoteUnprintable(event.Key), quoteUnprintable(string(event.Value)))
	}
	return err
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
