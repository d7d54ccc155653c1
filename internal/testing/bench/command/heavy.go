package command

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/testing/bench"
	"github.com/dosmark/tidemark/internal/testing/bench/heavy"
)

// newHeavyClientCommand returns the child process of the fairness scenario.
func newHeavyClientCommand() *cobra.Command {
	return &cobra.Command{
		Use: bench.HeavyClientCommand + " TASK", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			var task heavy.Task
			if err := json.Unmarshal([]byte(arguments[0]), &task); err != nil {
				return err
			}
			result, err := heavy.RunTask(command.Context(), task)
			if err != nil {
				return err
			}
			return json.NewEncoder(command.OutOrStdout()).Encode(result)
		},
	}
}
