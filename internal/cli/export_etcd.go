package cli

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/cli/migration"
)

const etcdSourceHelp = `Keys with a lease are left out, since they would never expire. --cacert, --cert and --key are
those of etcdctl; ETCDCTL_USER holds NAME:PASSWORD if etcd requires them.`

// etcdFlags are the flags of a connection to etcd.
type etcdFlags struct {
	files etcdtransport.TLSInfo
}

func addEtcdFlags(command *cobra.Command) *etcdFlags {
	f := &etcdFlags{}
	command.Flags().StringVar(&f.files.TrustedCAFile, "cacert", "", "`file` of the CA that signs etcd's certificate")
	command.Flags().StringVar(&f.files.CertFile, "cert", "", "`file` of the client certificate for etcd")
	command.Flags().StringVar(&f.files.KeyFile, "key", "", "`file` of the client key for etcd")
	return f
}

func (f *etcdFlags) runWithSource(ctx context.Context, address string, timeout time.Duration, run func(*clientv3.Client) error) (err error) {
	config := clientv3.Config{Endpoints: []string{address}, DialTimeout: timeout, Context: ctx, Logger: zap.NewNop()}
	if f.files.TrustedCAFile != "" || !f.files.Empty() {
		if config.TLS, err = f.files.ClientConfig(); err != nil {
			return err
		}
	}
	if err := runWithEtcdUser(config, os.Getenv("ETCDCTL_USER"), run); err != nil {
		return fmt.Errorf("copy from etcd at %s: %w", address, err)
	}
	return nil
}

// runWithEtcdUser calls run with a client of config. user is NAME:PASSWORD, or empty.
func runWithEtcdUser(config clientv3.Config, user string, run func(*clientv3.Client) error) error {
	anonymous, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer anonymous.Close()
	if user == "" {
		return run(anonymous)
	}
	config.Username, config.Password, _ = strings.Cut(user, ":")
	// clientv3 attaches its invalid token to the call that renews it, which etcd 3.4 then refuses.
	config.DialOptions = []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			if method == pb.Auth_Authenticate_FullMethodName {
				return anonymous.ActiveConnection().Invoke(ctx, method, request, response, options...)
			}
			return invoke(ctx, method, request, response, connection, options...)
		})}
	authenticated, err := clientv3.New(config)
	if err != nil {
		return err
	}
	defer authenticated.Close()
	return run(authenticated)
}

func newExportEtcdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "export-etcd ENDPOINT [PREFIX]",
		Short:   "Print the records of an etcd cluster as JSON Lines, for import",
		Long:    "Print the keys and values of an etcd cluster, at one revision, in the format of import.\n" + etcdSourceHelp,
		Example: "  tidemark export-etcd 10.0.0.5:2379 > policies.jsonl && tidemark import policies.jsonl",
		Args:    cobra.RangeArgs(1, 2),
	}
	flags := addEtcdFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		return flags.runWithSource(command.Context(), arguments[0], migration.Timeout, func(source *clientv3.Client) error {
			snapshot := migration.Snapshot{Source: source, Prefix: getPrefixArgument(arguments[1:])}
			err := jsonl.WritePages(command.OutOrStdout(), snapshot.ListPages(command.Context()))
			if err == nil {
				command.PrintErrf("exported %s at etcd revision %d; left out %d with a lease\n", formatRecordCount(snapshot.RecordCount), snapshot.Revision, snapshot.LeasedCount)
			}
			return err
		})
	}
	return command
}
