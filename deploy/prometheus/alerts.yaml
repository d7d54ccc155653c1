# Sample rules for one cluster whose nodes are scraped as job "tidemark".
# Each runbook is a section of docs/operations.md, or for Restore of docs/backup.md.
groups:
  - name: tidemark
    rules:
      - alert: TidemarkNoWriter
        # Any live voter proves that there is a writer, which Prometheus may not scrape.
        expr: max(tidemark_live and on (instance) tidemark_voter_is_writer) == 0
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No voter hears a writer, so writes are refused and every node is stale.
          runbook: Lost majority
      - alert: TidemarkNoVoterScraped
        expr: absent(tidemark_voter_is_writer)
        for: 30s
        labels: {severity: page}
        annotations:
          summary: No voter answers Prometheus. All are down or unreachable, or deny it, as after a restore until `tidemark admin permissions approve`.
          runbook: Restore, Lost majority
      - alert: TidemarkVoterMissing
        expr: max(tidemark_voters_missing) > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} voters are down or not admitted. Reboot no other voter's machine."
          runbook: Failed disk, Lost region
      - alert: TidemarkVoterLacksResumeFile
        expr: tidemark_voter_lacks_resume_file == 1
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "The next restart of {{ $labels.instance }} counts as a reboot. `tidemark status` gives the reason."
          runbook: Restart a voter
      - alert: TidemarkNodeStale
        expr: tidemark_live == 0 and on () (tidemark_live == 1 and on (instance) tidemark_voter_is_writer)
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} is not receiving changes. `tidemark status` gives the reason."
      # The next four rules ignore stale voters, whose rosters are out of date.
      - alert: TidemarkFleetMemberSilent
        expr: min by (member_region) (tidemark_fleet_region_blocking_members and ignoring (member_region) tidemark_live == 1) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} nodes in {{ $labels.member_region }} may be serving old policy, and make every confirmation fail."
          runbook: Silent node
      - alert: TidemarkFleetRegionExpired
        expr: min by (member_region) (tidemark_fleet_region_expired_members - min_over_time(tidemark_fleet_region_expired_members[5m]) - tidemark_fleet_region_members and ignoring (member_region) tidemark_live == 1) > 0
        labels: {severity: page}
        annotations:
          summary: "Most nodes in {{ $labels.member_region }} have expired within 5 minutes. If they are cut off, they serve old policy, marked stale."
          runbook: Silent node
      - alert: TidemarkAgentsInDoubt
        expr: min by (state) (tidemark_fleet_agents{state=~"rejecting|silent|expired"} and ignoring (state) tidemark_live == 1) > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $value }} agents are {{ $labels.state }}, and make the confirmations of their keys fail. `tidemark fleet` names them."
          runbook: Silent node
      - alert: TidemarkAgentStalled
        # Under load some agent always lags, so only an index that does not advance counts.
        expr: count(tidemark_fleet_agent_pending_index > 0 and changes(tidemark_fleet_agent_pending_index[2m]) == 0 and tidemark_live == 1) > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: An agent's consumer activates no changes, so the confirmations of its keys fail. `tidemark fleet` names it.
          runbook: Silent node
      - alert: TidemarkNodeDown
        expr: up{job="tidemark"} == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} does not answer."
      - alert: TidemarkClusterIdentitiesDiffer
        expr: count(count by (cluster_id) (tidemark_node_info{cluster_id!=""})) > 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: Nodes serve different histories. Some were not wiped after a restore.
          runbook: Restore
      - alert: TidemarkWriterChangesOften
        expr: changes(max(tidemark_epoch)[30m:30s]) > 5
        labels: {severity: ticket}
        annotations:
          summary: The writer changed more than 5 times in 30 minutes. Check the voters' disks and links.
      - alert: TidemarkWritesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(tidemark_write_duration_seconds_bucket{outcome="saved"}[5m]))) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: The p99 of saved writes is {{ $value | humanizeDuration }}. `tidemark status` names the bottleneck.
      - alert: TidemarkDiskSlow
        expr: avg_over_time(tidemark_bottlenecks{kind=~"disk|store"}[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "The {{ $labels.kind }} of {{ $labels.instance }} is slow. `tidemark status` gives the durations."
      - alert: TidemarkPathSlow
        expr: avg_over_time(tidemark_bottlenecks{kind="path"}[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "A path from {{ $labels.instance }} to a voter is slow or loses datagrams. Its status names the voter."
      - alert: TidemarkCPUStarved
        expr: avg_over_time(tidemark_bottlenecks{kind="cpu"}[5m]) > 0.5
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} is short of CPU time. Check its quota and the other processes on its machine."
      - alert: TidemarkJoinStuck
        expr: tidemark_complete == 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} still lacks values after 30 minutes."
      - alert: TidemarkDiskFailing
        expr: tidemark_store_disk_failing == 1
        for: 30s
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot write to its disk, which may be full."
          runbook: Full disk, Failed disk
      - alert: TidemarkArchiveLacksSpace
        expr: tidemark_archive_lacks_space == 1 or increase(tidemark_archive_evicted_cursors_total[30m]) > 0
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} drops history before its retention ends, because its disk is nearly full."
          runbook: Full disk
      - alert: TidemarkHistoryCopySlow
        expr: tidemark_archive_pending_cursors > 0
        for: 3h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has yet to copy {{ $value }} cursors of the history. `tidemark status` gives the reason."
      - alert: TidemarkHistoryGap
        expr: tidemark_archive_gap_cursors > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: No voter that {{ $labels.instance }} reaches has archived {{ $value }} cursors of the history.
      - alert: TidemarkArchiveFailing
        expr: increase(tidemark_archive_failures_total[30m]) > 0 or tidemark_archive_damaged_files > 0
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot write or repair its history files."
          runbook: Full disk, Failed disk
      - alert: TidemarkArchiveBehind
        expr: tidemark_archive_backlog_ratio > 0.25
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The archive of {{ $labels.instance }} is behind. Writes slow down if most archives are.
      - alert: TidemarkBackupBehind
        expr: tidemark_backup_lag_seconds > 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: The newest state that can be restored is {{ $value | humanizeDuration }} old. The backup's log gives the reason.
      - alert: TidemarkBackupSnapshotOverdue
        expr: tidemark_backup_snapshot_age_seconds > tidemark_backup_snapshot_interval_seconds + 3600
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: The backup's newest snapshot is {{ $value | humanizeDuration }} old. The backup's log gives the reason.
      - alert: TidemarkBackupGap
        expr: tidemark_backup_gaps > 0 and time() - tidemark_backup_gap_timestamp_seconds < 86400
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: Cursors of the last day cannot be restored, and a restore omits the history before them. Start any stopped endpoint of the backup, which may have them.
      - alert: TidemarkBackupDamaged
        expr: tidemark_backup_damaged_objects > 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: The backup could not read {{ $value }} of its objects back. Its log names them.
      - alert: TidemarkBackupFailing
        expr: increase(tidemark_backup_failures_total[10m]) > 0
        for: 1h
        labels: {severity: ticket}
        annotations:
          summary: The backup has been retrying for an hour. If deletions fail, expired and purged data stays. Its log gives the reason.
      - alert: TidemarkBackupMissing
        expr: absent(tidemark_backup_lag_seconds)
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: No `tidemark backup --follow` is scraped. Remove this rule if you back up in another way.
      - alert: TidemarkCorruptValues
        expr: increase(tidemark_store_corrupt_values_total[1h]) > 0
        labels: {severity: ticket}
        annotations:
          summary: The disk of {{ $labels.instance }} returned corrupt values.
          runbook: Failed disk
      - alert: TidemarkCertificateExpiring
        expr: tidemark_certificate_expiry_timestamp_seconds - time() < clamp_max(tidemark_certificate_lifetime_seconds / 6, 14 * 86400)
        labels: {severity: ticket}
        annotations:
          summary: The certificate of {{ $labels.instance }} expires in {{ $value | humanizeDuration }}.
      - alert: TidemarkTCPFallback
        expr: tidemark_transport_tcp_fallback_paths > 0
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} sends to {{ $value }} nodes in other regions over TCP, because UDP is blocked or throttled. Its status names them."
      - alert: TidemarkSecurityReloadFailed
        expr: tidemark_security_reload_failed == 1
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot use its certificate, key, CA or permissions file. `tidemark status` gives the reason."
      - alert: TidemarkPermissionsFileIgnored
        expr: tidemark_permissions_file_ignored == 1
        for: 1m
        labels: {severity: ticket}
        annotations:
          summary: The permissions file of {{ $labels.instance }} has no effect. Run `tidemark admin permissions apply`, or remove the setting.
      - alert: TidemarkTTLsSuspended
        expr: max(tidemark_ttls_suspended) == 1
        labels: {severity: page}
        annotations:
          summary: Calls that depend on a key with a TTL are refused until `tidemark admin resume-ttls`.
          runbook: Resume TTLs
