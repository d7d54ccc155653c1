package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/serving/auth"
)

func newCertificatesCommand() *cobra.Command {
	var (
		hosts    []string
		lifetime time.Duration
	)
	namesByRole := map[auth.Role]*[]string{}
	command := &cobra.Command{
		Use:   "certs DIR",
		Short: "Make a CA and certificates for a trial",
		Long: `Make a CA in DIR, unless it has one, and issue ROLE-NAME.pem and ROLE-NAME-key.pem for each name.
Without any name, issue one certificate named "trial" for each role.
A client's name can be a SPIFFE ID. Its file name then omits spiffe:// and has + for each slash.`,
		Example: "  tidemark certs tls --voter v1,v2,v3 --replica edge --client billing --administrator ops",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			authority, err := auth.OpenAuthority(arguments[0])
			if err != nil {
				return err
			}
			for _, identity := range listRequestedIdentities(namesByRole) {
				files, err := authority.IssueCertificate(identity, hosts, lifetime)
				if err != nil {
					return err
				}
				fmt.Fprintf(command.OutOrStdout(), "%v: --tls-ca %s --tls-cert %s --tls-key %s\n", identity, files.CAFile, files.CertificateFile, files.KeyFile)
			}
			return nil
		},
	}
	for _, role := range auth.Roles {
		namesByRole[role] = command.Flags().StringSlice(string(role), nil, fmt.Sprintf("`names` that get a certificate with the %s role", role))
	}
	command.Flags().StringSliceVar(&hosts, "host", nil,
		"host `names` and IP addresses in node certificates, which etcd and HTTP clients check (default: those of the previous certificate, or else localhost)")
	command.Flags().DurationVar(&lifetime, "lifetime", 365*24*time.Hour, "time until the certificates expire")
	return command
}

func listRequestedIdentities(namesByRole map[auth.Role]*[]string) []auth.Identity {
	var requested, defaults []auth.Identity
	for _, role := range auth.Roles {
		defaults = append(defaults, auth.Identity{Name: "trial", Role: role})
		for _, name := range *namesByRole[role] {
			requested = append(requested, auth.Identity{Name: name, Role: role})
		}
	}
	if len(requested) == 0 {
		return defaults
	}
	return requested
}
