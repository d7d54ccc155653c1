package cli

import (
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startCursorDelay is twice the permitted error of a clock. A restore that begins after this one has ended therefore chooses a greater cursor.
var startCursorDelay = 10 * time.Second

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP --config FILE",
		Short: "Format a voter of a new cluster that starts from a backup",
		Long: `Format a voter of a new cluster that starts with the records of BACKUP. Run it instead of init, with the
same BACKUP and reviewer on every voter. The cluster gets a new identity, so old replicas, clients and cursors are refused.
It replaces the cluster of BACKUP, whose replicas refuse reads once they find it. Pass --drill if it must replace nothing.
The command takes at least 10 s, so that a later restore starts at a greater cursor.

BACKUP lacks later withdrawals and revocations. With TLS, the cluster therefore admits
only the reviewer, until that administrator runs "tidemark admin permissions approve".`,
		Args: cobra.ExactArgs(1),
	}
	configPath := addConfigFlag(command)
	startCursor := command.Flags().Uint64("start-cursor", 0, "only if the clock is behind the backup: a `cursor` above every one that the old cluster assigned (default: the microseconds since 1970)")
	isDrill := command.Flags().Bool("drill", false, "start an unrelated cluster, which the replicas of the backup's cluster ignore; pass it on every voter or on none")
	reviewerPath := command.Flags().String("reviewer", os.Getenv("TIDEMARK_TLS_CERT"), "with TLS, the certificate `file` of the administrator who will review access ($TIDEMARK_TLS_CERT)")
	forgetsRequestIDs := command.Flags().Bool("forget-request-ids", false, "attest that no client will repeat a request ID from before the restore")
	omitsLeasedKeys := command.Flags().Bool("omit-leased-keys", false, "accept a backup that the CLI of 0.1.0 took of a later cluster, without its keys that have a TTL or a lease")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if arguments[0] == "-" {
			return newUsageError("BACKUP is read twice, so it must be a file and not standard input")
		}
		settings, err := config.LoadVoter(*configPath)
		if err != nil {
			return err
		}
		settings.Insecure = true // Restoring opens no listener.
		reviewer, err := loadReviewer(settings, *reviewerPath)
		if err != nil {
			return err
		}
		file, err := os.Open(arguments[0])
		if err != nil {
			return err
		}
		defer file.Close()
		source, err := backup.Open(file)
		if err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if source.OrphanedKeyCount > 0 && !*omitsLeasedKeys {
			return fmt.Errorf("%s was taken by the CLI of 0.1.0, so it lacks grants, revocations, settings, and the remaining time of %s with a TTL or a lease: "+
				"use another backup, or pass --omit-leased-keys", arguments[0], formatRecordCount(source.OrphanedKeyCount))
		}
		cursor, err := source.ChooseStartCursor(*startCursor, time.Now())
		if err != nil {
			return err
		}
		delayEnded := time.After(startCursorDelay)
		cluster, err := source.NewRestoredCluster(reviewer, *isDrill)
		if err != nil {
			return err
		}
		if *forgetsRequestIDs {
			source.RetainedRequests = nil
		} else if !source.HasRequestIDs {
			fmt.Fprintln(command.ErrOrStderr(), "the backup has no request IDs, so for 24 hours a write with its own ID needs a retry_after_cursor, unless you restore with --forget-request-ids")
		} else if expiry := max(source.RetainedRequests.IncompleteUntil, requests.GetUnretainedExpiry(source.Cluster.State)); expiry > source.Cluster.Uptime {
			source.RetainedRequests.IncompleteUntil = expiry
			fmt.Fprintln(command.ErrOrStderr(), "the backup lacks the request IDs from before an upgrade or an earlier restore, "+
				"so for up to 24 hours a write with its own ID needs a retry_after_cursor, unless you restore with --forget-request-ids")
		}
		content := store.Content{Cursor: cursor, Cluster: cluster, Records: source.ReadRecords, RetainedRequests: source.RetainedRequests}
		if err := voternode.RestoreVoter(settings, content); err != nil {
			return err
		}
		<-delayEnded
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored %s from cursor %d of cluster %s into %s; "+
			"this voter proposes start cursor %d, and the new cluster takes the voters' median\n%s",
			formatRecordCount(source.RecordCount), source.Header.GetCursor(), source.Header.GetClusterId(), settings.DataDirectory, cursor, describeNextSteps(source, reviewer))
		return err
	}
	return command
}

// loadReviewer returns the zero identity without TLS, where there is no access to review.
func loadReviewer(settings *config.Voter, certificatePath string) (identity.Client, error) {
	if !settings.TLS.IsEnabled() {
		return identity.Client{}, nil
	}
	if certificatePath == "" {
		return identity.Client{}, newUsageError("the backup lacks later revocations, so pass --reviewer with the certificate of the administrator who will repeat them")
	}
	certificate, err := auth.LoadCertificate(certificatePath)
	if err != nil {
		return identity.Client{}, fmt.Errorf("--reviewer: %w", err)
	}
	reviewer := auth.ParseClient(certificate)
	switch {
	case reviewer.Role != identity.RoleAdministrator:
		return identity.Client{}, newUsageError("--reviewer %s is the certificate of %v, expected that of an administrator", certificatePath, reviewer)
	case time.Now().After(certificate.NotAfter):
		return identity.Client{}, newUsageError("--reviewer %s expired at %s", certificatePath, certificate.NotAfter.UTC().Format(time.RFC3339))
	}
	return reviewer, nil
}

func describeNextSteps(source *backup.Backup, reviewer identity.Client) (steps string) {
	if reviewer.Role != "" {
		steps = fmt.Sprintf("the cluster admits only %v until: tidemark admin permissions approve\n", reviewer)
	}
	if source.HasKeyWithTTL {
		steps += "keys with a TTL are suspended until: tidemark admin resume-ttls --outage " + describeOutage(source) + "\n"
	}
	return steps + fmt.Sprintf("confirmations fail until every old replica is stopped, and then: tidemark fleet remove %s\n", peerpb.RestorePlaceholderName)
}

// describeOutage names the duration that the TTL clock of source lacks.
func describeOutage(source *backup.Backup) string {
	if lease.GetDowntime(source.Cluster.State).HasGap {
		return "OUTAGE\nOUTAGE is AGE_OF_THE_BACKUP plus the outage before the backup, which its node could not measure"
	}
	if source.Cluster.FormatVersion < batch.FormatVersion3 && source.Header.GetStale() {
		return "OUTAGE\nOUTAGE is AGE_OF_THE_BACKUP plus the time for which its node had been stale"
	}
	return "AGE_OF_THE_BACKUP"
}
