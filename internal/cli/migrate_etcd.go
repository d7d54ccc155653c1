package cli

import (
	"fmt"

	"github.com/spf13/cobra"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/cli/migration"
)

func newMigrateEtcdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "migrate-etcd ADDRESS [PREFIX]",
		Short: "Copy a live etcd, and follow it until stopped",
		Long: `Copy a live etcd, and follow it until stopped. It prints its lag every second, and resumes
when it is run again with the same --state-file. Keys that etcd never had are kept.
` + etcdSourceHelp,
		Example: "  tidemark migrate-etcd 10.0.0.5:2379 policy/\n  tidemark migrate-etcd 10.0.0.5:2379 policy/ --compare",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags, etcd := addClientFlags(command), addEtcdFlags(command)
	m := migration.Migration{ReportProgress: func(progress migration.Progress) {
		if flags.isJSON() {
			_ = jsonl.WriteLine(command.OutOrStdout(), progress) // The copy matters more than its report.
		} else {
			fmt.Fprintf(command.OutOrStdout(), "copied through revision %d, lag %d; left out %d with a lease\n", progress.Revision, progress.Lag, progress.LeasedCount)
		}
	}}
	command.Flags().StringVar(&m.StatePath, "state-file", "migrate-etcd.json", "`file` that records the progress")
	command.Flags().BoolVar(&m.Overwrites, "overwrite", false, "make PREFIX equal to etcd's, undoing every change that was made in Tidemark")
	isComparing := command.Flags().Bool("compare", false, "only list the keys that differ, and fail if there are any")
	command.MarkFlagsMutuallyExclusive("compare", "overwrite")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithClient(func(destination *client.Client) error {
			return etcd.runWithSource(command.Context(), arguments[0], func(source *clientv3.Client) error {
				m.Source, m.Destination, m.Prefix = source, destination, getPrefixArgument(arguments[1:])
				if *isComparing {
					return compareWithEtcd(command, &migration.Snapshot{Source: source, Prefix: m.Prefix}, destination)
				}
				if err := m.Run(command.Context()); command.Context().Err() == nil {
					return err
				}
				return nil
			})
		})
	}
	return command
}

func compareWithEtcd(command *cobra.Command, snapshot *migration.Snapshot, destination *client.Client) error {
	differenceCount := 0
	err := snapshot.VisitDifferences(command.Context(), destination, func(operation client.Operation, _ int64) {
		finding := "missing or different"
		if differenceCount++; operation.Type == api.OperationType_OPERATION_TYPE_DELETE {
			finding = "only in Tidemark"
		}
		fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", finding, quoteUnprintable(operation.Key))
	})
	if err != nil {
		return err
	}
	if differenceCount > 0 {
		return fmt.Errorf("the sides differ in %s at revision %d", formatRecordCount(differenceCount), snapshot.Revision)
	}
	command.PrintErrf("both sides have the same %s at revision %d; left out %d with a lease\n", formatRecordCount(snapshot.RecordCount), snapshot.Revision, snapshot.LeasedCount)
	return nil
}
