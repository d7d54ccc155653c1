package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/replica/roster"
)

// summaryNameCount is the number of names beside the counts of a summary.
const summaryNameCount = 3

// addFleetFlags registers the flags of a confirmation, and returns the value of --fleet-regions.
func (f *clientFlags) addFleetFlags(command *cobra.Command) *[]string {
	command.Flags().BoolVar(&f.acceptsExpired, "accept-expired", false, "let the confirmation succeed although it reports expired nodes or agents, which may serve old data")
	return command.Flags().StringSlice("fleet-regions", nil, "wait only for the nodes of these `regions`")
}

func newFleetWaitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "wait [CURSOR]",
		Short: "Wait until no node can answer a read from before a cursor",
		Long: `Wait until no node can answer a read from before CURSOR, or without a write or permission change that was
saved before the command began. At --timeout it names the nodes in doubt, and exits with status 6.

A node that stays silent expires, and is no longer waited for. It may still serve the earlier state, so the status
is then 6 too, except with --accept-expired. Without --timeout, the command waits for as long as an expiry can take.

It also waits for every mirror that has a lease and lacks a change, and for every agent whose consumers have not activated it.
With --prefix, only the mirrors and agents that hold such a key count.`,
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addClientFlags(command)
	regions := flags.addFleetFlags(command)
	prefixes := command.Flags().StringArray("prefix", nil, "of the mirrors and agents, wait only for those that hold a key with this `prefix`; repeatable")
	flags.addClusterFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		var cursor uint64
		if len(arguments) == 1 {
			if cursor, err = strconv.ParseUint(arguments[0], 10, 64); err != nil {
				return newUsageError("CURSOR is %q, expected a decimal number", arguments[0])
			}
		}
		return flags.runWithClient(func(c *client.Client) error {
			ctx, cancel := flags.withFleetTimeout(command.Context(), c)
			defer cancel()
			if len(arguments) == 0 {
				status, err := c.GetStatus(ctx)
				if err != nil {
					return err
				}
				cursor = status.Cursor
			}
			confirmation, err := c.WaitFleetForPrefixes(ctx, cursor, *prefixes, *regions...)
			if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
				return err
			}
			return flags.reportConfirmation(command.OutOrStdout(), "", confirmation, err)
		})
	}
	return command
}

// withFleetTimeout is withTimeout for a confirmation. Unless --timeout is given, it uses the cluster's default if that is longer.
func (f *clientFlags) withFleetTimeout(ctx context.Context, c *client.Client) (context.Context, context.CancelFunc) {
	extended := *f
	if !f.flagSet.Changed("timeout") {
		statusContext, cancel := f.withTimeout(ctx)
		defer cancel()
		status, _ := c.GetStatus(statusContext) // If no node answers, the call that follows says so.
		extended.timeout = max(f.timeout, time.Duration(status.GetFleetTimeoutMs())*time.Millisecond)
	}
	return extended.withTimeout(ctx)
}

// confirmationReport is the JSON output of a confirmation.
type confirmationReport struct {
	Outcome        string         `json:"outcome,omitzero"`
	Cursor         uint64         `json:"cursor"`
	ConfirmedCount int            `json:"confirmed_count"`
	Fenced         []string       `json:"fenced"`
	Unconfirmed    []string       `json:"unconfirmed"`
	ExpiredCount   int            `json:"expired_count"`
	Expired        []string       `json:"expired"`
	Regions        []regionReport `json:"regions"`
	// The agents that have not confirmed also count in the fields above.
	AgentCount          int           `json:"agent_count"`
	ConfirmedAgentCount int           `json:"confirmed_agent_count"`
	Agents              []agentReport `json:"agents"`
	incrementReport
}

type agentReport struct {
	Name   string `json:"name"`
	Region string `json:"region"`
	State  string `json:"state"`
	Reason string `json:"reason"`
}

type regionReport struct {
	Region           string `json:"region"`
	FencedCount      int    `json:"fenced_count"`
	ExpiredCount     int    `json:"expired_count"`
	UnconfirmedCount int    `json:"unconfirmed_count"`
}

func newConfirmationReport(outcome string, confirmation client.Confirmation) confirmationReport {
	report := confirmationReport{
		Outcome: outcome, Cursor: confirmation.Cursor, ConfirmedCount: confirmation.ConfirmedCount,
		Fenced: confirmation.Fenced, Unconfirmed: confirmation.Unconfirmed, incrementReport: newIncrementReport(confirmation.Values),
		ExpiredCount: confirmation.ExpiredCount, Expired: confirmation.Expired,
		AgentCount: confirmation.AgentCount, ConfirmedAgentCount: confirmation.ConfirmedAgentCount,
	}
	for _, agent := range confirmation.Agents {
		report.Agents = append(report.Agents, agentReport(agent))
	}
	for _, region := range confirmation.Regions {
		report.Regions = append(report.Regions, regionReport(region))
	}
	return report
}

// convertWaitError gives waitError, which is nil or client.ErrUnconfirmed, its exit status.
func convertWaitError(waitError error) error {
	if waitError == nil {
		return nil
	}
	return exitError{status: exitUnconfirmed, err: errors.New(quoteUnprintable(waitError.Error()))}
}

// reportConfirmation prints confirmation, and returns convertWaitError of waitError. outcome is empty without a write.
func (f *clientFlags) reportConfirmation(output io.Writer, outcome string, confirmation client.Confirmation, waitError error) error {
	waitError = convertWaitError(waitError)
	report := newConfirmationReport(outcome, confirmation)
	if f.isJSON() {
		return errors.Join(waitError, jsonl.WriteLine(output, report))
	}
	if outcome != "" {
		fmt.Fprintln(output, report.formatValues()+outcome, "at cursor", confirmation.Cursor)
	}
	return errors.Join(waitError, printConfirmation(output, confirmation))
}

// printConfirmation prints a few lines, however many nodes have not confirmed.
func printConfirmation(output io.Writer, confirmation client.Confirmation) error {
	var silentCount int
	for _, region := range confirmation.Regions {
		silentCount += region.FencedCount + region.UnconfirmedCount
	}
	nodeCount := confirmation.ConfirmedCount + silentCount + confirmation.ExpiredCount - (confirmation.AgentCount - confirmation.ConfirmedAgentCount)
	if nodeCount == 0 {
		return nil // The node gave no result.
	}
	holders := fmt.Sprintf("%d of %d nodes", confirmation.ConfirmedCount, nodeCount)
	if confirmation.AgentCount > 0 {
		holders += fmt.Sprintf(" and %d of %d agents", confirmation.ConfirmedAgentCount, confirmation.AgentCount)
	}
	_, err := fmt.Fprintf(output, "%s confirmed cursor %d\n", holders, confirmation.Cursor)
	printNodes := func(status string, names []string, getCount func(client.RegionConfirmation) int) {
		if len(names) <= maxListedNameCount || len(confirmation.Regions) == 0 {
			for _, name := range names {
				fmt.Fprintf(output, "%s: %s\n", status, quoteUnprintable(name))
			}
			return
		}
		var counts []string
		for _, region := range confirmation.Regions {
			if getCount(region) > 0 {
				counts = append(counts, fmt.Sprintf("%d in %s", getCount(region), region.Region))
			}
		}
		summary := fmt.Sprintf("%s, such as %s", strings.Join(counts, ", "), strings.Join(names[:summaryNameCount], ", "))
		fmt.Fprintf(output, "%s: %s\n", status, quoteUnprintable(summary))
	}
	printNodes("fenced", confirmation.Fenced, func(r client.RegionConfirmation) int { return r.FencedCount })
	printNodes("unconfirmed", confirmation.Unconfirmed, func(r client.RegionConfirmation) int { return r.UnconfirmedCount })
	printNodes("expired", confirmation.Expired, func(r client.RegionConfirmation) int { return r.ExpiredCount })
	for _, agent := range confirmation.Agents[:min(len(confirmation.Agents), maxListedNameCount)] {
		fmt.Fprintln(output, quoteUnprintable(fmt.Sprintf("agent %s is %s: %s", agent.Name, agent.State, agent.Reason)))
	}
	if confirmation.ExpiredCount > 0 && nodeCount > confirmation.ConfirmedCount {
		fmt.Fprintln(output, "an expired node that still runs may serve the earlier state, marked stale")
	}
	if slices.ContainsFunc(confirmation.Agents, func(agent client.AgentConfirmation) bool { return agent.State == roster.AgentExpired.String() }) {
		fmt.Fprintln(output, "the consumers of an expired agent may still enforce the earlier state")
	}
	return err
}
