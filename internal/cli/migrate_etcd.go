package cli

import (
	"errors"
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
progress in Tidemark, so it resumes when it is run again. PREFIX must be empty in Tidemark at first.
From then on Tidemark refuses other writes under PREFIX, until --finish.
` + etcdSourceHelp,
		Example: "  tidemark migrate-etcd 10.0.0.5:2379 policy/\n  tidemark migrate-etcd 10.0.0.5:2379 policy/ --finish",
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
	command.Flags().BoolVar(&m.Overwrites, "overwrite", false, "make PREFIX equal to etcd's, replacing or deleting every key that differs")
	isComparing := command.Flags().Bool("compare", false, "only list the keys that differ, and fail if there are any")
	isFinishing := command.Flags().Bool("finish", false, "end the migration if both sides are equal, and let clients write under PREFIX")
	isAborting := command.Flags().Bool("abort", false, "end the migration without contacting etcd, keep the keys as they are, and let clients write under PREFIX")
	command.MarkFlagsMutuallyExclusive("compare", "overwrite", "finish", "abort")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		m.Prefix = getPrefixArgument(arguments[1:])
		if strings.HasPrefix(m.Prefix, m.StatePrefix) {
			return newUsageError("--state-prefix %q covers every key under the prefix %q, so none would be copied", m.StatePrefix, m.Prefix)
		}
		return flags.runWithClient(func(destination *client.Client) error {
			m.Destination, m.CallTimeout = destination, flags.timeout
			if *isAborting {
				return reportUnlock(command, m.Prefix, m.Abort(command.Context()))
			}
			return etcd.runWithSource(command.Context(), arguments[0], flags.timeout, func(source *clientv3.Client) error {
				m.Source = source
				switch {
				case *isComparing:
					_, err := compareWithEtcd(command, &m)
					return err
				case *isFinishing:
					return finishMigration(command, &m)
				default:
					return runMigration(command, &m)
				}
			})
		})
	}
	return command
}

func runMigration(command *cobra.Command, m *migration.Migration) error {
	err := m.Run(command.Context())
	switch {
	case errors.Is(err, migration.ErrFinished):
		command.PrintErrln(err)
		return nil
	case command.Context().Err() != nil:
		return nil // A signal is an ordinary end.
	default:
		return err
	}
}

func finishMigration(command *cobra.Command, m *migration.Migration) error {
	err := m.Finish(command.Context(), func() (int64, error) {
		revision, err := compareWithEtcd(command, m)
		if err != nil {
			return 0, fmt.Errorf("%w; stop etcd's writers and let the migration reach a lag of 0, or end it as it is with --abort", err)
		}
		return revision, nil
	})
	return reportUnlock(command, m.Prefix, err)
}

func reportUnlock(command *cobra.Command, prefix string, err error) error {
	if err == nil {
		command.PrintErrf("clients can now write under prefix %q\n", prefix)
	}
	return err
}

func compareWithEtcd(command *cobra.Command, m *migration.Migration) (revision int64, _ error) {
	snapshot, differenceCount := &migration.Snapshot{Source: m.Source, Prefix: m.Prefix, CallTimeout: m.CallTimeout}, 0
	for pair, err := range m.ListPairs(command.Context(), snapshot) {
		if err != nil {
			return 0, err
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
		return 0, fmt.Errorf("the sides differ in %s at revision %d", formatRecordCount(differenceCount), snapshot.Revision)
	}
	if err := m.CheckStatePrefix(command.Context(), snapshot.Revision); err != nil {
		return 0, err
	}
	command.PrintErrf("both sides have the same %s at revision %d; left out %d with a lease\n", formatRecordCount(snapshot.RecordCount), snapshot.Revision, snapshot.LeasedCount)
	return snapshot.Revision, nil
}
