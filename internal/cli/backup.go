package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// statusTimeout bounds the call that ranks an endpoint as the source of a backup.
const statusTimeout = 2 * time.Second

func addAllowStaleFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("allow-stale", false, "accept a node that cannot prove that it holds every saved write")
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Copy the state at one cursor to a file, while the cluster runs",
		Long: `Copy every record, with its version, at one cursor to FILE. Without --allow-stale the backup includes every
write that was saved before the command began. FILE is replaced only once the backup is whole and durable.`,
		Args: cobra.ExactArgs(1),
	}
	flags, allowsStale := addClientFlags(command), addAllowStaleFlag(command)
	flags.addClusterFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var summary backup.Summary
		progress := newProgressLine(command.ErrOrStderr(), "copying", 0)
		err := flags.callFreshestEndpoint(command.Context(), func(connection *grpc.ClientConn) error {
			source := backup.Source{
				Node: api.NewTidemarkClient(connection), ClusterID: flags.clusterID, AllowsStale: *allowsStale,
				Timeout: flags.timeout, Progress: progress.showCount,
			}
			return replaceFile(arguments[0], func(output io.Writer) (err error) {
				summary, err = source.Write(command.Context(), output)
				return err
			})
		})
		progress.eraseText()
		switch {
		case isUnavailable(err) && !*allowsStale:
			return fmt.Errorf("no endpoint supplied a current backup; --allow-stale accepts an older one: %s", rpc.DescribeError(err))
		case err != nil:
			return errors.New(rpc.DescribeError(err))
		}
		return printFields(command.OutOrStdout(), flags.isJSON(), listBackupFields(summary))
	}
	return command
}

func isUnavailable(err error) bool {
	return status.Code(err) == codes.Unavailable || status.Code(err) == codes.DeadlineExceeded
}

// callFreshestEndpoint calls call with each endpoint in turn, until one is available:
// first the live ones in the given order, then the others from the greatest cursor down.
func (f *clientFlags) callFreshestEndpoint(ctx context.Context, call func(*grpc.ClientConn) error) error {
	network, err := f.loadNetwork()
	if err != nil {
		return err
	}
	endpoints, err := f.resolveEndpoints()
	if err != nil {
		return err
	}
	pool := transport.NewPool(network)
	defer pool.Close()
	for _, endpoint := range sortByFreshness(ctx, pool, endpoints) {
		if err = pool.UseConnection(endpoint, call); !isUnavailable(err) {
			break
		}
	}
	return err
}

func sortByFreshness(ctx context.Context, pool *transport.Pool, endpoints []string) []string {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	ranks := make([]uint64, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() {
			// An endpoint that fails keeps rank 0.
			_ = pool.UseConnection(endpoint, func(connection *grpc.ClientConn) error {
				nodeStatus, err := api.NewTidemarkClient(connection).GetStatus(ctx, &api.GetStatusRequest{})
				if ranks[index] = nodeStatus.GetCursor(); nodeStatus.GetState() == "live" {
					ranks[index] = math.MaxUint64
				}
				return err
			})
		})
	}
	calls.Wait()
	return slices.SortedStableFunc(slices.Values(endpoints), func(a, b string) int {
		return cmp.Compare(ranks[slices.Index(endpoints, b)], ranks[slices.Index(endpoints, a)])
	})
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
	startCursor := command.Flags().Uint64("start-cursor", 0, "a `cursor` above every one that the old cluster or an earlier restore assigned (default: the microseconds since 1970)")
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
		cursor, err := source.ChooseStartCursor(*startCursor, time.Now())
		if err != nil {
			return err
		}
		if err := node.RestoreVoter(settings, source, cursor); err != nil {
			return err
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored %s from cursor %d of cluster %s into %s; the new cluster starts at cursor %d or above\n",
			formatRecordCount(source.RecordCount), source.Header.GetCursor(), source.Header.GetClusterId(), settings.DataDirectory, cursor)
		return err
	}
	return command
}
