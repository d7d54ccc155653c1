package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newResumeTTLsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resume-ttls --outage DURATION",
		Short: "Serve keys with a TTL again, after all voters rebooted or a backup was restored",
		Long: `Serve keys with a TTL again, after all voters rebooted or a backup was restored. No node could measure that
outage, so until this command it refuses every call that depends on such a key.

DURATION is taken from every TTL. It lasts until writes were saved again, from when they stopped or, after a restore, from
the time of the restored state: the one that restore has printed, or else the start of the backup file.
Round it up: with too short a DURATION, keys are served after their time.`,
		Example: "  tidemark admin resume-ttls --outage 45m",
		Args:    cobra.NoArgs,
	}
	flags := addClientFlags(command)
	outage := command.Flags().Duration("outage", 0, "the `duration` for which the cluster saved no writes")
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *outage <= 0 {
			return newUsageError("--outage is %v, expected the positive duration for which the cluster saved no writes", *outage)
		}
		return callAdminShownBy(command.Context(), flags, "status", func(ctx context.Context, voters peerpb.AdminClient) error {
			response, err := voters.ResumeTTLs(ctx, &peerpb.ResumeTTLsRequest{OutageNanos: int64(*outage)})
			if err != nil {
				return err
			}
			return printFields(command.OutOrStdout(), flags.isJSON(), []field{{"was_suspended", response.WasSuspended}})
		})
	}
	return command
}
