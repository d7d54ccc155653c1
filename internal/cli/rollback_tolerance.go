package cli

import (
	"cmp"
	"os"

	"github.com/spf13/cobra"
)

const rollbackToleranceVariable = "TIDEMARK_ROLLBACK_TOLERANCE"

// addRollbackToleranceFlag returns a function that gives the number of reverted voters that a membership must tolerate (I16).
func addRollbackToleranceFlag(command *cobra.Command) (getTolerance func() (int, error)) {
	text := command.Flags().String("rollback-tolerance", cmp.Or(os.Getenv(rollbackToleranceVariable), "1"),
		"`count` of voters, 0 or 1, whose virtual machine may be reverted without losing a saved write; 1 needs four or six voters ($"+rollbackToleranceVariable+")")
	return func() (int, error) {
		switch *text {
		case "0":
			return 0, nil
		case "1":
			return 1, nil
		}
		return 0, newUsageError("--rollback-tolerance or %s is %q, expected 0 or 1", rollbackToleranceVariable, *text)
	}
}
