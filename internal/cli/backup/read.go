package backup

import (
	"io"
	"iter"
	"time"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/store/requests"
)

// Backup is a backup file whose checksums are verified.
type Backup struct {
	Summary
	HasKeyWithTTL bool
	// OrphanedKeyCount is the number of keys with a TTL or a lease in a backup without the cluster state, which the CLI
	// of 0.1.0 took of a later cluster. Their remaining time is unknown, so RecordCount and ReadRecords omit them.
	OrphanedKeyCount int
	// Cluster holds permissions, revocations, settings and leases, and the uptime that
	// the deadlines of leases refer to. It is zero in a backup of format version 1.
	Cluster batch.Cluster
	// RetainedRequests holds the request IDs that came without a cursor. Unless HasRequestIDs, it is empty and marked incomplete.
	RetainedRequests *requests.Retained
	// ReadRecords yields the records at the backup's cursor, in key order. An error can follow the last one.
	ReadRecords iter.Seq2[kv.Record, error]
}

// Open reads the whole file once, and returns an error if it is truncated or corrupt.
func Open(file io.ReaderAt) (*Backup, error) {
	frames, version, err := newFrameReader(file)
	if err != nil {
		return nil, err
	}
	b := &Backup{}
	if version >= batch.FormatVersion4 {
		err = b.openSnapshot(&frames)
	} else {
		err = b.openSections(&frames, version)
	}
	if err == nil && version >= batch.FormatVersion3 {
		b.RetainedRequests, err = readRequestIDs(&frames)
	}
	if err == nil {
		err = frames.checkEndOfFile()
	}
	b.HasRequestIDs = b.RetainedRequests != nil
	if !b.HasRequestIDs {
		b.RetainedRequests = requests.NewRetained()
		b.RetainedRequests.IncompleteUntil = b.Cluster.Uptime + requests.RetentionDuration
	}
	return b, err
}

// ReadClusterID returns the cluster ID in the first page of file, without verifying the other pages.
func ReadClusterID(file io.ReaderAt) (string, error) {
	frames, version, err := newFrameReader(file)
	if err != nil {
		return "", err
	}
	var page interface {
		message
		GetHeader() *api.Header
	} = &api.BackupResponse{}
	if version < batch.FormatVersion4 {
		page = &api.ListResponse{}
	}
	err = frames.readFrame(page)
	return page.GetHeader().GetClusterId(), err
}

func parseCluster(formatVersion uint32, uptimeNanoseconds uint64, rows []byte) (batch.Cluster, error) {
	changes, err := clusterstate.ParseChanges(rows)
	state := new(clusterstate.State).ApplyChanges(changes...)
	return batch.Cluster{FormatVersion: formatVersion, Uptime: time.Duration(uptimeNanoseconds), State: state}, err
}
