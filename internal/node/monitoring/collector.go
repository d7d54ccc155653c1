package monitoring

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/dosmark/tidemark/internal/model/flowlimit"
	"github.com/dosmark/tidemark/internal/replica"
	"github.com/dosmark/tidemark/internal/serving/admission"
	"github.com/dosmark/tidemark/internal/serving/service"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/store/archive"
	"github.com/dosmark/tidemark/internal/transport/datagram"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// Sources reads the state of a node's components. It is a prometheus.Collector.
type Sources struct {
	GetService       func() service.Status
	GetStore         func() store.Stats
	GetReplication   func() replica.Status
	GetPendingWrites func() int
	Admission        *admission.Controller
	Endpoint         *datagram.Endpoint
	// These five are nil on a replica.
	GetArchive       func() archive.Stats
	GetFlow          func() flowlimit.Status
	ListMembers      func() *peerpb.ListMembersResponse
	ListAgents       func() *peerpb.FleetAgents
	GetMissingVoters func() []string
	// CheckResumeFile returns an error if a voter's next restart counts as a reboot.
	CheckResumeFile func() error
	// GetSecurity is nil without TLS.
	GetSecurity func() Security
}

// Describe sends nothing, which lets Collect choose the metrics at each scrape.
func (Sources) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Sources) Collect(metrics chan<- prometheus.Metric) {
	output, status := metricSink(metrics), s.GetService()
	output.addService(status)
	output.addAdmission(s.Admission)
	output.addStore(s.GetStore())
	output.addReplication(s.GetReplication())
	output.addTransport(s.Endpoint)
	output.addGauge("pending_writes", "Writes and read barriers that wait for an outcome on this node.", float64(s.GetPendingWrites()))
	if s.ListMembers != nil {
		output.addFleet(s.ListMembers(), status.FleetTimeout)
	}
	if s.ListAgents != nil {
		output.addAgents(s.ListAgents())
	}
	if s.GetFlow != nil {
		output.addFlow(s.GetFlow())
	}
	if s.GetArchive != nil {
		stats := s.GetArchive()
		output.addGauge("archive_disk_bytes", "Size of the finished files of this voter's archive.", float64(stats.DiskBytes))
		output.addGauge("archive_oldest_cursor", "Cursor before the oldest change in this voter's archive.", float64(stats.OldestCursor))
		output.addGauge("archive_backlog_ratio", "Changes that this voter has not archived yet, as a fraction of their limit. The writer throttles above 0.125.", stats.Backlog)
		output.addGauge("archive_gap_cursors", "Cursors within the retention that no reachable voter has archived.", float64(stats.CountGapCursors()))
		output.addGauge("archive_pending_cursors", "Cursors whose history this voter has yet to copy from the others.", float64(stats.PendingCursorCount))
		output.addFlag("archive_lacks_space", "1 if this voter keeps less history than is configured, because its disk is too small.", stats.LacksSpace)
		output.addFlag("archive_limited_by_bytes", "1 if this voter drops history before its duration ends, because of bytes under [history].", stats.IsLimitedByMaxBytes)
		output.addCounter("archive_evicted_cursors_total", "Cursors whose history this voter has dropped early, because its disk was too small.", int64(stats.EvictedCursorCount))
		output.addGauge("archive_truncated_cursor", "Cursor of the newest change that revert may not undo whole, because it replaced too much; 0 if there is none.", float64(stats.TruncatedCursor))
		output.addGauge("archive_damaged_files", "History files of this voter that wait for a repair.", float64(stats.DamagedFileCount))
		output.addCounter("archive_failures_total", "Errors of this voter's archive, after each of which it pauses for 10 s.", int64(stats.FailureCount))
	}
	if status.IsVoter {
		isWriter := status.IsAdmitted && !status.IsStale() && status.Membership != nil && status.Membership.GetWriter().Name == status.Name
		output.addFlag("voter_is_writer", "1 if this voter is the writer and is live.", isWriter)
		output.addFlag("voter_admitted", "1 if this voter counts toward the quorum.", status.IsAdmitted)
		output.addFlag("voter_lacks_resume_file", "1 if the next restart of this voter counts as a reboot, because it has no file in /dev/shm.", s.CheckResumeFile() != nil)
		output.addGauge("voters_missing", "Voters that are down or not admitted, as this voter sees them.", float64(len(s.GetMissingVoters())))
	}
	if s.GetSecurity != nil {
		output.addSecurity(s.GetSecurity())
	}
}

type metricSink chan<- prometheus.Metric

func (m metricSink) addService(status service.Status) {
	role := "replica"
	if status.IsVoter {
		role = "voter"
	}
	info := prometheus.NewDesc("tidemark_node_info", "Always 1; the labels identify the node.", []string{"name", "region", "role", "cluster_id", "version"}, nil)
	// Fails for a name that is not valid UTF-8, which then lacks only this metric.
	if metric, err := prometheus.NewConstMetric(info, prometheus.GaugeValue, 1, status.Name, status.Region, role, status.ClusterID, status.Version); err == nil {
		m <- metric
	}
	m.addFlag("serving", "1 if the node answers reads.", status.IsServing)
	m.addFlag("live", "1 if the node is applying saved batches near the head of the journal; 0 if it is stale.", !status.IsStale())
	m.addFlag("complete", "1 if the node holds every value.", status.IsComplete)
	m.addFlag("ttls_suspended", "1 while keys with a TTL wait for admin resume-ttls.", status.AreTTLsSuspended)
	m.addGauge("cursor", "Cursor of the node's newest state.", float64(status.Cursor))
	m.addGauge("trim_cursor", "Oldest cursor that the node can read at.", float64(status.TrimCursor))
	m.addGauge("epoch", "Epoch of the node's newest state. It rises with each change of writer.", float64(status.Epoch))
	m.addGauge("keys", "Keys at the node's cursor.", float64(status.KeyCount))
	m.addGauge("watches", "Open watches.", float64(status.WatchCount))
	m.addMirrors(status.Mirrors)
	m.addGauge("waiting_reads", "Reads that wait for a cursor or a barrier.", float64(status.WaitingReadCount))
}

func (m metricSink) addStore(stats store.Stats) {
	m.addGauge("store_disk_bytes", "Size of the store's segments and checkpoint.", float64(stats.DiskBytes))
	m.addGauge("store_history_bytes", "Size of the retained history.", float64(stats.HistoryBytes))
	m.addGauge("store_live_bytes", "Size of the current keys and their values, as stored.", float64(stats.LiveBytes))
	m.addGauge("store_unhashed_values", "Values from before format version 5 that the store has yet to hash. Until then it sends no snapshot.", float64(stats.UnhashedValueCount))
	m.addGauge("store_dictionaries", "Compression dictionaries of release 0.1.0 that the store still holds.", float64(stats.DictionaryCount))
	m.addGauge("request_ids_retained", "Request IDs without a cursor that a voter keeps for 24 hours. A client may hold as many as are free.", float64(stats.RetainedRequestCount))
	m.addGauge("request_ids_retained_limit", "Capacity of that table; 0 on a replica.", float64(stats.RetainedRequestCapacity))
	m.addCounter("store_written_bytes_total", "Bytes that the store wrote to disk.", stats.WrittenBytes)
	m.addCounter("store_compacted_bytes_total", "Bytes of values that compaction copied.", stats.CompactedBytes)
	m.addCounter("store_checkpoints_total", "Index checkpoints written.", stats.CheckpointCount)
	m.addCounter("store_corrupt_values_total", "Values that failed their checksum, and were fetched from a peer.", stats.CorruptValueCount)
}

func (m metricSink) addReplication(status replica.Status) {
	m.addGauge("replication_lag_seconds", "Time by which the node is behind the voter at the root of its path.", status.Lag.Seconds())
	m.addGauge("replication_sources", "Nodes that this replica subscribes to. With fewer than 2, one failure delays it.", float64(status.SourceCount))
	m.addFlag("store_disk_failing", "1 if the store cannot write to its disk, as when that is full.", status.DiskError != nil)
	m.addGauge("replication_children", "Replicas that this node feeds.", float64(status.ChildCount))
	m.addGauge("join_remaining_bytes", "Bytes of values that the node has yet to copy.", float64(status.TotalBytes-status.CopiedBytes))
}

func (m metricSink) addGauge(name, help string, value float64) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidemark_"+name, help, nil, nil), prometheus.GaugeValue, value)
}

func (m metricSink) addCounter(name, help string, value int64) {
	m <- prometheus.MustNewConstMetric(prometheus.NewDesc("tidemark_"+name, help, nil, nil), prometheus.CounterValue, float64(value))
}

func (m metricSink) addFlag(name, help string, isSet bool) {
	value := 0.0
	if isSet {
		value = 1
	}
	m.addGauge(name, help, value)
}
