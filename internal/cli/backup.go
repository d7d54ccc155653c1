package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

func addAllowStaleFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("allow-stale", false, "accept a node that cannot prove that it holds every saved write")
}

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup URL [--follow]",
		Short: "Back up a running cluster to a file, a directory or S3, once or continuously",
		Long: `Copy every record, with its version, at one cursor to URL. The backup includes every write that was saved
before the command began. If no endpoint can prove that, --allow-stale takes the most advanced one and reports it as stale.
A file is replaced only once the backup is durable, and has been read back and checked against the cluster's digest.

If URL is -, the backup goes to standard output and the summary to standard error.

If URL is a directory, ends in a slash or is s3://BUCKET/PREFIX, a snapshot is added to it. With --follow the command also
stores every later change, so that restore can select any cursor or time. S3 needs AWS_ACCESS_KEY_ID and
AWS_SECRET_ACCESS_KEY, and reads AWS_REGION and AWS_ENDPOINT_URL.`,
		Example: "  tidemark backup s3://backups/tidemark --follow\n  tidemark backup - | age --recipient KEY > backup.age",
		Args:    cobra.ExactArgs(1),
	}
	flags, allowsStale := addClientFlags(command), addAllowStaleFlag(command)
	flags.addClusterFlag(command)
	follow := addFollowFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := follow.validateValues(command, arguments[0]); err != nil {
			return err
		}
		if follow.isEnabled || isObjectStoreURL(arguments[0]) {
			if *allowsStale {
				return newUsageError("--allow-stale needs a file or -, because a directory or a bucket takes only current backups")
			}
			return runObjectStoreBackup(command, arguments[0], flags, follow)
		}
		saveBackup := func(write func(io.Writer) error) error { return replaceFile(arguments[0], write, backup.Verify) }
		summaryOutput := command.OutOrStdout()
		if arguments[0] == "-" {
			if isTerminal(command.OutOrStdout()) {
				return newUsageError("standard output is a terminal; redirect it, or name a FILE")
			}
			saveBackup = (&backupStream{output: command.OutOrStdout()}).writeOnce
			summaryOutput = command.ErrOrStderr()
		} else if info, err := os.Lstat(arguments[0]); err == nil && !info.Mode().IsRegular() {
			return newUsageError("%s is not a regular file, and the backup would replace it; name another FILE, or - for standard output", arguments[0])
		}
		var summary backup.Summary
		progress := newProgressLine(command.ErrOrStderr(), "copying", 0)
		omitsProof := false
		copyFromEndpoint := func(pool *transport.Pool, connection *grpc.ClientConn, isClusterAmbiguous bool) error {
			source := flags.newBackupSource(pool, connection)
			source.OmitsProof, source.IgnoresStalenessBound, source.Progress = omitsProof, *allowsStale, progress.showCount
			source.AcceptsLostProof = *allowsStale && arguments[0] == "-" // A stream cannot start again with OmitsProof.
			writeBackup := func(output io.Writer) (err error) {
				summary, err = source.Write(command.Context(), output)
				if err == nil && isClusterAmbiguous && arguments[0] != "-" {
					return checkPreviousCluster(arguments[0], summary.Header.GetClusterId())
				}
				return err
			}
			return saveBackup(writeBackup)
		}
		err := flags.callFreshestEndpoint(command.Context(), compareLiveness, false, copyFromEndpoint)
		if backup.IsUnavailable(err) && *allowsStale {
			omitsProof = true
			err = flags.callFreshestEndpoint(command.Context(), compareProgress, true, copyFromEndpoint)
		}
		progress.eraseText()
		switch {
		case backup.IsUnavailable(err) && !*allowsStale && !errors.Is(err, backup.ErrEarlierRelease):
			return fmt.Errorf("no endpoint supplied a current backup; --allow-stale accepts an older one: %s", rpc.DescribeError(err))
		case err != nil:
			return errors.New(rpc.DescribeError(err))
		}
		return printFields(summaryOutput, flags.isJSON(), listBackupFields(summary))
	}
	return command
}

func (f *clientFlags) newBackupSource(pool *transport.Pool, connection *grpc.ClientConn) backup.Source {
	return backup.Source{
		Node: api.NewTidemarkClient(connection), ClusterID: f.clusterID, Timeout: f.timeout, Progress: func(int) {},
		CallVoter: func(address string, call func(api.TidemarkClient) error) error {
			return pool.UseConnection(address, func(voter *grpc.ClientConn) error { return call(api.NewTidemarkClient(voter)) })
		},
	}
}

// compareFunc returns a positive number if a is the better source of a backup.
type compareFunc func(a, b *api.NodeStatus) int

// compareProgress needs the index, because a change of the cluster state has no cursor.
func compareProgress(a, b *api.NodeStatus) int {
	return cmp.Or(cmp.Compare(a.GetCursor(), b.GetCursor()), cmp.Compare(a.GetBatchIndex(), b.GetBatchIndex()))
}

// fetchMissingIndexes sets the index of each node of an earlier release, which reports none, if another endpoint of its cluster has the same cursor and none a greater one.
// It fails if such a node refuses backups, since it may be ahead.
func (f *clientFlags) fetchMissingIndexes(ctx context.Context, pool *transport.Pool, endpoints []string, statuses []*api.NodeStatus) error {
	for index, nodeStatus := range statuses {
		isTied, isBehind := false, false
		for _, other := range statuses {
			if other != nodeStatus && other.GetClusterId() == nodeStatus.GetClusterId() {
				isTied, isBehind = isTied || other.GetCursor() == nodeStatus.GetCursor(), isBehind || other.GetCursor() > nodeStatus.GetCursor()
			}
		}
		if nodeStatus.GetClusterId() == "" || nodeStatus.GetBatchIndex() != 0 || !isTied || isBehind {
			continue
		}
		err := pool.UseConnection(endpoints[index], func(connection *grpc.ClientConn) error { // After any other failure, fillMissingIndexes applies.
			position, err := f.newBackupSource(pool, connection).FetchPosition(ctx)
			nodeStatus.BatchIndex = position.Index
			return err
		})
		isForeign := f.clusterID != "" && nodeStatus.GetClusterId() != f.clusterID
		if backup.IsUnavailable(err) && !errors.Is(err, backup.ErrEarlierRelease) && !isForeign {
			return fmt.Errorf("%s has the greatest cursor, %d, and supplied no backup; omit it from --endpoint to accept one that may be older: %s",
				endpoints[index], nodeStatus.GetCursor(), rpc.DescribeError(err))
		}
	}
	return nil
}

// fillMissingIndexes gives a node whose index is unknown the greatest one at its cursor, so that it does not seem to be behind.
func fillMissingIndexes(statuses []*api.NodeStatus) {
	for _, nodeStatus := range statuses {
		if nodeStatus.GetClusterId() == "" || nodeStatus.GetBatchIndex() != 0 {
			continue
		}
		for _, other := range statuses {
			if other.GetClusterId() == nodeStatus.GetClusterId() && other.GetCursor() == nodeStatus.GetCursor() {
				nodeStatus.BatchIndex = max(nodeStatus.GetBatchIndex(), other.GetBatchIndex())
			}
		}
	}
}

// compareLiveness prefers any live node, and otherwise the more advanced one.
func compareLiveness(a, b *api.NodeStatus) int {
	switch isALive, isBLive := a.GetState() == "live", b.GetState() == "live"; {
	case isALive && isBLive:
		return 0
	case isALive:
		return 1
	case isBLive:
		return -1
	}
	return compareProgress(a, b)
}

// callFreshestEndpoint calls call with each endpoint, from the best and then in the given order, until one is available and has capacity.
// If keepsGreatestCursor, it fails rather than continue with an endpoint that is behind an unavailable one.
// isClusterAmbiguous means that --cluster-id is unset and an endpoint has reported no cluster ID.
func (f *clientFlags) callFreshestEndpoint(
	ctx context.Context, compare compareFunc, keepsGreatestCursor bool, call func(_ *transport.Pool, _ *grpc.ClientConn, isClusterAmbiguous bool) error,
) error {
	timeout := statusTimeout
	if keepsGreatestCursor { // An endpoint without a status is skipped, although its cursor may be the greatest.
		timeout = max(timeout, f.timeout)
	}
	return f.runWithConnectTimeout(timeout, func(pool *transport.Pool, endpoints []string) (err error) {
		statuses := fetchStatusesWithTimeout(ctx, pool, endpoints, timeout)
		if f.clusterID == "" {
			if err := checkSameCluster(endpoints, statuses); err != nil {
				return err
			}
		}
		if keepsGreatestCursor {
			if err := f.fetchMissingIndexes(ctx, pool, endpoints, statuses); err != nil {
				return err
			}
		}
		fillMissingIndexes(statuses)
		getStatus := func(endpoint string) *api.NodeStatus { return statuses[slices.Index(endpoints, endpoint)] }
		ranked := slices.SortedStableFunc(slices.Values(endpoints), func(a, b string) int { return compare(getStatus(b), getStatus(a)) })
		isForeign := func(endpoint string) bool {
			id := getStatus(endpoint).GetClusterId()
			return f.clusterID != "" && id != "" && id != f.clusterID
		}
		if own := slices.DeleteFunc(slices.Clone(ranked), isForeign); len(own) > 0 { // Otherwise the first endpoint's refusal is the result.
			ranked = own
		}
		isClusterAmbiguous := f.clusterID == "" && slices.ContainsFunc(statuses, func(nodeStatus *api.NodeStatus) bool { return nodeStatus.GetClusterId() == "" })
		for index, endpoint := range ranked {
			if keepsGreatestCursor && compareProgress(getStatus(endpoint), getStatus(ranked[0])) < 0 {
				return fmt.Errorf("%s has the greatest cursor, %d, and supplied no backup; omit it from --endpoint to accept an older one: %s",
					ranked[index-1], getStatus(ranked[0]).GetCursor(), rpc.DescribeError(err))
			}
			err = pool.UseConnection(endpoint, func(connection *grpc.ClientConn) error { return call(pool, connection, isClusterAmbiguous) })
			// OutOfRange means that the copy has fallen behind this node's retention.
			if code := status.Code(err); !backup.IsUnavailable(err) && code != codes.ResourceExhausted && code != codes.OutOfRange {
				break
			}
		}
		return err
	})
}

// checkSameCluster returns an error if statuses name several clusters, whose cursors are not comparable.
func checkSameCluster(endpoints []string, statuses []*api.NodeStatus) error {
	first := slices.IndexFunc(statuses, func(nodeStatus *api.NodeStatus) bool { return nodeStatus.GetClusterId() != "" })
	for index, nodeStatus := range statuses {
		if id := nodeStatus.GetClusterId(); id != "" && id != statuses[first].ClusterId {
			return fmt.Errorf("%s belongs to cluster %s and %s to cluster %s, so their cursors are not comparable; list the nodes of one cluster in --endpoint, or give --cluster-id",
				endpoints[first], statuses[first].ClusterId, endpoints[index], id)
		}
	}
	return nil
}

// checkPreviousCluster returns an error if path holds a readable backup of another cluster than clusterID.
func checkPreviousCluster(path, clusterID string) error {
	if file, err := os.Open(path); err == nil {
		defer file.Close()
		if previousID, err := backup.ReadClusterID(file); err == nil && previousID != clusterID {
			return fmt.Errorf("%s holds a backup of cluster %s and is unchanged, because the source belongs to cluster %s and not every endpoint reported its cluster; "+
				"give --cluster-id, or name another FILE", path, previousID, clusterID)
		}
	}
	return nil
}

func listBackupFields(summary backup.Summary) []field {
	header := summary.Header
	return []field{
		{"cluster_id", header.GetClusterId()}, {"cursor", header.GetCursor()}, {"records", summary.RecordCount},
		{"stale", header.GetStale()}, {"reason", header.GetStaleReason()}, {"request_ids", summary.HasRequestIDs},
	}
}

// backupStream is an output that cannot be rewound.
type backupStream struct {
	output     io.Writer
	hasWritten bool
}

func (s *backupStream) Write(data []byte) (int, error) {
	s.hasWritten = true
	return s.output.Write(data)
}

// writeOnce hides the status code of a failure after the first byte, so that no other endpoint appends a second backup.
func (s *backupStream) writeOnce(write func(io.Writer) error) error {
	err := write(s)
	if err != nil && s.hasWritten {
		return fmt.Errorf("the backup on standard output is incomplete: %s", rpc.DescribeError(err))
	}
	return err
}

// getParentDirectory does not clean path, as filepath.Dir does: ".." after a symbolic link is the parent of the link's target.
func getParentDirectory(path string) string {
	directory, _ := filepath.Split(path)
	return cmp.Or(directory, ".")
}

// useTemporaryFile calls use with a new file in the directory of path, and then removes that file.
func useTemporaryFile(path string, use func(*os.File) error) error {
	file, err := os.CreateTemp(getParentDirectory(path), "."+filepath.Base(path)+"-*")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	return use(file)
}

// replaceFile durably gives path the content that write produces and verify accepts, or leaves it unchanged.
func replaceFile(path string, write func(io.Writer) error, verify func(io.ReaderAt) error) error {
	return useTemporaryFile(path, func(file *os.File) error {
		if err := write(file); err != nil {
			return err
		}
		if err := file.Sync(); err != nil {
			return err
		}
		if err := verify(file); err != nil {
			return fmt.Errorf("%s is unchanged, because its new content failed verification: %w", path, err)
		}
		if err := os.Rename(file.Name(), path); err != nil {
			return err
		}
		return vfs.OS{}.SyncDirectory(getParentDirectory(path))
	})
}
