package cli

import (
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/cli/migration"
)

func newMigrateEtcdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate-etcd ADDRESS [PREFIX]",
		Short: "Copy a live etcd, and follow it until stopped",
		Long: `Copy a live etcd, and follow it until stopped. It prints its lag every second. It keeps its
progress in Tidemark, so it resumes when it is run again. Keys that etcd never had are kept, and it
stops rather than undo a change that was made in Tidemark.
` + etcdSourceHelp,
		Example: "  tidemark migrate-etcd 10.0.0.5:2379 policy/\n  tidemark migrate-etcd 10.0.0.5:2379 policy/ --compare",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags, etcd := addClientFlags(command), addEtcdFlags(command)
	flags.timeout, command.Flag("timeout").DefValue = migration.Timeout, migration.Timeout.String()
	m := migration.Migration{ReportProgress: func(progress migration.Progress) {
		if flags.isJSON() {
			_ = jsonl.WriteLine(command.OutOrStdout(), progress) // The copy matters more than its report.
		} else {
			fmt.Fprintf(command.OutOrStdout(), "copied through revision %d, lag %d; left out %d with a lease\n", progress.Revision, progress.Lag, progress.LeasedCount)
		}
	}}
	m.ReportRestart = func(cause error) { command.PrintErrf("%v; comparing both sides again\n", cause) }
	command.Flags().StringVar(&m.StatePrefix, "state-prefix", migration.DefaultStatePrefix, "`prefix` of the keys in Tidemark that record the progress")
	command.Flags().BoolVar(&m.Overwrites, "overwrite", false, "make PREFIX equal to etcd's, undoing every change that was made in Tidemark")
	isComparing := command.Flags().Bool("compare", false, "only list the keys that differ, and fail if there are any")
	command.MarkFlagsMutuallyExclusive("compare", "overwrite")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		m.Prefix = getPrefixArgument(arguments[1:])
		if strings.HasPrefix(m.Prefix, m.StatePrefix) {
			return newUsageError("--state-prefix %q covers every key under the prefix %q, so none would be copied", m.StatePrefix, m.Prefix)
		}
		return flags.runWithClient(func(destination *client.Client) error {
			return etcd.runWithSource(command.Context(), arguments[0], flags.timeout, func(source *clientv3.Client) error {
				m.Source, m.Destination, m.CallTimeout = source, destination, flags.timeout
				if *isComparing {
					return compareWithEtcd(command, &m)
				}
				err := m.Run(command.Context())
				if command.Context().Err() != nil {
					return nil // A signal is the usual end.
				}
				return err
			})
		})
	}
	return command
}

func compareWithEtcd(command *cobra.Command, m *migration.Migration) error {
	snapshot, differenceCount := &migration.Snapshot{Source: m.Source, Prefix: m.Prefix, CallTimeout: m.CallTimeout}, 0
	for pair, err := range m.ListPairs(command.Context(), snapshot) {
		if err != nil {
			return err
		}
		if pair.IsEqual() {
			continue
		}
		differenceCount++
		finding := "only in Tidemark"
		if pair.IsInSource() {
			finding = "missing or different"
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", finding, quoteUnprintable(pair.Key))
	}
	if differenceCount > 0 {
		return fmt.Errorf("the sides differ in %s at revision %d", formatRecordCount(differenceCount), snapshot.Revision)
	}
	if err := m.CheckStatePrefix(command.Context(), snapshot.Revision); err != nil {
		return err
	}
	command.PrintErrf("both sides have the same %s at revision %d; left out %d with a lease\n", formatRecordCount(snapshot.RecordCount), snapshot.Revision, snapshot.LeasedCount)
	return nil
}
