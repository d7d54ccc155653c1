package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
	"github.com/dosmark/tidemark/internal/voter/sequencer"
)

func newGrantCommand() *cobra.Command {
	return addGrantEdit(access.EditAdd, &cobra.Command{
		Use:     "grant",
		Short:   "Add prefixes to one grant",
		Example: "  tidemark admin permissions grant --client billing --read billing/ --read routes/ --write billing/",
	})
}

func newWithdrawCommand() *cobra.Command {
	return addGrantEdit(access.EditWithdraw, &cobra.Command{
		Use:     "withdraw",
		Short:   "Remove prefixes from one grant, or all if none is named",
		Example: "  tidemark admin permissions withdraw --client billing --read routes/",
	})
}

func addGrantEdit(kind access.EditKind, command *cobra.Command) *cobra.Command {
	var grant access.Grant
	flags := addPolicyChangeFlags(command)
	command.Flags().StringVar(&grant.Client, "client", "", "the client's `name`, a template, or * for every client")
	command.Flags().StringVar(&grant.Replica, "replica", "", "the `name` in a replica's certificate, or * for every replica")
	command.Flags().StringArrayVar(&grant.Clients, "for-client", nil, "a client or template in whose `name` the replica may write (default: every caller)")
	command.Flags().StringArrayVar(&grant.Read, "read", nil, "a readable `prefix`")
	command.Flags().StringArrayVar(&grant.Write, "write", nil, "a writable `prefix`")
	command.Flags().StringArrayVar(&grant.Manage, "manage", nil, "a `prefix` within which the client may grant and withdraw access")
	command.Flags().BoolVar(&grant.IsLiteral, "literal", false, "treat braces and asterisks in names and prefixes as ordinary characters")
	command.Args = cobra.NoArgs
	command.RunE = func(*cobra.Command, []string) error {
		if err := grant.Validate(); err != nil {
			return newUsageError("the grant %w", err)
		}
		edit := access.Edit{Kind: kind, Rows: grant.ListRows()}
		if edit.Rows[0].Value == "" && (kind == access.EditAdd || grant.Read != nil) {
			return newUsageError("the grant has no prefix: pass --write or, for a client, --read or --manage")
		}
		if kind == access.EditWithdraw && grant.Replica != "" && grant.Clients == nil {
			return flags.withdrawFromReplica(command.Context(), grant)
		}
		return flags.changePolicy(policyChangeReport{}, func(ctx context.Context, voters peerpb.AdminClient) (*peerpb.PolicyChange, error) {
			return voters.ReplaceGrants(ctx, &peerpb.ReplaceGrantsRequest{Edit: sequencer.EncodeGrantEdit(edit)})
		})
	}
	return command
}

// withdrawFromReplica also covers the replica's grants for named clients, each of which is a row of its own. It lists them twice,
// since the delayed request of an abandoned grant can arrive until the first edit, even a refused one, is saved.
func (f *policyChangeFlags) withdrawFromReplica(ctx context.Context, grant access.Grant) error {
	hasSaved := false
	for isFirstPass := true; ; isFirstPass = false {
		policy, current, err := fetchPolicy(ctx, f.clientFlags)
		if err != nil {
			return markPartial(err, hasSaved)
		}
		savedCount, err := saveEdits(ctx, f.clientFlags, current.ListReplicaWithdrawals(grant, !hasSaved))
		hasSaved = hasSaved || savedCount > 0
		failure, _ := errors.AsType[exitError](err)
		switch {
		case isFirstPass && (err == nil || failure.status == exitRefused):
		case err != nil:
			return markPartial(err, hasSaved)
		default:
			return f.confirmChange(policyChangeReport{}, &peerpb.PolicyChange{Cursor: policy.Cursor})
		}
	}
}

// fetchPolicy returns the policy in force, and its decoded grants.
func fetchPolicy(ctx context.Context, flags *clientFlags) (policy *peerpb.Policy, _ *access.Grants, _ error) {
	err := callAdmin(ctx, flags, func(ctx context.Context, voters peerpb.AdminClient) (err error) {
		policy, err = voters.GetPolicy(ctx, &peerpb.GetPolicyRequest{}, grpc.MaxCallRecvMsgSize(math.MaxInt32))
		return err
	})
	if err != nil {
		return nil, nil, err
	}
	if !policy.HasGrantRows {
		grants, err := access.ParseGrants(string(policy.Grants))
		return policy, grants, err
	}
	rows, err := clusterstate.ParseChanges(policy.GrantRows)
	return policy, access.NewGrantsFromRows(rows), err
}

// applyGrants makes the grants in force equal to target. After a concurrent change it starts again, which baseVersion then refuses.
func (f *policyChangeFlags) applyGrants(ctx context.Context, target *access.Grants, baseVersion *string) error {
	report := policyChangeReport{GrantCount: new(len(target.ListRows()))}
	for hasSaved := false; ; {
		policy, current, err := fetchPolicy(ctx, f.clientFlags)
		if err != nil {
			return markPartial(err, hasSaved)
		}
		if !policy.HasGrantRows {
			return f.replaceGrantList(report, target, baseVersion)
		}
		edits := current.ListEdits(target)
		if err := access.CheckBaseVersion(baseVersion, policy.GrantsVersion); err != nil && len(edits) > 0 {
			return markPartial(exitError{status: exitRefused, err: err}, hasSaved)
		}
		if len(edits) == 0 {
			edits = append(edits, current.NewNeutralEdit())
		}
		savedCount, err := saveEdits(ctx, f.clientFlags, edits)
		hasSaved = hasSaved || savedCount > 0
		if err == nil {
			return f.confirmChange(report, &peerpb.PolicyChange{Cursor: policy.Cursor})
		}
		if errors.Is(err, admin.ErrUnknownOutcome) || !strings.HasSuffix(err.Error(), access.ErrGrantsChanged.Error()) {
			return markPartial(err, hasSaved)
		}
	}
}

func saveEdits(ctx context.Context, flags *clientFlags, edits []access.Edit) (savedCount int, _ error) {
	for i, edit := range edits {
		err := callAdminShownBy(ctx, flags, "admin permissions show", func(ctx context.Context, voters peerpb.AdminClient) error {
			_, err := voters.ReplaceGrants(ctx, &peerpb.ReplaceGrantsRequest{Edit: sequencer.EncodeGrantEdit(edit)})
			return err
		})
		if err != nil {
			return i, err
		}
	}
	return len(edits), nil
}

// markPartial keeps a command that has had an effect from exiting as refused.
func markPartial(err error, hasSaved bool) error {
	if !hasSaved {
		return err
	}
	return exitError{status: exitUnknown, err: fmt.Errorf("only a part of the change may be in force: %w", err)}
}

// replaceGrantList is applyGrants in format version 3.
func (f *policyChangeFlags) replaceGrantList(report policyChangeReport, target *access.Grants, baseVersion *string) error {
	if target.NeedsRows() {
		return exitError{status: exitRefused, err: admin.ErrNoGrantRows}
	}
	replacement := grantsReplacement{
		request: &peerpb.ReplaceGrantsRequest{Grants: []byte(target.GetRow().Value), BaseVersion: baseVersion}, grantsVersion: target.GetVersion(),
	}
	return f.changePolicy(report, replacement.saveGrants)
}
