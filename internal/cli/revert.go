package cli

import (
	"context"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/changeset"
)

func newRevertCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revert PREFIX (--to-cursor N | --cursor N)",
		Short: "Make a prefix what it was at an earlier cursor, or undo the change at one cursor",
		Long: `With --to-cursor, restore the keys under PREFIX that have changed since cursor N, and delete those that were added.
With --cursor, undo only the change at cursor N, and keep all later ones.

Up to 10,000 keys with 5.5 MiB are reverted in one write. More need --in-parts. A key that changes while the command
runs is not overwritten. A changed key that had a TTL or a lease is deleted. If the command is interrupted, run it again.`,
		Example:           "  tidemark revert policy/ --to-cursor 4011 --dry-run\n  tidemark revert policy/ --cursor 4012",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addPlanFlags(command)
	toCursor := command.Flags().Uint64("to-cursor", 0, "the `cursor` of the state to restore")
	onlyCursor := command.Flags().Uint64("cursor", 0, "the `cursor` of the one change to undo")
	skipsChanged := command.Flags().Bool("skip-changed", false, "with --cursor, leave the keys that have changed again, instead of refusing the revert")
	command.MarkFlagsMutuallyExclusive("to-cursor", "cursor")
	command.MarkFlagsMutuallyExclusive("to-cursor", "skip-changed")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		prefix, isSingle := arguments[0], command.Flags().Changed("cursor")
		switch {
		case isSingle && *onlyCursor < 2:
			return newUsageError("--cursor is %d, expected at least 2, the cursor of the first change", *onlyCursor)
		case !isSingle && *toCursor == 0:
			return newUsageError("--to-cursor is missing or 0, expected at least 1, the cursor of an empty store; or pass --cursor")
		case prefix == "":
			return newUsageError("PREFIX is empty, which would revert every key")
		}
		return flags.runWithClient(func(c *client.Client) error {
			if isSingle {
				return flags.revertOneCursor(command, c, prefix, *onlyCursor, *skipsChanged)
			}
			plan, err := flags.planRevert(command.Context(), c, prefix, *toCursor, 0)
			if err != nil {
				return err
			}
			plan.GuardsPrefix = true
			return flags.runPlan(command, c, plan, nil)
		})
	}
	return command
}

func (f *planFlags) planRevert(ctx context.Context, c *client.Client, prefix string, toCursor, throughCursor uint64) (changeset.Plan, error) {
	plan, err := changeset.PlanRevert(prefix, limitEachPage(ctx, f.newLinearizableRead(), c, func(ctx context.Context) iter.Seq2[client.RevertPage, error] {
		return c.ListRevertChanges(ctx, prefix, toCursor, throughCursor)
	}))
	if err != nil {
		return changeset.Plan{}, fmt.Errorf("%w; nothing was reverted", err)
	}
	return plan, nil
}

func (f *planFlags) revertOneCursor(command *cobra.Command, c *client.Client, prefix string, cursor uint64, skipsChanged bool) error {
	plan, err := f.planRevert(command.Context(), c, prefix, cursor-1, cursor)
	if err != nil {
		return err
	}
	listHistory := func(query client.HistoryQuery) iter.Seq2[client.HistoryPage, error] {
		return limitEachPage(command.Context(), f.newLinearizableRead(), c, func(ctx context.Context) iter.Seq2[client.HistoryPage, error] {
			return c.ListHistory(ctx, query)
		})
	}
	supersededKeys, err := plan.RemoveSupersededChanges(cursor, listHistory)
	if err != nil {
		return fmt.Errorf("%w; nothing was reverted", err)
	}
	var refusal error
	switch names := changeset.DescribeNames(supersededKeys); {
	case len(supersededKeys) == 0:
	case skipsChanged:
		command.PrintErrf("skipping %s, which changed again after cursor %d\n", names, cursor)
	default:
		refusal = changeset.NewConflictError(fmt.Sprintf(
			"%s changed again after cursor %d; pass --skip-changed to revert the other keys, or --to-cursor %d to undo all later changes too", names, cursor, cursor-1))
	}
	return f.runPlan(command, c, plan, refusal)
}
