package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
)

func addFleetRegionsFlag(command *cobra.Command) *[]string {
	return command.Flags().StringSlice("fleet-regions", nil, "wait only for the nodes of these `regions`")
}

func newFleetWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait [CURSOR]",
		Short: "Wait until no node can answer a read from before a cursor",
		Long: `Wait until no node can answer a read from before CURSOR, or without a write or permission change that was
saved before the command began. At --timeout it names the nodes in doubt, and exits with status 6.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, regions := addClientFlags(command), addFleetRegionsFlag(command)
	flags.addClusterFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var cursor uint64
		if len(arguments) == 1 {
			if cursor, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
				return newUsageError("CURSOR is %q, expected a decimal number", arguments[0])
			}
		}
		return flags.runWithClient(func(c *client.Client) error {
			ctx, cancel := flags.withTimeout(command.Context())
			defer cancel()
			if len(arguments) == 0 {
				status, err := c.GetStatus(ctx)
				if err != nil {
					return err
				}
				cursor = status.Cursor
			}
			confirmation, err := c.WaitFleet(ctx, cursor, *regions...)
			if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
				return err
			}
			return flags.reportConfirmation(command.OutOrStdout(), "", confirmation, err)
		})
	}
	return command
}

// confirmationReport is the JSON output of a confirmation.
type confirmationReport struct {
	Outcome        string   `json:"outcome,omitzero"`
	Cursor         uint64   `json:"cursor"`
	ConfirmedCount int      `json:"confirmed_count"`
	Fenced         []string `json:"fenced"`
	Unconfirmed    []string `json:"unconfirmed"`
	incrementReport
}

// reportConfirmation gives waitError, which is nil or client.ErrUnconfirmed, its exit status. outcome is empty without a write.
func (f *clientFlags) reportConfirmation(output io.Writer, outcome string, confirmation client.Confirmation, waitError error) error {
	if waitError != nil {
		waitError = exitError{status: exitUnconfirmed, err: errors.New(quoteUnprintable(waitError.Error()))}
	}
	increments := newIncrementReport(confirmation.Values)
	if f.isJSON() {
		return errors.Join(waitError, jsonl.WriteLine(output, confirmationReport{
			Outcome: outcome, Cursor: confirmation.Cursor, ConfirmedCount: confirmation.ConfirmedCount,
			Fenced: confirmation.Fenced, Unconfirmed: confirmation.Unconfirmed, incrementReport: increments,
		}))
	}
	if outcome != "" {
		fmt.Fprintln(output, increments.formatValues()+outcome, "at cursor", confirmation.Cursor)
	}
	nodeCount := confirmation.ConfirmedCount + len(confirmation.Fenced) + len(confirmation.Unconfirmed)
	if nodeCount == 0 {
		return waitError // The node gave no result.
	}
	_, err := fmt.Fprintf(output, "%d of %d nodes confirmed cursor %d\n", confirmation.ConfirmedCount, nodeCount, confirmation.Cursor)
	for _, name := range confirmation.Fenced {
		fmt.Fprintln(output, "fenced:", quoteUnprintable(name))
	}
	for _, name := range confirmation.Unconfirmed {
		fmt.Fprintln(output, "unconfirmed:", quoteUnprintable(name))
	}
	return errors.Join(waitError, err)
}
