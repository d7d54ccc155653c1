package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/peer"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
	"github.com/dosmark/tidemark/internal/voter/admin"
)

func newPermissionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "permissions",
		Short: "Change, print or approve the grants of the whole cluster",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newGrantCommand(), newWithdrawCommand(), newAuditCommand(), newApplyPermissionsCommand(), newShowPermissionsCommand(), newApprovePermissionsCommand())
	return command
}

func newApplyPermissionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "apply FILE",
		Short: "Replace all grants with those in FILE",
		Long: `Replace all grants with those in FILE, and wait until every node enforces them.

A file from "permissions show" has a base_version, and is refused if the grants
have changed since. A file without one replaces whatever grants are in force.

Only the difference is written, in atomic steps of up to 1,000 grants or 256 KiB.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addPolicyChangeFlags(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		grants, baseVersion, err := auth.LoadGrantsEdit(arguments[0])
		if err != nil {
			return err
		}
		if len(grants.ListRows()) == 0 {
			if err := checkFileHasSettings(arguments[0]); err != nil {
				return err
			}
		}
		return flags.applyGrants(command.Context(), grants, baseVersion)
	}
	return command
}

// grantsReplacement holds the state that the attempts of one "permissions apply" share.
type grantsReplacement struct {
	request           *peerpb.ReplaceGrantsRequest
	grantsVersion     string
	hasUnknownOutcome bool
}

// saveGrants makes each attempt conditional on the nonce from before it, so that a delayed one undoes no later change.
// Once an attempt may have been saved, it adopts another nonce only if the grants in force equal those of the request.
func (r *grantsReplacement) saveGrants(ctx context.Context, voters peerpb.AdminClient) (*peerpb.PolicyChange, error) {
	for {
		policy, err := voters.GetPolicy(ctx, &peerpb.GetPolicyRequest{IsVersionOnly: true})
		if err != nil {
			return nil, err
		}
		if policy.GrantsNonce != nil {
			hasChanged := r.request.ExpectedNonce != nil && *r.request.ExpectedNonce != *policy.GrantsNonce
			if r.hasUnknownOutcome && hasChanged && policy.GrantsVersion != r.grantsVersion {
				return nil, fmt.Errorf("%w: another administrator has changed the grants since", admin.ErrUnknownOutcome)
			}
			r.request.ExpectedNonce = policy.GrantsNonce
		}
		var server peer.Peer
		change, err := voters.ReplaceGrants(ctx, r.request, grpc.Peer(&server))
		r.hasUnknownOutcome = r.hasUnknownOutcome || admin.HasUnknownOutcome(err, server)
		if !admin.IsGrantsConflict(err) {
			return change, err
		}
	}
}

// checkFileHasSettings refuses an empty file, which a failed command leaves, since it would lock out every client.
func checkFileHasSettings(path string) error {
	var settings map[string]any
	if err := config.DecodeFile(path, &settings); err != nil || len(settings) > 0 {
		return err
	}
	return fmt.Errorf("%s is empty; to remove every grant, write grants = []", path)
}

func newApprovePermissionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "approve",
		Short: "Open a restored cluster to clients and replicas",
		Long: `Open a restored cluster to clients, replicas and the other administrators. You attest that
you have repeated every withdrawal and revocation that is newer than the backup.`,
		Args: cobra.NoArgs,
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callAdminShownBy(command.Context(), flags, "admin permissions show", func(ctx context.Context, voters peerpb.AdminClient) error {
			change, err := voters.ApproveAccess(ctx, &peerpb.ApproveAccessRequest{})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"outcome", "saved"}, {"cursor", change.Cursor}})
		})
	}
	return command
}

func newShowPermissionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the grants as a file for apply, and the revoked certificates as comments", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		policy, grants, err := fetchPolicy(command.Context(), flags)
		if err != nil {
			return err
		}
		return printPolicy(command.OutOrStdout(), flags.isJSON(), policy, grants)
	}
	return command
}

func printPolicy(output io.Writer, asJSON bool, policy *peerpb.Policy, grants *access.Grants) error {
	if asJSON {
		return jsonl.WriteLine(output, map[string]any{
			"base_version": policy.GrantsVersion, "grants": grants.ListGrants(), "revocations": policy.Revocations, "under_review": policy.IsUnderReview,
		})
	}
	text, err := toml.Marshal(auth.GrantsFile{BaseVersion: &policy.GrantsVersion, Grants: grants.ListGrants()})
	if err != nil {
		return err
	}
	for _, revocation := range policy.Revocations {
		text = fmt.Appendf(text, "# Revoked: %s", quoteUnprintable(revocation.Description))
		if revocation.KeyFingerprint != "" {
			text = fmt.Appendf(text, ", key %s", revocation.KeyFingerprint)
		}
		text = append(text, '\n')
	}
	if policy.IsUnderReview {
		text = append(text, "# This cluster was restored, and denies clients and replicas until tidemark admin permissions approve.\n"...)
	}
	_, err = output.Write(text)
	return err
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke CERTIFICATE_FILE",
		Short: "Deny a certificate and its predecessors on every node",
		Long: `Deny the first certificate in CERTIFICATE_FILE, close its connections, and wait until every node enforces that.

This covers every certificate with the same key, and every one with the same role
and name that was issued no later. It cannot be undone. A later certificate with
a new key keeps the grants.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addPolicyChangeFlags(command)
	isKeyOnly := command.Flags().Bool("key-only", false, "leave the earlier certificates of that name valid, if they have other keys")
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		chain, err := auth.LoadChain(arguments[0])
		if err != nil {
			return err
		}
		subject, request := auth.ParseClient(chain[0]), &peerpb.RevokeCertificatesRequest{KeyOnly: *isKeyOnly}
		for _, certificate := range chain {
			request.Certificate = append(request.Certificate, certificate.Raw...)
		}
		flags.rejectsFenced = auth.Role(subject.Role) == auth.RoleAdministrator || auth.Role(subject.Role) == auth.RoleVoter
		report := policyChangeReport{Revoked: subject.String()}
		return flags.changePolicy(report, func(ctx context.Context, voters peerpb.AdminClient) (*peerpb.PolicyChange, error) {
			return voters.RevokeCertificates(ctx, request)
		})
	}
	return command
}
