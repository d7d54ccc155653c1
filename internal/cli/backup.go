package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the state at one cursor to a file, while the cluster runs",
		Long:  "Copy every record, with its version, at one cursor to FILE. FILE is replaced only once the backup is whole and durable.",
		Args:  cobra.ExactArgs(1),
	}
	flags := addClientFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var summary backup.Summary
		progress := newProgressLine(command.ErrOrStderr(), "copying", 0)
		err := flags.callAnyEndpoint(func(connection *grpc.ClientConn) error {
			source := backup.Source{Node: api.NewTidemarkClient(connection), Timeout: flags.timeout, Progress: progress.showCount}
			return replaceFile(arguments[0], func(output io.Writer) (err error) {
				summary, err = source.Write(command.Context(), output)
				return err
			})
		})
		progress.eraseText()
		if err != nil {
			return errors.New(transport.DescribeError(err))
		}
		return printFields(command.OutOrStdout(), flags.isJSON(), listBackupFields(summary))
	}
	return command
}

func listBackupFields(summary backup.Summary) []field {
	header := summary.Header
	return []field{
		{"cluster_id", header.GetClusterId()}, {"cursor", header.GetCursor()}, {"records", summary.RecordCount},
		{"stale", header.GetStale()}, {"reason", header.GetStaleReason()},
	}
}

// replaceFile durably gives path the content that write produces, or leaves it unchanged.
func replaceFile(path string, write func(io.Writer) error) error {
	file, err := os.CreateTemp(filepath.Dir(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), path); err != nil {
		return err
	}
	return vfs.OS{}.SyncDirectory(filepath.Dir(path))
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP --config FILE",
		Short: "Format a voter of a new cluster that starts from a backup",
		Long: `Format a voter of a new cluster that starts with the records of BACKUP. Run it instead of init, with the
same BACKUP on every voter. The cluster gets a new identity, so old replicas, clients and cursors are refused.`,
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		settings, err := config.LoadVoter(*configPath)
		if err != nil {
			return err
		}
		settings.Insecure = true // Restoring opens no listener.
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		source, err := backup.Open(file)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if err := node.RestoreVoter(settings, source); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored %s from cursor %d of cluster %s into %s; the new cluster starts at cursor %d\n",
			formatRecordCount(source.RecordCount), source.Header.GetCursor(), source.Header.GetClusterId(), settings.DataDirectory, source.GetRestoreCursor())
		return err
	}
	return command
}
