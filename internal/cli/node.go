package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/traceexport"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/faults"
	"github.com/dosmark/tidemark/internal/node"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/platform/logqueue"
	"github.com/dosmark/tidemark/internal/platform/maxprocs"
	"github.com/dosmark/tidemark/internal/voter"
	"github.com/dosmark/tidemark/internal/voter/consensus"
)

// The garbage that may accumulate between two collections. Voters are few and
// allocate several times as fast, so they spend more memory to collect less often.
const (
	replicaHeadroomBytes = 48 << 20
	voterHeadroomBytes   = 256 << 20
)

// logFlags are the flags of every command that runs a server.
type logFlags struct {
	logLevel slog.Level
	logsJSON bool
}

func addLogFlags(command *cobra.Command) *logFlags {
	f := &logFlags{}
	command.Flags().TextVar(&f.logLevel, "log-level", slog.LevelInfo, "least `level` to log: debug, info, warn or error")
	command.Flags().BoolVar(&f.logsJSON, "log-json", false, "log JSON Lines instead of key=value text")
	return f
}

// processFlags are the flags that voters and replicas share.
type processFlags struct {
	*logFlags
	faultPlanPath string
	insecure      bool
}

func addProcessFlags(command *cobra.Command) *processFlags {
	f := &processFlags{logFlags: addLogFlags(command)}
	flags := command.Flags()
	flags.StringVar(&f.faultPlanPath, "fault-control", "", "for tests: inject the faults in this plan `file`, and accept fault commands over HTTP")
	flags.BoolVar(&f.insecure, "insecure", false, "listen on addresses other than loopback without TLS")
	return f
}

func (f *processFlags) runNode(command *cobra.Command, self faults.Peer, isVoter bool, run func(node.Environment) error) error {
	return f.runProcess(command, func(logger *slog.Logger) error {
		go maxprocs.Run(command.Context())
		environment, err := f.newEnvironment(logger, self, isVoter)
		if err != nil {
			return err
		}
		var flushSpans func()
		if environment.TracerProvider, flushSpans, err = traceexport.Start(self.Name, self.Region, logger); err != nil {
			return err
		}
		defer flushSpans()
		return run(environment)
	})
}

// runProcess calls run. Neither a closed nor a full pipe on standard error stops the process, or delays its exit for long.
func (f *logFlags) runProcess(command *cobra.Command, run func(*slog.Logger) error) error {
	signal.Ignore(syscall.SIGHUP) // Tools send it to ask for a reload, which a node does by itself.
	signal.Ignore(syscall.SIGPIPE)
	options := &slog.HandlerOptions{Level: f.logLevel}
	var handler slog.Handler = slog.NewTextHandler(command.ErrOrStderr(), options)
	if f.logsJSON {
		handler = slog.NewJSONHandler(command.ErrOrStderr(), options)
	}
	queue := logqueue.New(handler)
	defer queue.Flush()
	err := run(queue.NewLogger())
	if err == nil {
		return nil
	}
	queue.AddWrite(func() { printError(command.ErrOrStderr(), err) })
	if errors.Is(err, consensus.ErrRetired) {
		return exitError{status: exitRetired}
	}
	return exitError{status: exitFailure}
}

func (f *processFlags) newEnvironment(logger *slog.Logger, self faults.Peer, isVoter bool) (node.Environment, error) {
	environment := node.Environment{Logger: logger, ResumeDirectory: voter.DefaultResumeDirectory, ProfileHandler: newProfileHandler()}
	if f.faultPlanPath == "" {
		return environment, nil
	}
	injector, err := faults.NewInjector(f.faultPlanPath, self, isVoter)
	if err != nil {
		return node.Environment{}, err
	}
	environment.FS, environment.Clock, environment.Dialer = injector.GetFS(), injector, injector
	environment.WrapPacketConn = injector.WrapPacketConn
	environment.AdminHandlers = map[string]http.Handler{faults.ControlPath: injector}
	return environment, nil
}

func newProfileHandler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	return mux
}

func addConfigFlag(command *cobra.Command) *string {
	path := command.Flags().String("config", "", "the voter's configuration `file`")
	cobra.CheckErr(command.MarkFlagRequired("config"))
	return path
}

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init --config FILE",
		Short: "Format a voter of a new cluster",
		Long: `Format a voter of a new cluster. Run it once on every voter, before the cluster's first start.
Never run it to replace a lost disk: start that voter blank, and it rejoins.`,
		Args: cobra.NoArgs,
	}
	path, getTolerance := addConfigFlag(command), addRollbackToleranceFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		tolerance, err := getTolerance()
		if err != nil {
			return err
		}
		settings, err := config.LoadVoter(*path)
		if err != nil {
			return err
		}
		settings.Insecure = true // Formatting opens no listener.
		if err := settings.Validate(); err != nil {
			return err
		}
		if tolerance > 0 && len(settings.Voters)%2 == 1 {
			return exitError{status: exitRefused, err: fmt.Errorf("with %d voters, one whose virtual machine is reverted can lose saved writes: "+
				"list six voters as 2+2+2, or four in four regions, or waive that protection with --rollback-tolerance 0", len(settings.Voters))}
		}
		if err := voternode.FormatVoter(settings); err != nil {
			return err
		}
		fmt.Fprintf(command.OutOrStdout(), "formatted %s for voter %q of cluster %q\n", settings.DataDirectory, settings.Name, settings.Cluster)
		return nil
	}
	return command
}

func newVoterCommand() *cobra.Command {
	command := &cobra.Command{Use: "voter --config FILE", Short: "Run a voter", Args: cobra.NoArgs}
	path, process := addConfigFlag(command), addProcessFlags(command)
	idlesIfRetired := command.Flags().Bool("idle-if-retired", false, "if this voter was replaced, wait for SIGINT or SIGTERM before exiting with status 7")
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings, err := config.LoadVoter(*path)
		if err != nil {
			return err
		}
		settings.Insecure, settings.Path = settings.Insecure || process.insecure, *path
		if err := settings.Validate(); err != nil {
			return err
		}
		slot := settings.Voters[settings.GetSlotIndex()]
		err = process.runNode(command, faults.Peer{Name: slot.Name, Region: slot.Region}, true, func(environment node.Environment) error {
			gcpacer.Start(voterHeadroomBytes)
			opened, err := voternode.OpenVoter(settings, environment)
			if err != nil {
				return err
			}
			return opened.Run(command.Context())
		})
		if *idlesIfRetired {
			waitIfRetired(command.Context(), err)
		}
		return err
	}
	return command
}

// waitIfRetired blocks until ctx ends if err has the status exitRetired, which Compose cannot exempt from its restarts.
func waitIfRetired(ctx context.Context, err error) {
	if exit, _ := errors.AsType[exitError](err); exit.status == exitRetired {
		<-ctx.Done()
	}
}

func newReplicaCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "replica --data-dir DIR --region R --join ADDR[,ADDR] --listen ADDR",
		Short: "Run a replica",
		Args:  cobra.NoArgs,
	}
	settings, process := addReplicaFlags(command), addProcessFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		settings.Insecure = process.insecure
		if err := settings.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		self := faults.Peer{Name: cmp.Or(settings.Name, settings.Advertise, settings.Listen), Region: settings.Region}
		return process.runNode(command, self, false, func(environment node.Environment) error {
			gcpacer.Start(replicaHeadroomBytes)
			return node.RunReplica(command.Context(), settings, environment)
		})
	}
	return command
}

func addReplicaFlags(command *cobra.Command) *config.Replica {
	settings, flags := &config.Replica{}, command.Flags()
	flags.StringVar(&settings.DataDirectory, "data-dir", "", "`directory` of the replica's copy; it may be empty or absent")
	flags.StringVar(&settings.Region, "region", "", "the replica's `region`")
	flags.StringSliceVar(&settings.Join, "join", nil, "`addresses` of any nodes of the cluster")
	flags.StringVar(&settings.Cluster, "cluster", "", "`name` of the cluster, as in the voters' configuration (default: the one that most seeds belong to, if no seed contradicts it)")
	flags.StringVar(&settings.Listen, "listen", "127.0.0.1:7460", "`address` for the native API, the etcd API and other nodes")
	flags.StringVar(&settings.HTTPListen, "http-listen", "", "`address` for HTTP/JSON, metrics, probes and the status page (default: none)")
	flags.StringVar(&settings.Advertise, "advertise", "", "`address` at which other nodes reach this one (default: the listen address)")
	flags.StringVar(&settings.Name, "name", "", "`name` in logs and status (default: the advertised address)")
	flags.StringVar(&settings.TLS.CAFile, "tls-ca", "", "CA certificate `file`")
	flags.StringVar(&settings.TLS.CertificateFile, "tls-cert", "", "certificate `file` with the replica role")
	flags.StringVar(&settings.TLS.KeyFile, "tls-key", "", "private key `file`")
	flags.StringVar(&settings.TLS.ClientCAFile, "tls-client-ca", "", "`file` of further CAs, which can sign only for clients")
	flags.StringVar(&settings.PermissionsFile, "permissions-file", "", "warn while the cluster's grants differ from those in this `file`, which grants nothing itself")
	flags.DurationVar(&settings.Retention.Duration.Duration, "retention-duration", 0, "most history to keep, by age (0: the default)")
	flags.Int64Var(&settings.Retention.Bytes, "retention-bytes", 0, "most history to keep, in `bytes` (0: the default)")
	flags.Int64Var(&settings.Retention.Changes, "retention-changes", 0, "most history to keep, as a `count` of changed keys and batches (0: the default)")
	flags.DurationVar(&settings.MaxConnectionAge, "max-connection-age", 0, "ask gRPC clients to reconnect after about this `duration`, for a load balancer (0: never)")
	flags.Int64Var(&settings.CopyRateLimit, "copy-rate-limit", 0, "limit on the background copy of values, in `bytes` per second (0: none)")
	flags.StringVar(&settings.ReadyWhen, "ready-when", config.ReadyWhenServing, "`state` in which /readyz succeeds: serving or complete")
	flags.IntVar(&settings.MaxConnections, "max-connections", config.DefaultMaxConnections, "most open connections on each listener")
	flags.DurationVar(&settings.EtcdProgressInterval.Duration, "etcd-progress-interval", 0, "time between the progress notifications of an idle etcd watch (default 5s)")
	flags.BoolVar(&settings.ServeStale, "serve-stale", false, "removed")
	_ = flags.MarkHidden("serve-stale") // It remains so that config.Common.Validate can name the upgrade step.
	return settings
}
