package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"
	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
)

const (
	etcdTimeout         = 10 * time.Second
	etcdPageRecordCount = 1000
)

func newExportEtcdCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-etcd ENDPOINT [PREFIX]",
		Short: "Print the records of an etcd cluster as JSON Lines, for import",
		Long: `Print the keys and values of an etcd cluster, at one revision, in the format of import.
Keys with a lease are left out, since they would never expire. The flags are those of
etcdctl; ETCDCTL_USER holds NAME:PASSWORD if etcd requires them.`,
		Example: "  tidemark export-etcd 10.0.0.5:2379 > policies.jsonl && tidemark import policies.jsonl",
		Args:    cobra.RangeArgs(1, 2),
	}
	var files etcdtransport.TLSInfo
	command.Flags().StringVar(&files.TrustedCAFile, "cacert", "", "`file` of the CA that signs etcd's certificate")
	command.Flags().StringVar(&files.CertFile, "cert", "", "`file` of the client certificate")
	command.Flags().StringVar(&files.KeyFile, "key", "", "`file` of the client key")
	command.RunE = func(command *cobra.Command, arguments []string) (err error) {
		config := clientv3.Config{Endpoints: arguments[:1], DialTimeout: etcdTimeout, Context: command.Context(), Logger: zap.NewNop()}
		config.Username, config.Password, _ = strings.Cut(os.Getenv("ETCDCTL_USER"), ":")
		if files.TrustedCAFile != "" || !files.Empty() {
			if config.TLS, err = files.ClientConfig(); err != nil {
				return err
			}
		}
		source, err := clientv3.New(config)
		if err == nil {
			defer source.Close()
			err = exportEtcdRecords(source, getPrefixArgument(arguments[1:]), command.OutOrStdout(), command.ErrOrStderr())
		}
		if err != nil {
			return fmt.Errorf("export from etcd at %s: %w", arguments[0], err)
		}
		return nil
	}
	return command
}

func exportEtcdRecords(source *clientv3.Client, prefix string, output, messages io.Writer) error {
	var revision int64
	exportedCount, leasedCount := 0, 0
	err := jsonl.WritePages(output, func(yield func(client.Page, error) bool) {
		// The zero byte is the smallest key.
		for key, end := cmp.Or(prefix, "\x00"), clientv3.GetPrefixRangeEnd(prefix); ; {
			ctx, cancel := context.WithTimeout(source.Ctx(), etcdTimeout)
			response, err := source.Get(ctx, key, clientv3.WithRange(end), clientv3.WithRev(revision), clientv3.WithLimit(etcdPageRecordCount))
			cancel()
			if err != nil {
				yield(client.Page{}, err)
				return
			}
			revision = cmp.Or(revision, response.Header.Revision)
			var page client.Page
			for _, record := range response.Kvs {
				if key = string(record.Key) + "\x00"; record.Lease == 0 {
					page.Records = append(page.Records, client.Record{Key: string(record.Key), Value: record.Value})
				}
			}
			exportedCount, leasedCount = exportedCount+len(page.Records), leasedCount+len(response.Kvs)-len(page.Records)
			if !yield(page, nil) || !response.More {
				return
			}
		}
	})
	if err == nil {
		fmt.Fprintf(messages, "exported %s at etcd revision %d; left out %d with a lease\n", formatRecordCount(exportedCount), revision, leasedCount)
	}
	return err
}
