package command

import (
	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/testing/bench/mirrorload"
)

// newMirrorWorkerCommand returns the child process of --mirrors.
func newMirrorWorkerCommand() *cobra.Command {
	return &cobra.Command{
		Use: mirrorload.Command, Hidden: true, Args: cobra.NoArgs, SilenceUsage: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return mirrorload.RunWorker(command.Context(), command.InOrStdin(), command.OutOrStdout())
		},
	}
}
