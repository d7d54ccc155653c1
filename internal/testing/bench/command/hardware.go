package command

import (
	"os"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/testing/bench/hardware"
)

func newHardwareCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "hardware",
		Short: "Measure the disk and memory limits behind the rooflines",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			result, err := hardware.Measure(directory)
			if err != nil {
				return err
			}
			return result.TabulateFigures("hardware").WriteText(command.OutOrStdout())
		},
	}
	command.Flags().StringVar(&directory, "dir", os.TempDir(), "directory on the disk to measure; needs 3 GB")
	return command
}
