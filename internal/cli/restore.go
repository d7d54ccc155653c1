package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/dosmark/tidemark/internal/cli/backup"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/lease"
	"github.com/dosmark/tidemark/internal/model/lineage"
	"github.com/dosmark/tidemark/internal/node/voternode"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/requests"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// startCursorDelay is twice the permitted error of a clock. A restore that begins after this one has ended therefore chooses a greater cursor.
var startCursorDelay = 10 * time.Second

// restoration is the flags and the state of the command restore.
type restoration struct {
	source                                      *restoreSource
	requestedCursor                             uint64
	reviewerPath                                string
	isDrill, forgetsRequestIDs, omitsLeasedKeys bool

	reviewer identity.Client
	// loadContent sets the fields below.
	opened      *backup.Backup
	startCursor uint64
	delayEnded  <-chan time.Time
}

func newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore URL --config FILE [--to-cursor N | --to-time T]",
		Short: "Format a voter of a new cluster that starts from a backup",
		Long: `Format a voter of a new cluster that starts with the records of the backup at URL. Run it instead of init, with the
same URL, target and reviewer on every voter. The cluster gets a new identity, so old replicas, clients and cursors are refused.
It replaces the cluster of the backup, whose replicas refuse reads once they find it. Pass --drill if it must replace nothing.
The command takes at least 10 s, so that a later restore starts at a greater cursor.

URL is a file, a directory or s3://BUCKET/PREFIX. The last two give the newest state, or that at --to-cursor or
--to-time, and the history up to it.

The backup lacks later withdrawals and revocations. With TLS, the cluster therefore admits
only the reviewer, until that administrator runs "tidemark admin permissions approve".`,
		Args: cobra.ExactArgs(1),
	}
	configPath, r, flags := addConfigFlag(command), &restoration{source: addRestoreSourceFlags(command)}, command.Flags()
	flags.Uint64Var(&r.requestedCursor, "start-cursor", 0, "only if the clock is behind the backup: a `cursor` above every one that the old cluster assigned (default: the microseconds since 1970)")
	flags.BoolVar(&r.isDrill, "drill", false, "start an unrelated cluster, which the replicas of the backup's cluster ignore; pass it on every voter or on none")
	flags.StringVar(&r.reviewerPath, "reviewer", os.Getenv("TIDEMARK_TLS_CERT"), "with TLS, the certificate `file` of the administrator who will review access ($TIDEMARK_TLS_CERT)")
	flags.BoolVar(&r.forgetsRequestIDs, "forget-request-ids", false, "attest that no client will repeat a request ID from before the restore")
	flags.BoolVar(&r.omitsLeasedKeys, "omit-leased-keys", false, "accept a backup that the CLI of 0.1.0 took of a later cluster, without its keys that have a TTL or a lease")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if err := r.source.parseArguments(command, arguments[0]); err != nil {
			return err
		}
		settings, err := config.LoadVoter(*configPath)
		if err != nil {
			return err
		}
		settings.Insecure = true // Restoring opens no listener.
		r.reviewer, err = loadReviewer(settings, r.reviewerPath)
		if err != nil {
			return err
		}
		if err := r.restoreVoter(command, settings); err != nil {
			return err
		}
		<-r.delayEnded
		_, err = fmt.Fprintf(command.OutOrStdout(), "restored %s from cursor %d of cluster %s into %s; "+
			"this voter proposes start cursor %d, and the new cluster takes the voters' median\n%s%s",
			formatRecordCount(r.opened.RecordCount), r.opened.Header.GetCursor(), r.opened.Header.GetClusterId(), settings.DataDirectory, r.startCursor,
			r.source.historySummary, describeNextSteps(r.opened, r.source.stateTime, r.reviewer))
		return err
	}
	return command
}

// restoreVoter leaves no new data directory after an error.
func (r *restoration) restoreVoter(command *cobra.Command, settings *config.Voter) error {
	_, statError := os.Lstat(settings.DataDirectory)
	err := voternode.RestoreVoter(settings, func() (store.Content, error) { return r.loadContent(command, settings) })
	if err = errors.Join(err, r.source.closeBackup()); err != nil && errors.Is(statError, os.ErrNotExist) {
		_ = os.Remove(settings.DataDirectory) // It fails if another process has filled the directory.
	}
	return err
}

func (r *restoration) loadContent(command *cobra.Command, settings *config.Voter) (_ store.Content, err error) {
	r.opened, err = r.source.openBackup(command.Context(), settings)
	if err != nil {
		return store.Content{}, err
	}
	if r.opened.OrphanedKeyCount > 0 && !r.omitsLeasedKeys {
		return store.Content{}, fmt.Errorf("%s was taken by the CLI of 0.1.0, so it lacks grants, revocations, settings, and the remaining time of %s with a TTL or a lease: "+
			"use another backup, or pass --omit-leased-keys", r.source.url, formatRecordCount(r.opened.OrphanedKeyCount))
	}
	r.startCursor, err = r.opened.ChooseStartCursor(r.requestedCursor, time.Now())
	if err != nil {
		return store.Content{}, err
	}
	r.delayEnded = time.After(startCursorDelay)
	cluster, err := r.opened.NewRestoredCluster(r.reviewer, r.isDrill)
	if err != nil {
		return store.Content{}, err
	}
	if r.source.objects != nil {
		cluster.State = cluster.State.ApplyChanges(lineage.Gap{SourceCursor: r.opened.Header.GetCursor()}.EncodeRow())
	}
	cluster.State = lineage.ApplyRestoreID(cluster.State, r.opened.Header.GetCursor())
	return store.Content{Cursor: r.startCursor, Cluster: cluster, Records: r.opened.ReadRecords, RetainedRequests: r.selectRequestIDs(command.ErrOrStderr())}, nil
}

// selectRequestIDs tells warnings of any IDs that the backup lacks.
func (r *restoration) selectRequestIDs(warnings io.Writer) *requests.Retained {
	retained, cluster := r.opened.RetainedRequests, r.opened.Cluster
	switch expiry := max(retained.IncompleteUntil, requests.GetUnretainedExpiry(cluster.State)); {
	case r.forgetsRequestIDs:
		return nil
	case !r.opened.HasRequestIDs:
		fmt.Fprintln(warnings, "the backup has no request IDs, so for 24 hours a write with its own ID needs a retry_after_cursor, unless you restore with --forget-request-ids")
	case expiry > cluster.Uptime:
		retained.IncompleteUntil = expiry
		fmt.Fprintln(warnings, "the backup lacks the request IDs from before an upgrade or an earlier restore, "+
			"so for up to 24 hours a write with its own ID needs a retry_after_cursor, unless you restore with --forget-request-ids")
	}
	return retained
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

func describeNextSteps(source *backup.Backup, stateTime time.Time, reviewer identity.Client) (steps string) {
	if reviewer.Role != "" {
		steps = fmt.Sprintf("the cluster admits only %v until: tidemark admin permissions approve\n", reviewer)
	}
	if source.HasKeyWithTTL {
		steps += "keys with a TTL are suspended until: tidemark admin resume-ttls --outage " + describeOutage(source, stateTime) + "\n"
	}
	return steps + fmt.Sprintf("confirmations fail until every old replica and agent is stopped or has registered again, and then: tidemark fleet remove %s\n", peerpb.RestorePlaceholderName)
}

// describeOutage names the duration that the TTL clock of source lacks.
func describeOutage(source *backup.Backup, stateTime time.Time) string {
	if !stateTime.IsZero() { // The restored state can be much older than the backup's end.
		outage := "OUTAGE\nOUTAGE is the time from " + stateTime.UTC().Format(time.RFC3339) + ", the time of the restored state, until the new cluster starts"
		if lease.GetDowntime(source.Cluster.State).HasGap {
			outage += ", plus an earlier outage that the cluster could not measure"
		}
		return outage
	}
	if lease.GetDowntime(source.Cluster.State).HasGap {
		return "OUTAGE\nOUTAGE is AGE_OF_THE_BACKUP plus the outage before the backup, which its node could not measure"
	}
	if source.Cluster.FormatVersion < batch.FormatVersion3 && source.Header.GetStale() {
		return "OUTAGE\nOUTAGE is AGE_OF_THE_BACKUP plus the time for which its node had been stale"
	}
	return "AGE_OF_THE_BACKUP"
}
