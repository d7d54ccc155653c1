package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/audit"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Print who changed a grant, a revocation or a setting, and when", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		var trail *peerpb.Policy
		err := callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) (err error) {
			trail, err = voters.GetPolicy(ctx, &peerpb.GetPolicyRequest{IsAuditOnly: true})
			return err
		})
		if err != nil {
			return err
		}
		if !trail.HasGrantRows { // An empty trail would imply that nothing has changed.
			return exitError{status: exitRefused, err: errors.New("the audit trail begins with format version 4: run tidemark admin upgrade")}
		}
		for _, encoded := range trail.AuditEntries {
			if err := printAuditEntry(command.OutOrStdout(), flags.isJSON(), encoded); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func printAuditEntry(output io.Writer, asJSON bool, encoded []byte) error {
	entry, err := audit.ParseEntry(encoded)
	if err != nil {
		return err
	}
	if asJSON {
		return jsonl.WriteLine(output, entry)
	}
	_, err = fmt.Fprintf(output, "%s %v: %s\n", entry.Time.Format(time.RFC3339), identity.Client{Role: entry.Role, Name: entry.Name}, quoteUnprintable(entry.Change))
	return err
}
