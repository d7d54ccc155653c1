package cli

import (
	"context"
	"errors"
	"fmt"
	"log"
	"log/slog"
	"net"
	"net/http"
	"os"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/cli/backup/continuous"
	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

// followFlags are the flags of a continuous backup.
type followFlags struct {
	*logFlags
	isEnabled                   bool
	retention, snapshotInterval time.Duration
	httpAddress                 string
}

func addFollowFlags(command *cobra.Command) *followFlags {
	f, flags := &followFlags{logFlags: addLogFlags(command)}, command.Flags()
	flags.BoolVar(&f.isEnabled, "follow", false, "keep running, and store every saved change within seconds")
	flags.DurationVar(&f.retention, "retention", 7*24*time.Hour, "with --follow, the time for which every cursor stays restorable")
	flags.DurationVar(&f.snapshotInterval, "snapshot-interval", 24*time.Hour, "with --follow, the longest time between two snapshots")
	flags.StringVar(&f.httpAddress, "http-listen", "", "with --follow, serve /metrics and /healthz at this `address`")
	return f
}

func (f *followFlags) validateValues(command *cobra.Command, url string) error {
	for _, name := range []string{"retention", "snapshot-interval", "http-listen"} {
		if command.Flags().Changed(name) && !f.isEnabled {
			return newUsageError("--%s needs --follow", name)
		}
	}
	info, err := os.Stat(url)
	switch {
	case url == "":
		return newUsageError("URL is empty")
	case f.retention < time.Second || f.snapshotInterval < time.Second:
		return newUsageError("--retention is %v and --snapshot-interval is %v, expected at least 1s for both", f.retention, f.snapshotInterval)
	case f.isEnabled && (url == "-" || err == nil && !info.IsDir()):
		return newUsageError("--follow needs a directory or s3://BUCKET/PREFIX, and %s is neither", url)
	}
	return nil
}

// isObjectStoreURL distinguishes a directory and a URL with a scheme from the path of a backup file.
func isObjectStoreURL(url string) bool {
	info, err := os.Stat(url)
	return strings.Contains(url, "://") || strings.HasSuffix(url, "/") || url != "-" && err == nil && info.IsDir()
}

// runObjectStoreBackup is the command backup for a directory or a bucket.
func runObjectStoreBackup(command *cobra.Command, url string, flags *clientFlags, follow *followFlags) error {
	objects, err := objectstore.Open(url)
	if err != nil {
		return newUsageError("%w", err)
	}
	_, endpoints, err := flags.resolveTarget() // This also loads the TLS configuration, which the copies of flags share.
	if err != nil {
		return err
	}
	if !strings.Contains(url, "://") {
		if err := (vfs.OS{}).CreateDirectory(url); err != nil {
			return err
		}
	}
	if !follow.isEnabled {
		summary, err := continuous.AddSnapshot(command.Context(), retryWithWarnings(objects, command), flags.useBackupSource)
		if err != nil {
			return fmt.Errorf("%s: %s", url, rpc.DescribeError(err))
		}
		return printFields(command.OutOrStdout(), flags.isJSON(), listBackupFields(summary))
	}
	return follow.runProcess(command, func(logger *slog.Logger) error {
		follower := continuous.NewFollower(continuous.Options{
			Objects: objects, UseSource: flags.useBackupSource, EndpointCount: len(endpoints),
			Retention: follow.retention, SnapshotInterval: follow.snapshotInterval, Logger: logger,
		})
		if follow.httpAddress != "" {
			listener, err := net.Listen("tcp", follow.httpAddress)
			if err != nil {
				return fmt.Errorf("--http-listen: %w", err)
			}
			server := &http.Server{Handler: newFollowerHandler(follower, follow.snapshotInterval), ReadTimeout: flags.timeout, WriteTimeout: flags.timeout}
			defer server.Close()
			go server.Serve(listener) //nolint:errcheck // It ends with Close.
		}
		if err := follower.Run(command.Context()); err != nil {
			return fmt.Errorf("%s: %s", url, rpc.DescribeError(err))
		}
		return nil
	})
}

// retryWithWarnings is for a command that ends. A follower logs and counts its retries.
func retryWithWarnings(objects objectstore.Store, command *cobra.Command) objectstore.Store {
	logger := log.New(command.ErrOrStderr(), "", 0) // Requests are concurrent.
	return objectstore.NewRetryingStore(objects, func(err error) { logger.Printf("retrying: %v", err) })
}

// useBackupSource implements continuous.SourceFunc.
func (f *clientFlags) useBackupSource(ctx context.Context, clusterID string, use func(backup.Source) error) error {
	selected := *f
	switch {
	case f.clusterID == "":
		selected.clusterID = clusterID
	case clusterID != "" && clusterID != f.clusterID:
		return errors.New("it holds a backup of cluster " + clusterID + ", but --cluster-id is " + f.clusterID)
	}
	return selected.callFreshestEndpoint(ctx, compareLiveness, false, func(pool *transport.Pool, connection *grpc.ClientConn, _ bool) error {
		return use(selected.newBackupSource(pool, connection))
	})
}

func newFollowerHandler(follower *continuous.Follower, snapshotInterval time.Duration) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_lag_seconds", Help: "Time since the newest restorable state was last known to be current."},
			func() float64 { return max(0, time.Since(follower.GetStatus().Time).Seconds()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_cursor", Help: "Newest cursor that a restore reaches."},
			func() float64 { return float64(follower.GetStatus().Cursor) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_snapshot_age_seconds", Help: "Time since the newest snapshot was stored."},
			func() float64 { return max(0, time.Since(follower.GetStatus().SnapshotTime).Seconds()) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_snapshot_interval_seconds", Help: "Value of --snapshot-interval."}, snapshotInterval.Seconds),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_gaps", Help: "Ranges of cursors since the oldest snapshot that cannot be restored."},
			func() float64 { return float64(follower.GetStatus().GapCount) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_gap_timestamp_seconds", Help: "Time of the end of the newest gap, or 0."},
			func() float64 { return float64(max(0, follower.GetStatus().GapTime.Unix())) }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "tidemark_backup_damaged_objects", Help: "Snapshots and journal objects that could not be read back."},
			func() float64 { return float64(follower.GetStatus().DamagedCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_backup_failures_total", Help: "Failed attempts to read the cluster or to use the object store."},
			func() float64 { return float64(follower.GetStatus().FailureCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_backup_snapshots_total", Help: "Snapshots that this process has stored."},
			func() float64 { return float64(follower.GetStatus().SnapshotCount) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "tidemark_backup_stored_bytes_total", Help: "Bytes of snapshots and batches that this process has stored."},
			func() float64 { return float64(follower.GetStatus().StoredSize) }),
	)
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /healthz", func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprintln(writer, "ok") })
	return mux
}
