package monitoring

import "github.com/dosmark/tidemark/internal/serving/mirroring"

func (m metricSink) addMirrors(stats mirroring.Stats) {
	m.addGauge("mirrors", "Mirrors that have a stream to this node.", float64(stats.StreamCount))
	m.addGauge("mirror_leases", "Leases of mirrors that this node counts, also those whose stream has ended.", float64(stats.LeaseCount))
	m.addGauge("mirrors_waiting", "Mirrors that wait for their turn to get a snapshot.", float64(stats.WaitingCount))
	m.addGauge("mirror_backlog_bytes", "Changes that some mirror has not been sent yet.", float64(stats.BacklogSize))
	m.addCounter("mirror_snapshots_total", "Snapshots that mirrors have begun.", stats.SnapshotCount)
	m.addCounter("mirror_catch_ups_total", "Snapshots that have replaced the changes which a mirror missed.", stats.CatchUpCount)
	m.addCounter("mirror_digest_mismatches_total", "Mirrors whose records differed from the store, and were replaced.", stats.DigestMismatchCount)
}
