package cli

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/node/config"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/testing/devcluster"
	"github.com/dosmark/tidemark/internal/transport"
)

const (
	outputText = "text"
	outputJSON = "json"
)

// clientFlags are the flags of every command that connects to a node.
type clientFlags struct {
	endpointList string
	region       string
	clusterID    string
	timeout      time.Duration
	output       string
	tls          config.TLS
}

// addClientFlags registers the flags, and validates them before the command runs.
func addClientFlags(command *cobra.Command) *clientFlags {
	f := &clientFlags{}
	flags := command.Flags()
	flags.StringVar(&f.endpointList, "endpoint", os.Getenv("TIDEMARK_ENDPOINT"), "comma-separated node `addresses` ($TIDEMARK_ENDPOINT; default: the running local cluster)")
	flags.StringVar(&f.region, "region", "", "use the local cluster's nodes in this `region`")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Second, "time limit of each request")
	flags.StringVarP(&f.output, "output", "o", outputText, "output `format`: text or json")
	flags.StringVar(&f.tls.CAFile, "tls-ca", os.Getenv("TIDEMARK_TLS_CA"), "CA certificate `file` ($TIDEMARK_TLS_CA)")
	flags.StringVar(&f.tls.CertificateFile, "tls-cert", os.Getenv("TIDEMARK_TLS_CERT"), "certificate `file` ($TIDEMARK_TLS_CERT)")
	flags.StringVar(&f.tls.KeyFile, "tls-key", os.Getenv("TIDEMARK_TLS_KEY"), "private key `file` ($TIDEMARK_TLS_KEY)")
	command.MarkFlagsMutuallyExclusive("endpoint", "region")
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
	return f.tls.Validate()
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
func (f *clientFlags) resolveNodes() ([]devcluster.Node, error) {
	var nodes []devcluster.Node
	for address := range strings.FieldsSeq(strings.ReplaceAll(f.endpointList, ",", " ")) {
		nodes = append(nodes, devcluster.Node{Name: address, Address: address})
	}
	if len(nodes) > 0 && f.region == "" {
		return nodes, nil
	}
	manifest, err := devcluster.FindManifest()
	if err != nil {
		return nil, fmt.Errorf("%w, or pass --endpoint", err)
	}
	nodes = manifest.Nodes
	if f.region != "" {
		nodes = slices.DeleteFunc(nodes, func(node devcluster.Node) bool { return node.Region != f.region })
	}
	if len(nodes) == 0 {
		return nil, newUsageError("the local cluster has no node in region %q", f.region)
	}
	return nodes, nil
}

// loadNetwork returns the network of commands that call a service other than the native API.
func (f *clientFlags) loadNetwork() (transport.Network, error) {
	credentials, err := auth.LoadCredentials(f.tls)
	if err != nil {
		return transport.Network{}, err
	}
	return transport.Network{Dialer: &net.Dialer{}, TLS: credentials.NewClientConfig(auth.RoleVoter, auth.RoleReplica)}, nil
}

// callAnyEndpoint calls call with a connection to each endpoint in turn, until one is available.
func (f *clientFlags) callAnyEndpoint(call func(*grpc.ClientConn) error) error {
	network, err := f.loadNetwork()
	if err != nil {
		return err
	}
	endpoints, err := f.resolveEndpoints()
	for _, endpoint := range endpoints {
		var connection *grpc.ClientConn
		if connection, err = network.Connect(endpoint); err != nil {
			break
		}
		err = call(connection)
		connection.Close()
		if status.Code(err) != codes.Unavailable {
			break
		}
	}
	return err
}

// runWithClient calls run with a client of the selected endpoints.
func (f *clientFlags) runWithClient(run func(*client.Client) error) error {
	network, err := f.loadNetwork()
	if err != nil {
		return err
	}
	endpoints, err := f.resolveEndpoints()
	if err != nil {
		return err
	}
	c, err := client.New(client.Options{Endpoints: endpoints, TLS: network.TLS, ClusterID: f.clusterID, GetConnections: 1})
	if err != nil {
		return newUsageError("%w", err)
	}
	defer c.Close()
	return run(c)
}
