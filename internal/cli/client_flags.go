package cli

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/rpc"
)

const (
	outputText = "text"
	outputJSON = "json"

	endpointVariable = "TIDEMARK_ENDPOINT"
)

// clientFlags are the flags of every command that connects to a node.
type clientFlags struct {
	endpointList string
	region       string
	clusterID    string
	timeout      time.Duration
	output       string
	tls          config.TLS
	workloadAPI  string
	// tlsConfig is the result of the first loadNetwork.
	tlsConfig *tls.Config
	flagSet   *pflag.FlagSet
	// ignoresAgents is true for the confirmation of a change of permissions.
	ignoresAgents bool
	// acceptsExpired is false unless the command has the flag --accept-expired.
	acceptsExpired bool
}

// addClientFlags registers the flags, and validates them before the command runs.
func addClientFlags(command *cobra.Command) *clientFlags {
	flags := command.Flags()
	f := &clientFlags{flagSet: flags}
	flags.StringVar(&f.endpointList, "endpoint", os.Getenv(endpointVariable), "comma-separated node `addresses` ($TIDEMARK_ENDPOINT; default: the running local cluster)")
	flags.StringVar(&f.region, "region", "", "use the local cluster's nodes in this `region`")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "time limit of each request")
	flags.StringVarP(&f.output, "output", "o", outputText, "output `format`: text or json")
	flags.StringVar(&f.tls.CAFile, "tls-ca", os.Getenv("TIDEMARK_TLS_CA"), "CA certificate `file` ($TIDEMARK_TLS_CA)")
	flags.StringVar(&f.tls.CertificateFile, "tls-cert", os.Getenv("TIDEMARK_TLS_CERT"), "certificate `file` ($TIDEMARK_TLS_CERT)")
	flags.StringVar(&f.tls.KeyFile, "tls-key", os.Getenv("TIDEMARK_TLS_KEY"), "private key `file` ($TIDEMARK_TLS_KEY)")
	flags.StringVar(&f.workloadAPI, "workload-api", os.Getenv("TIDEMARK_WORKLOAD_API"),
		"take the certificate from the SPIFFE Workload API at this `address` ($TIDEMARK_WORKLOAD_API)")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("output",
		cobra.FixedCompletions([]string{outputText, outputJSON}, cobra.ShellCompDirectiveNoFileComp)))
	command.PreRunE = func(*cobra.Command, []string) error { return f.validateValues() }
	return f
}

// addClusterFlag registers --cluster-id, for the commands that take a cursor or a version.
func (f *clientFlags) addClusterFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.clusterID, "cluster-id", "", "fail unless the node belongs to the cluster with this `ID`, which a restore changes")
}

func (f *clientFlags) validateValues() error {
	f.output = strings.ToLower(f.output)
	if f.output != outputText && f.output != outputJSON {
		return newUsageError("--output is %q, expected text or json", f.output)
	}
	if f.timeout <= 0 {
		return newUsageError("--timeout is %v, expected a positive duration", f.timeout)
	}
	return cmp.Or(f.validateTarget(), f.validateCredentials())
}

func (f *clientFlags) validateCredentials() error {
	switch {
	case f.workloadAPI == "":
		return f.tls.Validate()
	case f.tls.CertificateFile != "" || f.tls.KeyFile != "":
		return newUsageError("--workload-api supplies the certificate, but --tls-cert or --tls-key is set too: use only one of them")
	case f.tls.CAFile == "":
		return newUsageError("--workload-api needs --tls-ca, the CA that signs the cluster's nodes")
	}
	return nil
}

// validateTarget refuses a command line that could reach another cluster than
// the intended one. An unset shell variable expands to an empty value, which
// must neither select the local cluster nor turn a guard off.
func (f *clientFlags) validateTarget() error {
	for _, name := range []string{"region", "cluster-id", "request-id"} {
		if f.flagSet.Changed(name) && f.flagSet.Lookup(name).Value.String() == "" {
			return newUsageError("--%s is empty", name)
		}
	}
	_, hasVariable := os.LookupEnv(endpointVariable)
	switch hasAddress := len(f.splitEndpoints()) > 0; {
	case f.flagSet.Changed("endpoint") && !hasAddress:
		return newUsageError("--endpoint is %q, expected at least one address", f.endpointList)
	case f.region != "" && hasAddress:
		return newUsageError("--region selects nodes of the local cluster, but --endpoint or %s names %s: use only one of them", endpointVariable, f.endpointList)
	case f.region == "" && hasVariable && !hasAddress:
		return newUsageError("%s is set but holds no address: unset it to use the local cluster", endpointVariable)
	}
	return nil
}

func (f *clientFlags) splitEndpoints() []string {
	return strings.Fields(strings.ReplaceAll(f.endpointList, ",", " "))
}

func (f *clientFlags) isJSON() bool { return f.output == outputJSON }

// withTimeout bounds one request by --timeout.
func (f *clientFlags) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, f.timeout, f.newTimeoutError())
}

func (f *clientFlags) newTimeoutError() error {
	return fmt.Errorf("no answer within the timeout of %v", f.timeout)
}

// resolveEndpoints returns at least one address.
func (f *clientFlags) resolveEndpoints() ([]string, error) {
	nodes, err := f.resolveNodes()
	return devcluster.GetAddresses(nodes), err
}

// resolveNodes returns at least one node. Those of --endpoint are named by their address.
func (f *clientFlags) resolveNodes() ([]devcluster.NodeSpec, error) {
	var nodes []devcluster.NodeSpec
	for _, address := range f.splitEndpoints() {
		nodes = append(nodes, devcluster.NodeSpec{Name: address, Address: address})
	}
	if len(nodes) > 0 {
		return nodes, nil
	}
	manifest, err := devcluster.FindManifest()
	if err != nil {
		return nil, fmt.Errorf("%w, or pass --endpoint", err)
	}
	nodes = manifest.Nodes
	if f.region != "" {
		nodes = slices.DeleteFunc(nodes, func(node devcluster.NodeSpec) bool { return node.Region != f.region })
	}
	if len(nodes) == 0 {
		return nil, newUsageError("the local cluster has no node in region %q", f.region)
	}
	return nodes, nil
}

// processDialer lets each step of a command use the lookups of the earlier ones.
var processDialer rpc.Dialer

// loadNetwork returns the network of commands that call a service other than the native API.
func (f *clientFlags) loadNetwork() (_ transport.Network, err error) {
	if f.tlsConfig == nil {
		f.tlsConfig, err = f.loadTLSConfig()
	}
	return transport.Network{Dialer: &processDialer, TLS: f.tlsConfig}, err
}

// loadTLSConfig returns nil if TLS is off. The connection to the Workload API lasts as long as the process.
func (f *clientFlags) loadTLSConfig() (*tls.Config, error) {
	if f.workloadAPI == "" {
		return auth.LoadClientConfig(f.tls)
	}
	ctx, cancel := f.withTimeout(context.Background())
	defer cancel()
	tlsConfig, _, err := auth.OpenWorkloadConfig(ctx, f.workloadAPI, f.tls.CAFile)
	return tlsConfig, err
}

// resolveTarget returns the selected endpoints, and the network that reaches them.
func (f *clientFlags) resolveTarget() (transport.Network, []string, error) {
	network, err := f.loadNetwork()
	if err != nil {
		return transport.Network{}, nil, err
	}
	endpoints, err := f.resolveEndpoints()
	return network, endpoints, err
}

// runWithClient calls run with a client of the selected endpoints.
func (f *clientFlags) runWithClient(run func(*client.Client) error) error {
	network, endpoints, err := f.resolveTarget()
	if err != nil {
		return err
	}
	c, err := client.New(client.Options{
		Endpoints: endpoints, TLS: network.TLS, ClusterID: f.clusterID, GetConnections: 1, AcceptExpired: f.acceptsExpired, IgnoreAgents: f.ignoresAgents,
	})
	if err != nil {
		return newUsageError("%w", err)
	}
	defer c.Close()
	return run(c)
}
