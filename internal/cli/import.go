package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
	"github.com/dosmark/tidemark/internal/cli/importer"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/schema"
)

func newImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE",
		Short: "Put the records of a JSON Lines file",
		Long: `Put the records of FILE (-: standard input), one on each line:

  {"key": "policy/billing", "value": "allow checkout"}
  {"key": "icon", "value_base64": "iVBORw0KGgo="}

The whole file is validated first, so a malformed line or a value that a schema refuses changes nothing.
If a key is repeated, its last line wins.
The records are then saved in many transactions. If that is interrupted, run the import again.
With --atomic they are saved at one cursor or not at all, and are limited to 10,000 records and 5.5 MiB.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	isAtomic := command.Flags().Bool("atomic", false, "save the whole file at one cursor, or nothing")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(func(c *client.Client) error {
			file, err := openSeekableInput(command, arguments[0])
			if err != nil {
				return err
			}
			defer file.Close()
			progress := newProgressLine(command.ErrOrStderr(), "validating", 0)
			plan, err := importer.Validate(command.Context(), file, progress.showCount)
			progress.eraseText()
			if err != nil {
				return fmt.Errorf("%s: %w; nothing was imported", arguments[0], err)
			}
			if plan.RecordCount == 0 && !flags.isJSON() {
				command.PrintErrln(arguments[0], "has no records")
				return nil
			}
			plan.IsAtomic = *isAtomic
			if err := checkImportedValues(command.Context(), flags, c, plan, file); err != nil {
				return err
			}
			if _, err := file.Seek(0, io.SeekStart); err != nil {
				return err
			}
			return writePlan(command, flags, c, plan, file)
		})
	}
	return command
}

// checkImportedValues keeps a schema from stopping an import halfway. If the client
// may not read the keys, and so their schemas, only the cluster checks the values.
func checkImportedValues(ctx context.Context, flags *clientFlags, c *client.Client, plan importer.Plan, file *os.File) error {
	if plan.IsAtomic || plan.RecordCount <= 1 {
		return nil
	}
	ctx, cancel := flags.withTimeout(ctx)
	defer cancel()
	schemas, err := bulk.FetchSchemas(ctx, c, plan.KeyPrefix)
	if status.Code(err) == codes.PermissionDenied || err == nil && schemas.IsEmpty() {
		return nil
	}
	if err != nil {
		return fmt.Errorf("read the schemas: %w; nothing was imported", err)
	}
	err = plan.CheckValues(io.NewSectionReader(file, 0, math.MaxInt64), schemas)
	if _, isViolation := errors.AsType[*schema.Violation](err); isViolation {
		return exitError{status: exitRefused, err: fmt.Errorf("%w; nothing was imported", err)}
	}
	return err
}

// openSeekableInput opens a regular file, or copies a pipe to a temporary one.
// It opens a directory too, so that the read error names it.
func openSeekableInput(command *cobra.Command, path string) (*os.File, error) {
	if info, err := os.Stat(path); path != "-" && err == nil && (info.Mode().IsRegular() || info.IsDir()) {
		return os.Open(path)
	}
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	file, err := os.CreateTemp("", "tidemark-import-")
	if err != nil {
		return nil, err
	}
	// The file lives on without a name, so no exit can leave it behind.
	if err = os.Remove(file.Name()); err == nil {
		_, err = io.Copy(file, input)
	}
	if err == nil {
		_, err = file.Seek(0, io.SeekStart)
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func writePlan(command *cobra.Command, flags *clientFlags, c *client.Client, plan importer.Plan, input io.Reader) error {
	progress := newProgressLine(command.ErrOrStderr(), "importing", plan.RecordCount)
	result, err := plan.Write(command.Context(), input, c, flags.timeout, progress.showCount)
	progress.eraseText()
	report := newPartsReport(result.Cursor, result.RecordCount, err)
	if err != nil && !plan.IsAtomic {
		err = fmt.Errorf("import stopped after saving %d of %s; run it again: %w", result.RecordCount, formatRecordCount(plan.RecordCount), err)
	}
	if err != nil && report.exitStatus == exitSuccess {
		return err
	}
	if flags.isJSON() {
		return errors.Join(report.toExitError(err), jsonl.WriteLine(command.OutOrStdout(), struct {
			writeReport
			Records int `json:"records"`
		}{report, result.RecordCount}))
	}
	if err == nil {
		fmt.Fprintf(command.OutOrStdout(), "imported %s up to cursor %d\n", formatRecordCount(result.RecordCount), result.Cursor)
	}
	return report.toExitError(err)
}

func newExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export [PREFIX]",
		Short: "Print the records under a prefix as JSON Lines, at one cursor",
		Long: `Print the records under PREFIX as JSON Lines. They include every write that was saved before the
command began, unless --allow-stale, --max-staleness or --at-cursor asks for less. Keys with a TTL or a
lease are left out; a backup keeps them.`,
		Example: "  tidemark export policy/ > policies.jsonl",
		Args:    cobra.MaximumNArgs(1),
	}
	flags, allowsStale := addReadFlags(command), addAllowStaleFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		flags.defaultToLinearizable(*allowsStale)
		return flags.runWithClient(func(c *client.Client) error {
			return exportRecords(command, flags, c, getPrefixArgument(arguments))
		})
	}
	return command
}

func exportRecords(command *cobra.Command, flags *readFlags, c *client.Client, prefix string) error {
	progressOutput := command.ErrOrStderr()
	if isTerminal(command.OutOrStdout()) {
		progressOutput = io.Discard // The records would overwrite it.
	}
	progress := newProgressLine(progressOutput, "exporting", 0)
	var header client.Header
	recordCount, leasedCount := 0, 0
	err := jsonl.WritePages(command.OutOrStdout(), func(yield func(client.Page, error) bool) {
		for page, err := range flags.listPages(command.Context(), c, prefix) {
			// An import would make such a key permanent.
			permanent := slices.DeleteFunc(page.Records, func(record client.Record) bool { return record.HasLease })
			page.Records, leasedCount = permanent, leasedCount+len(page.Records)-len(permanent)
			header, recordCount = page.Header, recordCount+len(page.Records)
			progress.showCount(recordCount)
			if !yield(page, err) {
				return
			}
		}
	})
	progress.eraseText()
	if err == nil && leasedCount > 0 {
		command.PrintErrf("left out %s with a TTL or a lease\n", formatRecordCount(leasedCount))
	}
	if err == nil && (header.Stale || isTerminal(command.ErrOrStderr())) {
		command.PrintErrf("exported %s at %s\n", formatRecordCount(recordCount), describeHeader(header))
	}
	return err
}
