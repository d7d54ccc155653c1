package cli

import (
	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/bulk"
)

func newUnlockCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unlock PREFIX",
		Short: "Remove every lock at or under PREFIX",
		Long: `Remove every lock at or under PREFIX, such as those that a revoked client has left.

To end a migration, use migrate-etcd --finish or --abort instead. One that still runs has no lock
until its next write, and fails if another client makes a key differ from etcd's meanwhile.`,
		Args: cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(func(c *client.Client) error {
			unlock := client.Transaction{Operations: []client.Operation{{Type: api.OperationType_OPERATION_TYPE_UNLOCK_PREFIX, Key: arguments[0]}}}
			_, err := bulk.SaveWithRetry(command.Context(), c, unlock, flags.timeout)
			return reportUnlock(command, arguments[0], err)
		})
	}
	return command
}
