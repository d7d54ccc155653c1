package cli

import (
	"context"
	"log/slog"
	"net"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/kubernetes"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

func newFleetRemovePodsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "remove-pods --selector LABELS [--namespace NAMESPACE]",
		Short: "Keep removing the replicas and agents of terminated Kubernetes pods",
		Long: `Run in a pod, watch the selected pods, and remove the replica or agent POD_NAME.POD_UID of each one
whose kubelet reports that all its containers have ended for good. A pod that is only deleted or unreachable stays.`,
		Args: cobra.NoArgs,
	}
	connection, logging, settings := addClientFlags(command), addLogFlags(command), &kubernetes.Settings{}
	connection.timeout, command.Flag("timeout").DefValue = removalTimeout, removalTimeout.String()
	flags := command.Flags()
	flags.StringVar(&settings.Selector, "selector", "", "label `selector` of the pods")
	flags.StringVar(&settings.Namespace, "namespace", "", "`namespace` of the pods (default: all)")
	flags.StringVar(&settings.ServiceAccountDirectory, "service-account-dir", "/var/run/secrets/kubernetes.io/serviceaccount", "`directory` with the files token and ca.crt")
	flags.BoolVar(&settings.TrustsNodeDeletion, "trust-node-deletion", false, "attest that the machine of a Node that is deleted or out of service is gone, and remove its pods")
	cobra.CheckErr(flags.MarkHidden("output"))
	cobra.CheckErr(command.MarkFlagRequired("selector"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
		if host == "" || port == "" {
			return newUsageError("KUBERNETES_SERVICE_HOST is %q and KUBERNETES_SERVICE_PORT is %q, expected the API server's address, as in a pod", host, port)
		}
		settings.APIAddress = net.JoinHostPort(host, port)
		if _, err := os.Stat(filepath.Join(settings.ServiceAccountDirectory, "token")); err != nil {
			return err
		}
		if _, _, err := connection.resolveTarget(); err != nil {
			return err
		}
		return logging.runProcess(command, func(logger *slog.Logger) error {
			kubernetes.RunRemover(command.Context(), settings, func(ctx context.Context, names []string) error {
				removedNames, pendingNames, err := connection.removeMembers(ctx, &peerpb.RemoveMembersRequest{Names: names})
				if len(removedNames)+len(pendingNames) > 0 {
					logger.Info("removed terminated pods", "removed", removedNames, "pending", pendingNames)
				}
				return err
			}, logger)
			return nil
		})
	}
	return command
}
