package cli

import (
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent"
	"github.com/dosmark/tidemark/internal/agent/traefik"
	"github.com/dosmark/tidemark/internal/platform/gcpacer"
	"github.com/dosmark/tidemark/internal/platform/maxprocs"
)

const agentHeadroomBytes = 16 << 20

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent --name NAME --prefix PREFIX... [--http-listen ADDRESS] [--output-dir DIR]",
		Short: "Deliver some prefixes to OPA, to files and to local programs",
		Long: `Deliver some prefixes to OPA, to files and to local programs.
A write with --wait-fleet succeeds only once those consumers enforce it.`,
		Args: cobra.NoArgs,
	}
	settings, connection, logging := addAgentFlags(command), addClientFlags(command), addLogFlags(command)
	connection.addClusterFlag(command)
	cobra.CheckErr(command.Flags().MarkHidden("output"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		for _, name := range []string{"name", "data-dir", "output-dir", "reload-command"} { // An unset shell variable must not turn a check off.
			if flag := command.Flags().Lookup(name); flag.Changed && flag.Value.String() == "" {
				return newUsageError("--%s is empty", name)
			}
		}
		if settings.OPACount < 0 {
			return newUsageError("--opa-count is %d, expected at least 0", settings.OPACount)
		}
		if !command.Flags().Changed("opa-count") {
			settings.OPACount = -1
		}
		if err := settings.Validate(); err != nil {
			return newUsageError("%w", err)
		}
		network, endpoints, err := connection.resolveTarget()
		if err != nil {
			return err
		}
		settings.Endpoints, settings.TLS, settings.ClusterID = endpoints, network.TLS, connection.clusterID
		return logging.runProcess(command, func(logger *slog.Logger) error {
			go maxprocs.RunSingle(command.Context())
			gcpacer.StartWithMinInterval(agentHeadroomBytes, maxprocs.SingleSampleInterval) // The two share their wake-ups.
			return agent.Run(command.Context(), *settings, logger)
		})
	}
	command.AddCommand(&cobra.Command{ // deploy/traefik/reload-traefik runs it.
		Use: "check-traefik DIR", Short: "Fail if Traefik would skip a part of the files in DIR", Hidden: true, Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error { return traefik.CheckFiles(arguments[0]) },
	})
	return command
}

func addAgentFlags(command *cobra.Command) *agent.Settings {
	settings, flags := &agent.Settings{}, command.Flags()
	flags.StringVar(&settings.Name, "name", "", "the agent's `name` in confirmations and on the status page")
	flags.StringArrayVar(&settings.Prefixes, "prefix", nil, "a `prefix` to deliver; repeat the flag for more")
	flags.StringVar(&settings.DataDirectory, "data-dir", "", "`directory` of the agent's identity (default: derive it from the host name, the addresses and --output-dir)")
	flags.StringVar(&settings.Listen, "listen", "", "loopback `address` or unix:PATH for reads through the native API")
	flags.StringVar(&settings.HTTPListen, "http-listen", "", "loopback `address` or unix:PATH for reads through HTTP, for OPA, and for probes and metrics")
	flags.StringVar(&settings.MonitorListen, "monitor-listen", "", "any `address` for probes and metrics alone")
	flags.BoolVar(&settings.Insecure, "insecure", false, "allow --listen and --http-listen on addresses other than loopback, although callers are not authenticated")
	flags.BoolVar(&settings.AllowStale, "allow-stale", false, "keep answering and renewing OPA's bundle while cut off, and start in a region that is cut off")
	flags.Int64Var(&settings.MaxMemory, "max-memory", client.DefaultMirrorMemory, "most `bytes` of records")
	flags.DurationVar(&settings.OPAValidity, "opa-validity", 30*time.Second, "`duration` after which the rule data.tidemark.valid fails in an OPA that has lost the cluster")
	flags.IntVar(&settings.OPACount, "opa-count", 0, "`number` of OPAs that run at once, so that a new one replaces a missing one immediately (default: the most so far, and a replacement waits for --opa-validity)")
	flags.StringVar(&settings.OutputDirectory, "output-dir", "", "keep each key in the file `DIR`/current/KEY")
	flags.StringVar(&settings.ReloadCommand, "reload-command", "", "shell `command` that succeeds once the consumer enforces the current files")
	flags.DurationVar(&settings.ReloadTimeout, "reload-timeout", 30*time.Second, "time limit of the reload command")
	flags.BoolVar(&settings.DeregistersOnStop, "deregister-on-stop", false, "leave the fleet on SIGTERM, because the consumers always stop before the agent")
	cobra.CheckErr(command.MarkFlagRequired("name"))
	cobra.CheckErr(command.MarkFlagRequired("prefix"))
	return settings
}
