package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/cli/changeset"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/serving/forward"
)

// maxReplanCount bounds the further comparisons after a failed guard, as when ignored keys are created.
const maxReplanCount = 5

// planFlags are the flags of the commands that save a changeset.Plan.
type planFlags struct {
	*writeFlags
	isDryRun, allowsParts bool
}

func addPlanFlags(command *cobra.Command) *planFlags {
	f := &planFlags{writeFlags: addWriteFlagsWithoutRequestID(command)}
	command.Flags().BoolVar(&f.isDryRun, "dry-run", false, "print the puts and deletes, and change nothing")
	command.Flags().BoolVar(&f.allowsParts, "in-parts", false, "if one write cannot make the change, use several; readers can then see a part of it")
	return f
}

// newLinearizableRead returns the flags with which a plan reads the current state.
func (f *clientFlags) newLinearizableRead() *readFlags {
	return &readFlags{clientFlags: f, linearizable: true}
}

func newRefusal(format string, arguments ...any) error {
	return &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID, Reason: fmt.Sprintf(format, arguments...)}
}

// planResult is what is known to be saved of a plan.
type planResult struct {
	changeCount int
	cursor      uint64
	isInParts   bool
	// confirmation is set once the fleet was waited for.
	confirmation *client.Confirmation
}

// runPlan prints or saves plan. missingFlag, if not nil, is the refusal of a guard that the command line has not lifted.
func (f *planFlags) runPlan(command *cobra.Command, c *client.Client, plan changeset.Plan, missingFlag error) error {
	if _, isWithinLimits := plan.BuildPush(); !isWithinLimits && !f.allowsParts {
		missingFlag = cmp.Or(missingFlag, newRefusal(
			"the change of %d keys exceeds one atomic push, which holds %d keys and %d bytes, or %d keys under a prefix of over %d keys or %d bytes of keys; pass --in-parts to save it in several writes",
			len(plan.Changes), kv.MaxPushOperationCount, kv.MaxPushSize, kv.MaxOperationCount, kv.MaxScannedKeyCount, kv.MaxEffectSize))
	}
	schemaError := f.checkSchemas(command.Context(), c, plan)
	if schemaError != nil && !errors.Is(schemaError, client.ErrRefused) {
		return fmt.Errorf("%w; nothing was changed", schemaError)
	}
	if schemaError != nil {
		return f.reportPlan(command, plan, planResult{}, schemaError)
	}
	if f.isDryRun {
		if missingFlag != nil {
			command.PrintErrln("without --dry-run:", missingFlag)
		}
		return printChanges(command, f.isJSON(), plan.Changes)
	}
	if missingFlag != nil {
		return f.reportPlan(command, plan, planResult{}, missingFlag)
	}
	result, err := f.savePlan(command, c, plan, maxReplanCount)
	if isScanRefusal(err) && !plan.ExceedsScanLimit {
		plan.ExceedsScanLimit = true
		return f.runPlan(command, c, plan, nil)
	}
	if err == nil && f.needsConfirmation() {
		result.confirmation, err = f.confirmPrefix(command.Context(), c, plan.Base.Prefix, result.cursor)
	}
	return f.reportPlan(command, plan, result, err)
}

// isScanRefusal reports whether the writer has refused a push because its conditions cover too many bytes of keys.
func isScanRefusal(err error) bool {
	refusal, isWriteError := errors.AsType[*client.WriteError](err)
	return isWriteError && errors.Is(err, client.ErrRefused) && strings.Contains(refusal.Reason, forward.ErrTooLarge.Error())
}

// checkSchemas refuses the whole plan for a value that a node would refuse only with its part.
func (f *planFlags) checkSchemas(ctx context.Context, c *client.Client, plan changeset.Plan) error {
	if plan.CountDeletes() == len(plan.Changes) {
		return nil
	}
	fetchContext, cancel := f.withTimeout(ctx)
	defer cancel()
	schemas, err := bulk.FetchSchemas(fetchContext, c, plan.Base.Prefix)
	if err != nil {
		return fmt.Errorf("read the schemas: %w", err)
	}
	var firstViolation error
	var otherKeys []string
	for _, change := range plan.Changes {
		if change.IsDelete() {
			continue
		}
		violation := schemas.CheckValue([]byte(change.Key), change.Value)
		if violation != nil && firstViolation != nil {
			otherKeys = append(otherKeys, change.Key)
		}
		firstViolation = cmp.Or(firstViolation, violation)
	}
	if firstViolation == nil {
		return nil
	}
	reason := firstViolation.Error()
	if len(otherKeys) > 0 {
		reason += "; a schema also refuses " + changeset.DescribeNames(otherKeys)
	}
	return &client.WriteError{Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_SCHEMA_VIOLATED, Reason: reason}
}

func (f *planFlags) savePlan(command *cobra.Command, c *client.Client, plan changeset.Plan, remainingReplanCount int) (planResult, error) {
	saver := changeset.Saver{Cluster: c, Timeout: f.timeout}
	remaining, cursor := plan.Changes, plan.Base.Cursor
	isGuardedTree := plan.GuardsPrefix && plan.PlanAgain != nil && len(remaining) <= kv.MaxOperationCount
	if isGuardedTree && remainingReplanCount == maxReplanCount {
		plan.ExcludedKeys = nil // Without them, a node of any release can resolve a lost result.
	}
	push, isWithinLimits := plan.BuildPush()
	if isWithinLimits && len(remaining) > 0 {
		result, err := f.sendPush(command.Context(), c, push)
		if !errors.Is(err, client.ErrConditionFailed) {
			return result, err
		}
		if isGuardedTree {
			again, err := plan.PlanAgain()
			if err != nil {
				return planResult{}, err
			}
			if plan.HasSameChanges(again) {
				plan.Base, plan.ExcludedKeys, plan.GuardsPrefix = again.Base, again.ExcludedKeys, again.GuardsPrefix
				if remainingReplanCount == 0 {
					if !f.allowsParts {
						return planResult{}, changeset.NewConflictError(fmt.Sprintf(
							"keys under the prefix %q that the command leaves alone keep changing; pass --in-parts to depend only on the keys that it changes", plan.Base.Prefix))
					}
					plan.GuardsPrefix, plan.PlanAgain = false, nil
				}
				return f.savePlan(command, c, plan, remainingReplanCount-1)
			}
		}
		remaining, cursor, err = saver.ListRemainingChanges(command.Context(), remaining)
		if err != nil {
			return planResult{}, err
		}
		if len(remaining) > 0 && isGuardedTree {
			return planResult{}, changeset.NewConflictError(fmt.Sprintf("another write has changed the prefix %q since the comparison; look at tidemark diff, and run the command again", plan.Base.Prefix))
		}
		if len(remaining) > 0 && !f.allowsParts {
			return planResult{}, changeset.NewConflictError(fmt.Sprintf(
				"another write has changed the prefix %q since the comparison; run the command again, with --in-parts if other keys under it keep changing", plan.Base.Prefix))
		}
	}
	progress := newProgressLine(command.ErrOrStderr(), "saving", len(remaining))
	saved, err := saver.SaveInParts(command.Context(), remaining, progress.showCount)
	progress.eraseText()
	return planResult{changeCount: len(plan.Changes) - len(remaining) + saved.RecordCount, cursor: max(cursor, saved.Cursor), isInParts: len(remaining) > 0}, err
}

func (f *planFlags) sendPush(ctx context.Context, c *client.Client, push client.Transaction) (result planResult, err error) {
	if f.needsConfirmation() {
		ctx, cancel := f.withFleetTimeout(ctx, c)
		defer cancel()
		result.confirmation = new(client.Confirmation)
		*result.confirmation, err = c.TransactAndWaitFleet(ctx, push, *f.fleetRegions...)
		result.cursor = result.confirmation.Cursor
	} else {
		ctx, cancel := f.withTimeout(ctx)
		defer cancel()
		result.cursor, err = c.Transact(ctx, push)
	}
	if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
		return planResult{}, err
	}
	result.changeCount = len(push.Operations)
	return result, err
}

// confirmPrefix also covers the writes of an earlier run, which was interrupted or not confirmed.
// The confirmation of a push omits the agents that hold none of its keys.
func (f *planFlags) confirmPrefix(ctx context.Context, c *client.Client, prefix string, cursor uint64) (*client.Confirmation, error) {
	ctx, cancel := f.withFleetTimeout(ctx, c)
	defer cancel()
	confirmation, err := c.WaitFleetForPrefixes(ctx, cursor, []string{prefix}, *f.fleetRegions...)
	if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
		err = fmt.Errorf("%w: %w", client.ErrUnconfirmed, err)
	}
	return &confirmation, err
}

// planReport is the part of the JSON output that a plan adds to that of a write.
type planReport struct {
	// BaseCursor is the state that was compared. A revert to it undoes the command.
	BaseCursor  uint64 `json:"base_cursor"`
	PutCount    int    `json:"put_count"`
	DeleteCount int    `json:"delete_count"`
	SavedCount  int    `json:"saved_count"`
	InParts     bool   `json:"in_parts"`
}

func (f *planFlags) reportPlan(command *cobra.Command, plan changeset.Plan, result planResult, err error) error {
	report := planReport{BaseCursor: plan.Base.Cursor, DeleteCount: plan.CountDeletes(), SavedCount: result.changeCount, InParts: result.isInParts}
	report.PutCount = len(plan.Changes) - report.DeleteCount
	if _, isWriteError := errors.AsType[*client.WriteError](err); err != nil && !isWriteError && result.confirmation == nil {
		return explainPlanFailure(report, err)
	}
	if f.isJSON() {
		return printPlanJSON(command, report, result, err)
	}
	if err != nil && result.confirmation == nil {
		return newPartsReport(0, report.SavedCount, err).toExitError(explainPlanFailure(report, err))
	}
	output := command.OutOrStdout()
	if len(plan.Changes) == 0 {
		fmt.Fprintln(output, "no key differs at cursor", result.cursor)
	} else {
		fmt.Fprintln(output, "saved at cursor", result.cursor)
		mode := "in one write"
		if result.isInParts {
			mode = "in parts"
		}
		command.PrintErrf("%d put and %d deleted %s; cursor %d has the state before this run\n", report.PutCount, report.DeleteCount, mode, report.BaseCursor)
	}
	if result.confirmation == nil {
		return nil
	}
	return errors.Join(convertWaitError(err), printConfirmation(output, *result.confirmation))
}

func printPlanJSON(command *cobra.Command, report planReport, result planResult, err error) error {
	if result.confirmation != nil {
		return errors.Join(convertWaitError(err), jsonl.WriteLine(command.OutOrStdout(), struct {
			confirmationReport
			planReport
		}{newConfirmationReport("saved", *result.confirmation), report}))
	}
	write := newPartsReport(result.cursor, report.SavedCount, err)
	return errors.Join(write.toExitError(nil), jsonl.WriteLine(command.OutOrStdout(), struct {
		writeReport
		planReport
	}{write, report}))
}

// newPartsReport is newWriteReport for a command that may send several writes, and has saved savedCount changes.
func newPartsReport(cursor uint64, savedCount int, err error) writeReport {
	report := newWriteReport(cursor, err)
	report.RequestID, report.RetryAfterCursor = "", 0 // A repeat of the command submits other transactions.
	if report.exitStatus == exitRefused && savedCount > 0 {
		report.Outcome, report.exitStatus = "partial", exitFailure
	}
	return report
}

func explainPlanFailure(report planReport, err error) error {
	switch {
	case report.InParts:
		advice := "Run the command again to finish"
		if errors.Is(err, client.ErrConditionFailed) {
			advice = "Running the command again would overwrite that write"
		}
		return fmt.Errorf("%w\nStopped after saving %d of %d changes. %s; cursor %d has the state before this run",
			err, report.SavedCount, report.PutCount+report.DeleteCount, advice, report.BaseCursor)
	case errors.Is(err, client.ErrUnknown):
		return fmt.Errorf("%w\nRun the command again to finish; cursor %d has the state before this run", err, report.BaseCursor)
	}
	return fmt.Errorf("%w; nothing was changed", err)
}

func printChanges(command *cobra.Command, isJSON bool, changes []changeset.Change) error {
	output := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize) // It keeps its first error, which Flush returns.
	for _, change := range changes {
		event := client.Event{Key: change.Key, Value: change.Value, Deleted: change.IsDelete()}
		if isJSON {
			_ = jsonl.WriteLine(output, newChangeReport(event))
		} else {
			_, _ = fmt.Fprintln(output, describeChange(event))
		}
	}
	if len(changes) == 0 && !isJSON {
		command.PrintErrln("no key differs")
	}
	return output.Flush()
}
