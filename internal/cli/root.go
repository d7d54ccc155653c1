// Package cli implements the commands of the tidemark program.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// The program's exit statuses.
const (
	exitSuccess     = 0
	exitFailure     = 1
	exitUsage       = 2
	exitRefused     = 3
	exitUnknown     = 4
	exitNotFound    = 5
	exitUnconfirmed = 6
	exitRetired     = 7
)

// exitError ends the program with a particular status. If err is nil the command has already reported it.
type exitError struct {
	status int
	err    error
}

func (e exitError) Error() string { return fmt.Sprint(e.err) }

func newUsageError(format string, arguments ...any) error {
	return exitError{status: exitUsage, err: fmt.Errorf(format, arguments...)}
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:           "tidemark",
		Short:         "A replicated journal store that gives every region one ordered copy of its data",
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	addGroup := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, command := range commands {
			command.GroupID = title
			root.AddCommand(command)
		}
	}
	addGroup("Read and write:", newPutCommand(), newIncrementCommand(), newDeleteCommand(), newTransactionCommand(),
		newGetCommand(), newListCommand(), newWatchCommand(), newHistoryCommand(), newRevertCommand(),
		newDiffCommand(), newApplyCommand(), newImportCommand(), newExportCommand(), newExportEtcdCommand(), newMigrateEtcdCommand())
	addGroup("Run nodes:", newInitCommand(), newVoterCommand(), newReplicaCommand(), newAgentCommand())
	addGroup("Operate:", newStatusCommand(), newVerifyCommand(), newFleetCommand(), newBackupCommand(), newRestoreCommand(),
		newAdminCommand(), newCertificatesCommand())
	addGroup("Develop and test:", newDevCommand(), newCheckCommand())
	root.AddCommand(newVersionCommand())
	requireDecimalFlags(root)
	return root
}

// Run executes one command line and returns the exit status. SIGINT and SIGTERM
// cancel the command's context; a second signal ends the process.
func Run(arguments []string, stdin io.Reader, stdout, stderr io.Writer) int {
	ctx, stopSignals := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stopSignals()
	context.AfterFunc(ctx, stopSignals)

	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	assignExitStatuses(root)
	command, err := root.ExecuteContextC(ctx)
	if err == nil {
		return exitSuccess
	}
	// Only cobra's own errors, about arguments and flags, have no status.
	exit, hasStatus := errors.AsType[exitError](err)
	if !hasStatus {
		exit = exitError{status: exitUsage, err: err}
	}
	if exit.err != nil {
		printError(stderr, exit.err)
	}
	if exit.status == exitUsage {
		fmt.Fprintf(stderr, "Run '%s --help' for usage.\n", command.CommandPath())
	}
	return exit.status
}

func printError(stderr io.Writer, err error) { fmt.Fprintln(stderr, "tidemark:", err) }

// assignExitStatuses gives exitFailure to each error of a RunE function that has no status.
func assignExitStatuses(command *cobra.Command) {
	if run := command.RunE; run != nil {
		command.RunE = func(command *cobra.Command, arguments []string) error {
			err := run(command, arguments)
			if _, hasStatus := errors.AsType[exitError](err); err == nil || hasStatus {
				return err
			}
			return exitError{status: exitFailure, err: err}
		}
	}
	for _, child := range command.Commands() {
		assignExitStatuses(child)
	}
}
