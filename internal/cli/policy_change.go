package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// policyChangeFlags are the flags of a command that changes grants or revocations.
type policyChangeFlags struct {
	*clientFlags
	command       *cobra.Command
	waitsForFleet bool
	// rejectsFenced is set for the revocation of a voter, which may copy a fenced node, and of an administrator, whom its recovery file may list.
	rejectsFenced bool
}

func addPolicyChangeFlags(command *cobra.Command) *policyChangeFlags {
	f := &policyChangeFlags{clientFlags: addClientFlags(command), command: command}
	command.Flags().BoolVar(&f.waitsForFleet, "wait-fleet", true, "wait until every node enforces the change, and otherwise exit with status 6")
	return f
}

// policyChangeReport is what the output says about the change itself.
type policyChangeReport struct {
	GrantCount *int   `json:"grant_count,omitzero"`
	Revoked    string `json:"revoked,omitzero"`
}

// changePolicy calls saveChange with a voter, and then waits until the fleet enforces the change.
func (f *policyChangeFlags) changePolicy(report policyChangeReport, saveChange func(context.Context, peerpb.AdminClient) (*peerpb.PolicyChange, error)) error {
	var change *peerpb.PolicyChange
	err := callAdminShownBy(f.command.Context(), f.clientFlags, "admin permissions show", func(ctx context.Context, voters peerpb.AdminClient) (err error) {
		change, err = saveChange(ctx, voters)
		return err
	})
	if err != nil {
		return err
	}
	return f.confirmChange(report, change)
}

// confirmChange prints a saved change, and waits until the fleet enforces it.
func (f *policyChangeFlags) confirmChange(report policyChangeReport, change *peerpb.PolicyChange) error {
	output, fields := f.command.OutOrStdout(), append([]field{{"outcome", "saved"}, {"cursor", change.Cursor}}, report.listFields()...)
	if !f.waitsForFleet {
		return printFields(output, f.isJSON(), fields)
	}
	confirmation, waitError := f.waitForFleet(change.Cursor)
	if !f.isJSON() {
		return errors.Join(printFields(output, false, fields), f.reportConfirmation(output, "", confirmation, waitError))
	}
	return errors.Join(convertWaitError(waitError), jsonl.WriteLine(output, struct {
		confirmationReport
		policyChangeReport
	}{newConfirmationReport("saved", confirmation), report}))
}

// waitForFleet returns nil or client.ErrUnconfirmed, since the change is saved whatever fails afterwards.
// It accepts no expired node, because a stale mark does not stop a caller whose access has ended.
func (f *policyChangeFlags) waitForFleet(cursor uint64) (client.Confirmation, error) {
	confirmation := client.Confirmation{Cursor: cursor}
	f.ignoresAgents = true
	err := f.runWithClient(func(c *client.Client) (err error) {
		ctx, cancel := f.withFleetTimeout(f.command.Context(), c)
		defer cancel()
		confirmation, err = c.WaitFleet(ctx, cursor)
		return err
	})
	if err == nil && f.rejectsFenced && len(confirmation.Fenced) > 0 {
		err = errors.New("a fenced node may still let that certificate copy its data")
	}
	if err != nil && !errors.Is(err, client.ErrUnconfirmed) {
		err = fmt.Errorf("%w: %w", client.ErrUnconfirmed, err)
	}
	return confirmation, err
}

func (r policyChangeReport) listFields() (fields []field) {
	if r.GrantCount != nil {
		fields = append(fields, field{"grant_count", *r.GrantCount})
	}
	if r.Revoked != "" {
		fields = append(fields, field{"revoked", r.Revoked})
	}
	return fields
}
