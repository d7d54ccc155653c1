package cli

import (
	"context"
	"fmt"
	"io"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/access"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newPermissionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "permissions",
		Short: "Replace or print the grants of the whole cluster",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(newApplyPermissionsCommand(), newShowPermissionsCommand())
	return command
}

func newApplyPermissionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "apply FILE", Short: "Replace all grants with those in FILE", Args: cobra.ExactArgs(1)}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		grants, err := loadReplacementGrants(arguments[0])
		if err != nil {
			return err
		}
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			change, err := voters.ApplyGrants(ctx, &peerpb.ApplyGrantsRequest{Grants: []byte(grants.GetRow().Value)})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"outcome", "saved"}, {"cursor", change.Cursor}, {"grant_count", len(grants.ListGrants())}})
		})
	}
	return command
}

// loadReplacementGrants refuses an empty file, which a failed command leaves, since it would lock out every client.
func loadReplacementGrants(path string) (*access.Grants, error) {
	grants, err := auth.LoadGrants(path)
	if err != nil || len(grants.ListGrants()) > 0 {
		return grants, err
	}
	var settings map[string]any
	if err := config.DecodeFile(path, &settings); err != nil || len(settings) > 0 {
		return grants, err
	}
	return nil, fmt.Errorf("%s is empty; to remove every grant, write grants = []", path)
}

func newShowPermissionsCommand() *cobra.Command {
	command := &cobra.Command{Use: "show", Short: "Print the grants as a file for apply, and the revoked certificates as comments", Args: cobra.NoArgs}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			policy, err := voters.GetPolicy(ctx, &peerpb.GetPolicyRequest{})
			if err != nil {
				return err
			}
			return printPolicy(command.OutOrStdout(), flags.isJSON(), policy)
		})
	}
	return command
}

func printPolicy(output io.Writer, asJSON bool, policy *peerpb.Policy) error {
	grants, err := access.ParseGrants(string(policy.Grants))
	if err != nil {
		return fmt.Errorf("the grants in the journal: %w", err)
	}
	if asJSON {
		return jsonl.WriteLine(output, map[string]any{"grants": grants.ListGrants(), "revocations": append([]*peerpb.Revocation{}, policy.Revocations...)})
	}
	text, err := toml.Marshal(auth.GrantsFile{Grants: grants.ListGrants()})
	if err != nil {
		return err
	}
	for _, revocation := range policy.Revocations {
		text = fmt.Appendf(text, "# Revoked: %s, key %s\n", quoteUnprintable(revocation.Description), revocation.KeyFingerprint)
	}
	_, err = output.Write(text)
	return err
}

func newRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke CERTIFICATE_FILE",
		Short: "Deny a certificate on every node",
		Long: `Deny the first certificate in CERTIFICATE_FILE on every node, and close its connections.

This covers every certificate with the same key, and cannot be undone. One with
the same name and a new key keeps the grants.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		text, err := config.ReadText(arguments[0])
		if err != nil {
			return err
		}
		chain, err := auth.ParseCertificates(text)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		return callAdmin(command.Context(), flags, func(ctx context.Context, voters peerpb.AdminClient) error {
			change, err := voters.RevokeCertificate(ctx, &peerpb.RevokeCertificateRequest{Certificate: chain[0].Raw})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"outcome", "saved"}, {"cursor", change.Cursor}, {"revoked", auth.ParseClient(chain[0]).String()}})
		})
	}
	return command
}
