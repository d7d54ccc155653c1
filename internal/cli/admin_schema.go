package cli

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/schema"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/textfile"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newSchemaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "schema",
		Short: "Require the values under a prefix to meet a JSON Schema",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newSetSchemaCommand(), newShowSchemaCommand(), newDeleteSchemaCommand())
	return command
}

func newSetSchemaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set PREFIX FILE",
		Short: "Set the schema of a prefix, and list the existing values that break it",
		Long: `Set the JSON Schema in FILE, or in standard input for "-", for every later write under PREFIX.
Then list the existing values that break it. Those stay as they are.`,
		Args: cobra.ExactArgs(2),
	}
	flags := &readFlags{clientFlags: addClientFlags(command), linearizable: true}
	isDryRun := command.Flags().Bool("dry-run", false, "only list the values that break the schema, and exit with status 1 if there is one")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		compiled, err := readSchemaFile(command, arguments[0], arguments[1])
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[1], err)
		}
		if !*isDryRun {
			request := &peerpb.SetSchemaRequest{Prefix: []byte(compiled.Prefix), Document: []byte(compiled.Document)}
			if err := sendSchemaRequest(command.Context(), flags.clientFlags, request); err != nil {
				return err
			}
			command.PrintErrf("set the schema of %q\n", compiled.Prefix)
		}
		return flags.runWithClient(func(c *client.Client) error {
			violationCount, err := printViolations(command, flags, c, compiled)
			switch {
			case err != nil && !*isDryRun:
				return fmt.Errorf("the schema is set, but the check of the existing values failed; repeat it with --dry-run: %w", err)
			case err == nil && *isDryRun && violationCount > 0:
				return exitError{status: exitFailure}
			}
			return err
		})
	}
	return command
}

func readSchemaFile(command *cobra.Command, prefix, path string) (*schema.Schema, error) {
	input, err := openInput(command, path)
	if err != nil {
		return nil, err
	}
	defer input.Close()
	document, err := io.ReadAll(io.LimitReader(textfile.NewReader(input), schema.MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	return schema.New(prefix, document)
}

func sendSchemaRequest(ctx context.Context, flags *clientFlags, request *peerpb.SetSchemaRequest) error {
	return callAdminShownBy(ctx, flags, "admin schema show", func(ctx context.Context, voters peerpb.AdminClient) error {
		_, err := voters.SetSchema(ctx, request)
		if status.Code(err) == codes.Unimplemented {
			return status.Error(codes.FailedPrecondition, "the node runs a release without schemas; upgrade the cluster")
		}
		return err
	})
}

// checkedPage is the result of validating one page of records.
type checkedPage struct {
	recordCount int
	violations  []error
}

// printViolations prints a line for each value that breaks compiled, and then a summary on standard error.
func printViolations(command *cobra.Command, flags *readFlags, c *client.Client, compiled *schema.Schema) (violationCount int, _ error) {
	schemas := schema.NewSet(compiled)
	checkPage := func(page client.Page) (checkedPage, error) {
		checked := checkedPage{recordCount: len(page.Records)}
		for _, record := range page.Records {
			if err := schemas.CheckValue([]byte(record.Key), record.Value); err != nil {
				checked.violations = append(checked.violations, err)
			}
		}
		return checked, nil
	}
	output := bufio.NewWriterSize(command.OutOrStdout(), outputBufferSize) // It keeps its first error, which Flush returns.
	defer output.Flush()
	recordCount := 0
	for checked, err := range syncutil.MapInOrder(flags.listPages(command.Context(), c, compiled.Prefix), maxCheckedPageCount, checkPage) {
		if err != nil {
			return violationCount, err
		}
		recordCount, violationCount = recordCount+checked.recordCount, violationCount+len(checked.violations)
		for _, violation := range checked.violations {
			if flags.isJSON() {
				_ = jsonl.WriteLine(output, violation)
			} else {
				_, _ = fmt.Fprintln(output, quoteUnprintable(violation.Error()))
			}
		}
	}
	err := output.Flush()
	command.PrintErrf("%d of %d existing values break the schema\n", violationCount, recordCount)
	return violationCount, err
}

// maxCheckedPageCount is the number of pages that printViolations validates at once.
const maxCheckedPageCount = 8

func newShowSchemaCommand() *cobra.Command {
	command := &cobra.Command{Use: "show [PREFIX]", Short: "Print the schemas that apply to keys under a prefix", Args: cobra.MaximumNArgs(1)}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(func(c *client.Client) error {
			ctx, cancel := flags.withTimeout(command.Context())
			defer cancel()
			schemas, err := c.ListSchemas(ctx, getPrefixArgument(arguments), client.WithLinearizability())
			if err == nil && len(schemas) == 0 && !flags.isJSON() {
				command.PrintErrln("no schema applies")
			}
			for _, listed := range schemas {
				if err := printSchema(command.OutOrStdout(), flags.isJSON(), listed); err != nil {
					return err
				}
			}
			return err
		})
	}
	return command
}

func printSchema(output io.Writer, asJSON bool, listed client.Schema) error {
	document := jsontext.Value(listed.Document)
	if asJSON {
		return jsonl.WriteLine(output, map[string]any{"prefix": listed.Prefix, "schema": json.RawMessage(document)})
	}
	if err := document.Indent(jsontext.WithIndent("  ")); err != nil {
		return err
	}
	_, err := fmt.Fprintf(output, "prefix %q\n%s\n", listed.Prefix, document)
	return err
}

func newDeleteSchemaCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete PREFIX", Short: "Delete the schema of a prefix", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		err := sendSchemaRequest(command.Context(), flags, &peerpb.SetSchemaRequest{Prefix: []byte(arguments[0])})
		if err == nil {
			command.PrintErrf("deleted the schema of %q\n", arguments[0])
		}
		return err
	}
	return command
}
