package cli

import (
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// writeFlags are the flags of the commands that submit one transaction.
type writeFlags struct {
	*clientFlags
	requestID        string
	retryAfterCursor uint64
	waitsForFleet    bool
	fleetRegions     *[]string
}

func addWriteFlags(command *cobra.Command) *writeFlags {
	f := addWriteFlagsWithoutRequestID(command)
	command.Flags().StringVar(&f.requestID, "request-id", "", "unique `ID`; repeating the command with it returns the first outcome")
	command.Flags().Uint64Var(&f.retryAfterCursor, "retry-after-cursor", 0, "with --request-id, a `cursor` from before the first attempt, to detect a forgotten ID")
	return f
}

// addWriteFlagsWithoutRequestID is for a command whose repeat would submit another transaction.
func addWriteFlagsWithoutRequestID(command *cobra.Command) *writeFlags {
	f := &writeFlags{clientFlags: addClientFlags(command)}
	f.addClusterFlag(command)
	command.Flags().BoolVar(&f.waitsForFleet, "wait-fleet", false, "after the write, wait until no node can answer a read from before it")
	f.fleetRegions = f.addFleetFlags(command)
	return f
}

// addVersionFlag registers --if-version, and returns a function that turns it into conditions.
func addVersionFlag(command *cobra.Command) func(key string) []client.Condition {
	version := command.Flags().Uint64("if-version", 0, "refuse the write unless the key has this `version` (0: is absent)")
	return func(key string) []client.Condition {
		if !command.Flags().Changed("if-version") {
			return nil
		}
		return []client.Condition{{Key: key, Version: *version}}
	}
}

func newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "put KEY VALUE",
		Short: "Set a key",
		Example: `  tidemark put policy/billing '{"allow":["checkout"]}'
  tidemark put policy/billing --value-file policy.json --if-version 7
  tidemark put grants/alice admin --ttl 1h`,
		Args:              cobra.RangeArgs(1, 2),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, getConditions := addWriteFlags(command), addVersionFlag(command)
	valuePath := command.Flags().String("value-file", "", "read the value from this `file` (-: standard input) instead of VALUE")
	ttl := command.Flags().Duration("ttl", 0, "delete the key after this `duration`, unless it is put again first")
	keepsTTL := command.Flags().Bool("keep-ttl", false, "keep the TTL of an existing key, as --if-version does unless --keep-ttl=false is given")
	command.MarkFlagsMutuallyExclusive("ttl", "keep-ttl")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		if command.Flags().Changed("ttl") && *ttl <= 0 {
			return newUsageError("--ttl is %v, expected a positive duration", *ttl)
		}
		var value []byte
		if hasValue := len(arguments) == 2; hasValue == (*valuePath != "") {
			return newUsageError("put needs either VALUE or --value-file")
		} else if hasValue {
			value = []byte(arguments[1])
		} else if value, err = readValueFile(command, *valuePath); err != nil {
			return err
		} else if len(value) > kv.MaxValueSize {
			return flags.reportWrite(command, client.Result{}, &client.WriteError{
				Outcome: api.Outcome_OUTCOME_REFUSED, Code: api.WriteCode_WRITE_CODE_INVALID,
				Reason: fmt.Sprintf("%s exceeds the limit of a value, %d bytes", *valuePath, kv.MaxValueSize),
			})
		}
		operation := client.NewPut(arguments[0], value)
		switch {
		case *ttl > 0:
			operation = client.NewPutWithTTL(arguments[0], value, *ttl)
		case *keepsTTL:
			operation = client.NewPutKeepingTTL(arguments[0], value)
		case command.Flags().Changed("keep-ttl"):
			operation = client.NewPermanentPut(arguments[0], value)
		}
		return flags.submitTransaction(command, client.Transaction{Conditions: getConditions(arguments[0]), Operations: []client.Operation{operation}})
	}
	return command
}

func newIncrementCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "increment KEY",
		Short:             "Add to the decimal integer in a key; an absent key is 0",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags := addWriteFlags(command)
	delta := command.Flags().Int64("by", 1, "the `number` to add, which may be negative")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.submitTransaction(command, client.Transaction{Operations: []client.Operation{client.NewIncrement(arguments[0], *delta)}})
	}
	return command
}

// readValueFile stops one byte past the limit of a value.
func readValueFile(command *cobra.Command, path string) ([]byte, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	return io.ReadAll(io.LimitReader(input, kv.MaxValueSize+1))
}

func newDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use:               "delete KEY",
		Short:             "Remove a key, or every key under a prefix",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	flags, getConditions := addWriteFlags(command), addVersionFlag(command)
	isPrefix := command.Flags().Bool("prefix", false, "atomically remove every key that starts with KEY")
	command.MarkFlagsMutuallyExclusive("prefix", "if-version")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		operation := client.NewDelete(arguments[0])
		if *isPrefix {
			operation = client.NewDeletePrefix(arguments[0])
		}
		return flags.submitTransaction(command, client.Transaction{Conditions: getConditions(arguments[0]), Operations: []client.Operation{operation}})
	}
	return command
}

func newTransactionCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "txn FILE",
		Short: "Apply several operations atomically, if all conditions hold",
		Long: `Apply the transaction in FILE (-: standard input) atomically, if all its conditions hold:

  {"conditions": [{"key": "route/a", "version": 7}, {"key": "route/b", "version": 0}],
   "operations": [{"type": "put", "key": "route/b", "value": "eu-west", "ttl": "1h"},
                  {"type": "increment", "key": "route-changes", "by": 2},
                  {"type": "delete", "key": "route/a"},
                  {"type": "delete_prefix", "key": "draft/"}]}

A put keeps the key's TTL if a condition names the key's version, or with "keep_ttl": true.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addWriteFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		input, err := openInput(command, arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		transaction, err := jsonl.ReadTransaction(input)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return flags.submitTransaction(command, transaction)
	}
	return command
}

func (f *writeFlags) submitTransaction(command *cobra.Command, transaction client.Transaction) error {
	if f.requestID == "" && f.retryAfterCursor != 0 {
		return newUsageError("--retry-after-cursor needs --request-id; without it the write would be applied again")
	}
	transaction.RequestID, transaction.RetryAfterCursor = f.requestID, f.retryAfterCursor
	return f.runWithClient(func(c *client.Client) error { return f.sendTransaction(command, c, transaction) })
}

func (f *writeFlags) needsConfirmation() bool {
	return f.waitsForFleet || f.flagSet.Changed("fleet-regions")
}

func (f *writeFlags) sendTransaction(command *cobra.Command, c *client.Client, transaction client.Transaction) error {
	if f.needsConfirmation() {
		ctx, cancel := f.withFleetTimeout(command.Context(), c)
		defer cancel()
		confirmation, err := c.TransactAndWaitFleet(ctx, transaction, *f.fleetRegions...)
		if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
			return f.reportWrite(command, client.Result{}, err)
		}
		return f.reportConfirmation(command.OutOrStdout(), "saved", confirmation, err)
	}
	ctx, cancel := f.withTimeout(command.Context())
	defer cancel()
	result, err := c.TransactWithResult(ctx, transaction)
	return f.reportWrite(command, result, err)
}

// reportWrite prints the results of client.Client.Transact, and returns an error with their exit status.
func (f *writeFlags) reportWrite(command *cobra.Command, result client.Result, err error) error {
	report := newWriteReport(result.Cursor, err)
	report.incrementReport = newIncrementReport(result.Values)
	switch {
	case f.isJSON():
		return errors.Join(jsonl.WriteLine(command.OutOrStdout(), report), report.toExitError(nil))
	case report.RequestID != "":
		return report.toExitError(fmt.Errorf("%w\nTo find out, repeat the command with --request-id %q --retry-after-cursor %d",
			err, report.RequestID, report.RetryAfterCursor))
	case err != nil:
		return report.toExitError(err)
	}
	_, err = fmt.Fprintf(command.OutOrStdout(), "%ssaved at cursor %d\n", report.formatValues(), result.Cursor)
	return err
}

// writeReport is the JSON output of a write.
type writeReport struct {
	Outcome          string `json:"outcome"`
	Cursor           uint64 `json:"cursor,omitzero"`
	Code             string `json:"code,omitzero"`
	Reason           string `json:"reason,omitzero"`
	RequestID        string `json:"request_id,omitzero"`
	RetryAfterCursor uint64 `json:"retry_after_cursor,omitzero"`
	incrementReport

	exitStatus int
}

// incrementReport has the results of a write's increments, as text since they can exceed the precision of a JSON number.
type incrementReport struct {
	// Value is set if the write has one increment, and Values if it has several.
	Value  string   `json:"value,omitzero"`
	Values []string `json:"values,omitzero"`
}

func newIncrementReport(values []int64) (report incrementReport) {
	for _, value := range values {
		report.Values = append(report.Values, strconv.FormatInt(value, 10))
	}
	if len(values) == 1 {
		return incrementReport{Value: report.Values[0]}
	}
	return report
}

// formatValues returns one line for each value.
func (r incrementReport) formatValues() string {
	if r.Value == "" && r.Values == nil {
		return ""
	}
	return r.Value + strings.Join(r.Values, "\n") + "\n"
}

// newWriteReport describes the results of client.Client.Transact.
func newWriteReport(cursor uint64, err error) writeReport {
	failure, isFailure := errors.AsType[*client.WriteError](err)
	if !isFailure {
		return writeReport{Outcome: "saved", Cursor: cursor}
	}
	report := writeReport{
		Outcome: "refused", exitStatus: exitRefused,
		Code: strings.ToLower(strings.TrimPrefix(failure.Code.String(), "WRITE_CODE_")), Reason: failure.Reason,
	}
	if errors.Is(err, client.ErrUnknown) {
		report.Outcome, report.exitStatus = "unknown", exitUnknown
		report.RequestID, report.RetryAfterCursor = failure.RequestID, failure.RetryAfterCursor
	}
	return report
}

// toExitError returns nil for a saved write. message is nil if the report was printed.
func (r writeReport) toExitError(message error) error {
	if r.exitStatus == exitSuccess {
		return nil
	}
	return exitError{status: r.exitStatus, err: message}
}
