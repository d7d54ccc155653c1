# Bugs

One file for each bug: who found it, how it showed, its cause, its fix and its test. [Known issues](../../README.md#known-issues) lists those that are open.

- [K1](K001-witness-fork.md): the journal forks when an omitted witness resumes beside a clone
- [K2](K002-second-force-quorum.md): a second force-quorum loses saved writes although its assumptions are true
- [K3](K003-failed-sync-resent.md): a write whose sync failed is resent and saved
- [K4](K004-machine-reverted-with-memory.md): a machine that is reverted with its memory forgets its acknowledgements
- [K5](K005-forgotten-retired-disk.md): a disk that has left the list of 256 retired ones forms a second cluster
- [K6](K006-retired-disk-returns-after-force.md): a disk that force-quorum retired holds a cold start with an absent voter
- [K7](K007-damaged-log-reports-no-loss.md): a log that has lost acknowledged batches reports no loss
- [K8](K008-fenced-replica-answers.md): a fenced replica answers after a pause of its voter
- [K9](K009-gateway-ignores-metadata.md): the JSON gateway ignores `wait-fleet`, `min-cursor` and `hasleader`
- [K10](K010-confirmation-overlooks-a-node.md): a confirmation succeeds while a node serves the old rule
- [K11](K011-shared-request-ids.md): request IDs are shared between clients
- [K12](K012-restore-revives-access.md): a restore brings back what had ended
- [K13](K013-migration-undoes-changes.md): migrate-etcd undoes changes, and reports no lag for a restored source
- [K14](K014-key-served-after-ttl.md): a key is served after its TTL
- [K15](K015-edit-makes-key-permanent.md): an edit makes a temporary key permanent
- [K16](K016-etcd-watcher-not-told.md): an etcd watcher is never told that its node is stale
- [K17](K017-late-stale-notice.md): a stale notice takes over 2 s with 50 joiners
- [K18](K018-renewed-leases-expire.md): renewed leases expire on slow disks or behind an import
- [K19](K019-truncated-stream-reads-as-eof.md): a truncated stream between regions reads as a clean EOF
- [K20](K020-second-restore-lowers-versions.md): a second restore lowers versions, and a watcher misses changes
- [K21](K021-backup-not-verified.md): a backup is never verified
- [K22](K022-any-key-decides-a-confirmation.md): one report from any node's key decides a confirmation
- [K23](K023-permissions-lost-update.md): `permissions apply` undoes a concurrent withdrawal
- [K24](K024-revocation-gaps.md): a revocation misses earlier keys, cut-off replicas and the server itself
- [K25](K025-transaction-reads-after-withdrawal.md): a write transaction's range shows a value from after a withdrawal
- [K26](K026-upgrade-grants-foreign-seed-host-names.md): an upgrade commits no grants, a replica joins a foreign cluster, and a renewal drops host names
- [K27](K027-refused-value-in-hash.md): a refused entry's hash reveals a weak refused value
- [K28](K028-revocation-escapes-withdrawal.md): revoking a large lease deletes keys after their grant was withdrawn
- [K29](K029-replica-key-forges-batches-and-names.md): a replica's key can forge batches and claim any client's name (fixed in part)
- [K30](K030-one-way-partitions.md): lasting one-way partitions stop writes although a majority is connected
- [K31](K031-second-process-stops-writes.md): with a region down, a second process under a voter's name stops writes
- [K32](K032-moved-voter-finds-no-writer.md): a moved voter never finds a writer that replaced another
- [K33](K033-hung-disks-in-one-region.md): hung disks in the writer's region stop writes for 6.8 s
- [K34](K034-cold-start-waits-for-operator.md): a cold start waits for an operator in two rare states
- [K35](K035-dead-replica-fails-confirmations.md): one killed replica makes every confirmation fail
- [K36](K036-one-client-exhausts-memory.md): one client takes a node far past 2 GiB
- [K37](K037-one-client-blocks-others.md): one client blocks others, or causes an election (fixed in part)
- [K38](K038-impaired-networks.md): writes and joins collapse on impaired networks
- [K39](K039-etcd-tools-fail.md): etcd's tools fail where etcd serves them
- [K40](K040-examples-fail-as-written.md): the README's tour and the manual's examples fail as written
- [K41](K041-unbounded-shutdown.md): a node's shutdown has no deadline
- [K42](K042-forked-child-keeps-lock.md): a forked child process keeps the data directory's lock
- [K43](K043-test-package-hang.md): package `./test` hung until its timeout of 60 minutes
- [K44](K044-etcd-client-resends-saved-write.md): the stock etcd client resends a saved write
- [K45](K045-backup-behind-load-balancer.md): a backup that cannot be restored replaces a good one
- [K46](K046-corrupt-voter-is-admitted.md): a voter whose values are corrupt is admitted as complete
- [K47](K047-acknowledgement-before-mark-is-cleared.md): a voter acknowledges while its disk has the mark of lost data
- [K48](K048-restored-voter-discards-log.md): a restored voter discards its log and reports no loss
- [K49](K049-migration-delayed-write.md): an interrupted migration's delayed write undoes the resumed run
- [K50](K050-migration-deletes-uncopied-key.md): a resumed migration deletes a key that it never copied
- [K51](K051-migration-overwrites-conflict.md): a resumed migration overwrites keys that changed on both sides
- [K52](K052-lease-expires-without-quorum.md): time without a quorum counts for a lease
- [K53](K053-kept-values-stall-writes.md): small transactions that keep large values stall all writes
- [K54](K054-resend-after-failed-sync.md): the Go client's resend saves a write whose sync failed
- [K55](K055-http-refuses-saved-write.md): HTTP answers "refused" to the repeat of a saved write
- [K56](K056-gateway-refuses-saved-write.md): the JSON gateway answers 429 for a saved write
- [K57](K057-list-drops-stale-mark.md): list prints a partitioned replica's old data as current
- [K58](K058-unreachable-peer-reads-as-trimmed.md): history whose peers are unreachable is called trimmed
- [K59](K059-replaced-key-lacks-prev-kv.md): a key that one transaction deletes and puts has no `prev_kv`
- [K60](K060-lease-gone-while-keys-live.md): a lease is reported gone while its keys exist
- [K61](K061-increment-without-sums.md): a transaction that changes nothing omits its sums
- [K62](K062-created-header-skips-events.md): resuming from a watch's created response skips events
- [K63](K063-fleet-remove-accepts-running-node.md): `fleet remove` removes a node that runs and lags
- [K64](K064-upgrade-omits-partitioned-replica.md): a replica that is cut off during `admin upgrade` never enters the roster
- [K65](K065-regional-wait-ignores-unfinished-upgrade.md): `--fleet-regions` ignores an unfinished upgrade
- [K66](K066-upgrade-misses-replaced-voter.md): `admin upgrade` overlooks a replaced voter of 0.1.0
- [K67](K067-admin-false-refusal.md): replace-voter is reported as refused although it took effect
- [K68](K068-old-backup-leased-keys.md): restoring a backup by the CLI of 0.1.0 makes leased keys permanent
- [K69](K069-restore-extends-lease.md): a restore extends a renewed lease
- [K70](K070-backup-allow-stale.md): backup --allow-stale omits a write that another endpoint has
- [K71](K071-verify-outlasts-retention.md): verify --values reports healthy nodes as lagging
- [K72](K072-check-during-upgrade.md): check reports false violations during a rolling upgrade
- [K73](K073-migration-splits-transaction.md): a resumed migration splits an etcd transaction
- [K74](K074-interface-details.md): five deviations in HTTP, the CLI and the Go client
- [K75](K075-revoked-replica-receives-later-writes.md): a restarted neighbor sends later writes to a revoked replica
- [K76](K076-revoked-voter-keeps-its-slot.md): a process with a revoked voter key keeps its slot
- [K77](K077-replaced-voter-certificate-reads.md): a replaced voter's certificate reads every key
- [K78](K078-writer-ships-to-any-voter-certificate.md): the writer ships unsaved batches to any voter certificate
- [K79](K079-restart-forgets-withdrawal.md): a crashed `--serve-stale` replica forgets a withdrawal and a revocation
- [K80](K080-revoked-administrator-changes-settings.md): a revoked administrator's `admin set` is saved
- [K81](K081-embed-changes-its-host.md): importing `embed` exposes pprof and replaces the query parser
- [K82](K082-smaller-access-gaps.md): five smaller gaps in the checks of permissions and certificates
- [K83](K083-new-address-stops-writes.md): a voter that restarts at a new address stops all writes once it is the writer
- [K84](K084-tied-elections.md): elections tie while voters differ in preferred_writer_region
- [K85](K085-read-only-disk-blocks-cold-start.md): a voter on a read-only file system exits, which blocks a cold start
- [K86](K086-start-with-failing-syncs.md): a voter whose syncs fail at its start exits, and blocks a cold start
- [K87](K087-missed-epochs-delay-election.md): a voter that missed five epochs delays an election by 9.6 s
- [K88](K088-voters-catch-up-from-each-other.md): two returning voters catch up from each other forever
- [K89](K089-catch-up-of-large-batch.md): a voter never catches up past a batch that needs over 1.5 s
- [K90](K090-retransmission-storm.md): a pause of a follower starts a retransmission storm
- [K91](K091-values-over-slow-link.md): a joiner never copies a large transaction over a slow link
- [K92](K092-pin-ends-during-tail.md): a join that outlasts the retention restarts forever
- [K93](K093-disk-use-after-snapshot.md): after a snapshot a replica needs 1.8 times its live data
- [K94](K094-truncated-log-blocks-child.md): a truncated log file on a running parent keeps its child from serving
- [K95](K095-snapshot-on-full-disk.md): a replica with a full disk installs a snapshot, and then fails reads
- [K96](K096-failed-voter-blocks-restore.md): one failed voter keeps a restored cluster from electing a writer
- [K97](K097-late-restore-never-joins.md): a voter that is restored after the cluster has formed never joins
- [K98](K098-wiped-voter-copies-old-history.md): after a restore, a wiped voter copies a returned old voter's history
- [K99](K099-declined-write-hangs.md): a write that reaches a briefly fenced node gets no result
- [K100](K100-watch-raises-client-cursor.md): one watch from a future cursor blocks every call of its Go client
- [K101](K101-stop-during-start-leaves-entry.md): a graceful stop during the start leaves a roster entry
- [K102](K102-unprobed-connection-after-goaway.md): after a GOAWAY the Go client never leaves a partitioned node
- [K103](K103-list-on-slow-link.md): a list over a slow link never ends
- [K104](K104-client-stays-on-stale-node.md): under write load the Go client stays on a stale node
- [K105](K105-list-blocks-connection.md): a large list that waits for a peer silences its connection
- [K106](K106-previous-values-block-stream.md): a `prev_kv` watch on a new replica blocks its stream
- [K107](K107-value-compares-block-scans.md): eight transactions block all value conditions
- [K108](K108-forwarded-message-field-limit.md): nested transactions block a node's other writes
- [K109](K109-gateway-watch-leaks-memory.md): undecodable gateway watches leak the request memory
- [K110](K110-renewal-without-server-usage.md): a renewed certificate without the server key usage stops writes
- [K111](K111-revoke-guard-misses-shared-key.md): `admin revoke` accepts a needed voter's key in a client certificate
- [K112](K112-watch-trimmed-on-new-replica.md): a watch ends as trimmed although another endpoint has the history
- [K113](K113-watch-behind-http2-proxy.md): behind an HTTP/2 load balancer a crash ends watches
- [K114](K114-foreign-endpoint-ends-client.md): one endpoint of another cluster ends a Go client for good
- [K115](K115-unchanged-cursor-expires-writes.md): writes that change nothing are refused as expired
- [K116](K116-http-multi-get-memory.md): an HTTP multi-get of 120 MiB takes 2 GiB
- [K117](K117-chunked-writes-block.md): nine small chunked HTTP writes block all further ones
- [K118](K118-small-requests-reserve-6-mib.md): only 21 concurrent gzip, padded or split gRPC requests succeed
- [K119](K119-current-revision-is-compacted.md): a watch from the current revision is compacted
- [K120](K120-range-stream-during-restart.md): `RangeStream` fails on a starting or stopping node
- [K121](K121-idle-socket-skips-drain.md): one idle socket cancels the graceful drain
- [K122](K122-false-tcp-fallback.md): peers take a restarted voter for 0.1.0, and stay on TCP
- [K123](K123-paused-http2-reader.md): a paused HTTP/2 reader keeps its connection and its memory
- [K124](K124-fetch-of-large-values.md): a joiner cannot answer a multi-get of 50 values of 1 MiB
- [K125](K125-restart-renews-retention.md): a restart brings trimmed history back, and resets its age
- [K126](K126-voter-from-replica-store.md): a voter on a clone of a replica's store is admitted, and refuses writes as the writer
- [K127](K127-batches-of-another-store.md): a running node takes another store's batches for its own
- [K128](K128-frozen-disk-reports-healthy.md): a follower with a frozen disk passes every health check
- [K129](K129-first-name-server-down.md): with the first of two name servers down, no new connection opens
- [K130](K130-full-log-pipe.md): a full pipe on standard error stops replication and shutdown
- [K131](K131-closed-log-pipe.md): a closed pipe on standard error kills every voter at the next handover
- [K132](K132-unreachable-relays-block-region.md): eight unreachable replicas keep every other one out of their region
- [K133](K133-repair-leaves-batch-corrupt.md): a repaired value leaves its batch corrupt, and the next start rolls the store back
- [K134](K134-read-error-destroys-data.md): a passing read error during recovery destroys intact data
- [K135](K135-watch-from-zero.md): a watch from cursor 0 misses a change, or starts before its client's own write
- [K136](K136-require-leader-reads-old-data.md): a require-leader read returns old data
- [K137](K137-import-unpaired-surrogates.md): import merges keys with unpaired UTF-16 surrogates
- [K138](K138-backup-header.md): restore accepts a backup with a damaged version digit
- [K139](K139-gateway-body-limit-crash.md): a gateway stream whose body passes 8 MiB crashes the node
- [K140](K140-kept-values-exhaust-memory.md): small transactions that keep large values exhaust a voter's memory
- [K141](K141-hung-disk-blocks-cold-start.md): one hung disk blocks a cold start, and force-quorum refuses
- [K142](K142-client-stays-on-unusable-node.md): the Go client stays on a live node that is fenced or cannot reach the writer
- [K143](K143-missing-value-blocks-gets.md): one missing value delays a client's gets of local values
- [K144](K144-disk-use-of-compressible-values.md): with compressible values a store exceeds its documented size
- [K145](K145-slow-log-erasure.md): after a burst, a deleted value stays in the write-ahead log for 8 minutes
- [K146](K146-confirmations-add-mappings.md): confirmations add memory mappings on a `--serve-stale` replica
- [K147](K147-force-quorum-silent-endpoints.md): force-quorum takes effect and exits with 4
- [K148](K148-slow-joiner-holds-permits.md): a joiner with `--copy-rate-limit` holds all of its source's permits
- [K149](K149-prev-kv-of-temporary-key-crash.md): a `prev_kv` watch crashes its node on a key with a TTL
- [K150](K150-transaction-disagrees-on-ttl.md): a transaction's range omits a key that its compare found
- [K151](K151-hash-depends-on-ttl-clock.md): `HashKV` differs between healthy nodes
- [K152](K152-idle-watch-compacted-after-outage.md): an idle etcd watch ends as compacted after a short outage
- [K153](K153-slow-watch-trimmed-in-transaction.md): a slow watch fails as trimmed within an archived transaction
- [K154](K154-children-serve-after-restore.md): after a restore, a relay's children keep serving the old data
- [K155](K155-stale-start-after-restore.md): a `--serve-stale` replica forgets a restore when it restarts
- [K156](K156-second-rejoin-cancels-first.md): a second `fleet rejoin` cancels the first
- [K157](K157-restart-undoes-purge.md): after `admin purge-history`, each restart serves the purged values again for 5 s
- [K158](K158-purge-breaks-later-revert.md): after a purge under load, a later change cannot be reverted
- [K159](K159-gateway-keep-alive-crash.md): gateway keep-alives crash a node that has no leader
- [K160](K160-old-voter-hides-a-restore.md): a surviving old voter hides a restore from its replicas
- [K161](K161-revoked-administrator-reads-fenced-node.md): a revoked administrator can back up a fenced node
- [K162](K162-ttl-downtime-doubles.md): on slow disks each change of the writer doubles the TTL clock's downtime
- [K163](K163-old-node-refuses-saved-put.md): during a rolling upgrade, a saved `put --keep-ttl` is reported as refused
- [K164](K164-reused-id-repeats-refusal.md): a different write under a refused write's request ID gets that write's refusal
- [K165](K165-force-quorum-through-empty-voter.md): `force-quorum` is refused through a voter without data
- [K166](K166-keep-alive-escapes-withdrawal.md): the keep-alive of a large lease escapes the withdrawal of a grant
- [K167](K167-paused-client-after-connection-age.md): after `--max-connection-age`, a paused client keeps its connection and watches
- [K168](K168-unknown-region-is-too-large.md): an etcd write that names an unknown region is refused as "too large"
- [K169](K169-old-sample-shortens-ttls.md): a voter that returns after a long stop can shorten every TTL by 0.1% of its absence
- [K170](K170-compose-file.md): the Compose file cannot read its configuration, and restarts a replaced voter
- [K171](K171-revoke-accepts-foreign-certificate.md): `admin revoke` of another cluster's certificate locks out this cluster's client
- [K172](K172-values-footer-unverified.md): `verify --values` overlooks a corrupt footer that recovery needs
- [K174](K174-read-cancels-repair.md): a value that the device has lost is not repaired while clients read it
- [K175](K175-purge-undone-by-crash.md): a node that catches up past a purge serves the purged values for 5 s
- [K176](K176-own-checkpoint-lacks-requests.md): a restarted voter takes its own checkpoint for a replica's
- [K177](K177-read-error-drops-history.md): a passing read error and a later crash drop saved history
- [K178](K178-reads-extend-catch-up-wait.md): reads keep a joiner waiting for a journal that has stopped
- [K179](K179-container-timeouts.md): the container files can kill a node that is starting or stopping
- [K180](K180-returned-voter-rejects-replacements.md): a voter that missed two replacements rejects both new voters
- [K181](K181-revoked-replica-serves-after-restart.md): a revoked replica with `--serve-stale` serves again after a restart
- [K182](K182-concurrent-revocations-refused.md): concurrent revocations of unrelated clients are refused
- [K183](K183-upgrade-overlooks-reused-address.md): the upgrade overlooks a replica at a reused address
- [K184](K184-revoked-replica-copies-fenced-node.md): a revoked replica key copies a fenced node
- [K185](K185-revoked-replaced-voter-keeps-running.md): a replaced voter with a revoked certificate does not exit
- [K186](K186-removal-skips-probes.md): `fleet remove` of many nodes does not probe all of them
- [K187](K187-deleted-files-readmitted.md): a running voter whose files are deleted is admitted again without data on its disk
- [K188](K188-backup-omits-revocation.md): a backup that moves to a partitioned replica omits a saved revocation
- [K189](K189-unknown-outcome-exits-1.md): an `admin` command that took effect exits with status 1
- [K190](K190-diverged-replica-serves-after-restart.md): a diverged replica with `--serve-stale` serves again after a restart
- [K191](K191-unreadable-identity-blocks-cold-start.md): one unreadable identity file blocks a cold start
- [K192](K192-redirect-to-old-address.md): force-quorum is redirected to the intact voters' former addresses
- [K193](K193-replay-recreates-deleted-key.md): a resumed migration recreates a key that was deleted on both sides
- [K194](K194-replay-omits-oversized-value.md): a resumed migration applies a transaction without its oversized value
- [K195](K195-migration-fails-on-old-nodes.md): `migrate-etcd` fails through a node of 0.2.0
- [K196](K196-stale-backup-to-standard-output.md): `backup - --allow-stale` fails on a 0.1.0 cluster without a majority
- [K197](K197-backup-stops-at-request-id-timeout.md): `backup` tries no other endpoint if the request IDs time out
- [K199](K199-resend-refused-after-handover.md): a resend is refused after a planned handover
- [K200](K200-relay-without-writer-evicts-children.md): a relay without a path to the writer gets its healthy children marked for eviction
- [K201](K201-redirected-repeat-refused.md): an overloaded node refuses the repeat of a saved write to `//v1/increment`
- [K202](K202-push-repeat-refused-after-upgrade.md): the repeat of a push that was saved through a node of 0.2.0 is refused
- [K203](K203-foreign-backend-ends-client.md): one dial that reaches another cluster through a load balancer ends the Go client
- [K204](K204-short-deadline-stays-without-writer.md): with short deadlines the Go client stays on a node that cannot reach the writer
- [K205](K205-http2-balancer-stuck-streams.md): behind an HTTP/2 load balancer, watches and gets stay on a failed node
- [K206](K206-fragment-header-below-events.md): the header of a fragmented watch response is below its events
- [K207](K207-prev-kv-watch-lags.md): a `prev_kv` watch on a distant new replica lags ever further
- [K208](K208-oldest-revision-lacks-prev-kv.md): events at a node's oldest revision silently lack `prev_kv`
- [K209](K209-reused-ip-address.md): writes stop for good after voters exchange their IP addresses
- [K210](K210-lookup-fails-commands.md): slow name lookups make `fleet`, `verify`, `put` and `status` fail
- [K211](K211-revoked-replaced-voter-serves-after-restart.md): a revoked and replaced voter serves stale reads after a restart
- [K212](K212-replace-voter-accepts-mistyped-name.md): replace-voter reports success for a mistyped old name
- [K213](K213-restore-prints-wrong-start-cursor.md): restore prints a lower bound of the start cursor that does not hold
- [K214](K214-revocation-races-replacement.md): a concurrent revocation and replacement of two voters stop all writes
- [K215](K215-backup-repeat-fails-on-large-values.md): the repeat of a backup fails if the changed keys have large values
- [K216](K216-voter-acknowledges-after-late-mount.md): after a late mount a voter acknowledges writes on the hidden disk
- [K217](K217-interrupted-replay-forgets-skipped-keys.md): after an interrupted replay, a migration briefly undoes a change that was made in Tidemark
- [K218](K218-read-timeout-leaves-healthy-node.md): one read that times out moves the Go client from a healthy node
- [K219](K219-small-push-not-in-key-order.md): a watch receives a small push in the caller's order
- [K220](K220-status-ignores-endpoint-order.md): `status` describes a random endpoint while the first name server is down
- [K221](K221-upgrade-fails-on-slow-lookup.md): `admin upgrade` reports unregistered voters while the first name server is down
- [K222](K222-suspended-sample-counts-outage-twice.md): a TTL sample from a suspension counts a later outage twice
- [K223](K223-first-batch-has-no-time.md): a new writer's first batch has no time, so `history --since` omits its deletes
- [K224](K224-diverged-voter-keeps-serving.md): a diverged voter never exits, and with `serve_stale` keeps serving its history
- [K225](K225-readmitted-voter-blocks-cold-start.md): an earlier force-quorum blocks a cold start although the omitted voter was admitted again
- [K226](K226-missed-epochs-delay-cold-start.md): a voter that missed epochs, or is empty, delays a cold start by 9.6 s
- [K227](K227-cached-keep-alive-check.md): a cached check lets a keep-alive renew keys that its caller or node may not write
- [K228](K228-replace-voter-denies-valid-writes.md): `replace-voter` refuses valid writes with `permission_denied`
- [K229](K229-refused-gets-block-other-keys.md): gets of a prefix with a staleness bound block the Go client's other gets
- [K230](K230-voter-reports-no-leader-late.md): a voter reports `no leader` after more than 2 s in a one-way partition
- [K231](K231-fleet-remove-through-an-old-voter.md): `fleet remove` reaches a voter of 0.2.0, which ignores its guards
- [K232](K232-renamed-certificate-leaves-expired-entry.md): a replica whose certificate gets another name leaves an expired entry
- [K233](K233-stale-backup-extends-ttl.md): resuming TTLs with the age of a stale backup extends them
- [K234](K234-renewed-key-that-cannot-sign.md): a renewed certificate with a key that TLS 1.3 cannot use stops writes
- [K235](K235-embedded-list-loses-stale-mark.md): a list on an embedded replica loses its stale mark
- [K236](K236-stalled-replay-marked-live.md): a watch that waits for a voter's archive is marked live
- [K237](K237-too-many-regions-is-too-large.md): an etcd write that names over 64 regions is refused as "too large"
- [K238](K238-slow-link-repeats-watch-response.md): on a slow link a Go watch receives a large response several times
- [K239](K239-migration-keeps-resume-cursor.md): a migration that has caught up keeps its old resume cursor
- [K240](K240-repeated-read-fails-slow-list.md): repeated reads make a list time out on a slow link
- [K241](K241-http-on-the-grpc-port.md): with `http_listen` off, the gRPC port serves the HTTP API, metrics and the status page
- [K242](K242-migration-undoes-rewritten-key.md): a migration overwrites a key that was changed back to its copied value
- [K243](K243-key-rotation-denies-valid-writes.md): the rotation of a node's key refuses valid writes with `permission_denied`
- [K244](K244-pending-replacement-blocks-another.md): a replacement without a quorum stays pending, and blocks the one that would restore the quorum
- [K245](K245-blank-full-disk-blocks-cold-start.md): a blank disk that cannot be written blocks a cold start
- [K246](K246-node-drops-slow-readers.md): a node drops clients that read at 50 KB/s
- [K247](K247-ttl-clock-written-to-late-mount.md): a node overwrites the `ttl-clock` of a directory that replaces its own
- [K248](K248-compaction-confirmed-early.md): a compaction with `wait-fleet` is confirmed while a replica serves the compacted revisions
- [K249](K249-relative-data-directory.md): a relative data directory hides a late mount, and can make a restart count as a reboot
- [K250](K250-second-force-quorum-refused.md): after a power loss, a forced quorum cannot be forced again
- [K251](K251-uncounted-outage-shortens-later-ttls.md): an outage that the downtime omits is taken from later TTLs
- [K252](K252-backup-takes-request-ids-from-stale-voter.md): a backup takes its request IDs from a partitioned voter
- [K253](K253-backup-during-suspension-hides-outage.md): a backup that is taken while TTLs are suspended hides that outage
- [K254](K254-revoked-replica-on-a-full-disk.md): a replica that is revoked on a full disk serves again after a restart
- [K255](K255-watch-ends-at-a-second-foreign-refusal.md): behind an HTTP/2 load balancer, a Go watch ends at its second refusal by another cluster
- [K256](K256-get-stream-stays-on-a-stale-backend.md): behind an HTTP/2 load balancer, a stream of gets stays on a partitioned node
- [K257](K257-wait-fleet-hangs-on-a-paused-backend.md): behind an HTTP/2 load balancer, `WaitFleet` and `PlanRevert` hang on a paused node
- [K258](K258-certs-overwrites-other-files.md): `certs` overwrites another name's certificate, or the CA's key
- [K259](K259-renewed-oversized-rsa-key.md): a renewed certificate with an RSA key above 8,192 bits stops writes
- [K260](K260-history-drops-stale-mark.md): `history --allow-stale` and later pages of `ListHistory` drop the stale mark
- [K261](K261-migration-drops-changes-of-old-etcd.md): a migration drops the changes of an old etcd, and reports a lag of 0
- [K262](K262-stale-backup-skips-fenced-node.md): `backup --allow-stale` skips the most advanced endpoint if it is fenced
- [K263](K263-fleet-hides-denial.md): with a remover's certificate, `fleet` succeeds and lists healthy voters as unreachable
- [K264](K264-blank-seed-blocks-joins.md): a replaced voter on an empty directory blocks empty replicas
- [K265](K265-peer-status-reaches-client.md): a node that lacks a value gives its client a peer's gRPC code
- [K266](K266-import-on-a-slow-link.md): `import` never completes on a link below about 5 MB/s
- [K267](K267-retries-of-refused-gets-overload-the-connection.md): from about 5,000 refused gets, the Go client's gets of other keys time out
- [K268](K268-null-conditions.md): `txn` takes `"conditions": null` for no condition
- [K269](K269-status-of-another-cluster.md): `GetStatus` describes a node of another cluster, and `fleet wait` waits for its cursor
- [K270](K270-migration-follows-restored-etcd.md): a migration deletes the keys that a restored and compacted etcd has lost
- [K271](K271-migration-ignores-timeout.md): `migrate-etcd` ignores `--timeout`
- [K272](K272-migration-deletes-keys-under-state-prefix.md): a migration deletes other keys under its state prefix
- [K273](K273-backup-replaces-special-file.md): `backup FILE` replaces a named pipe or a symbolic link
- [K274](K274-migration-misses-compacted-delete.md): a migration misses a delete that an old etcd has compacted
- [K275](K275-stale-backup-fails-after-late-quorum-loss.md): `backup - --allow-stale` fails if the quorum is lost during the backup
- [K276](K276-import-window-grows-unused.md): an import of large records after small ones times out on a slow link
- [K277](K277-fleet-remove-through-a-partitioned-voter.md): `fleet remove` removes a live node that one voter cannot reach
- [K278](K278-relative-path-through-a-link.md): a relative data directory is resolved through a symbolic link in `$PWD`
- [K279](K279-renamed-certificate-confirms-early.md): a confirmation succeeds early while a replica's certificate changes its name
- [K280](K280-size-limit-ends-history.md): one voter's size limit ends a history that the other voters have
- [K281](K281-stale-backup-compares-clusters.md): `backup --allow-stale` compares the cursors of different clusters
- [K282](K282-slow-consumer-hides-paused-backend.md): a watch with a slow consumer keeps the Go client's other calls on a paused backend
- [K283](K283-embedded-watch-ends-when-fenced.md): an embedded watch ends for good when its replica is fenced
- [K284](K284-renamed-while-stopped.md): a replica that was renamed while stopped never regains its stale start
- [K285](K285-follower-registration-in-format-2.md): a registration through a follower fails in format version 2
- [K286](K286-slow-region-refuses-writes.md): a region whose path is slower than an import falls behind, and refuses writes
- [K287](K287-slow-readers-hold-bulk-slots.md): readers on a saturated link slow every other client's large reads
- [K288](K288-earlier-release-discards-upgraded-log.md): after a crash soon after `admin upgrade`, the previous release discards the write-ahead log
- [K289](K289-replace-voter-reports-another-replacement.md): `replace-voter` succeeds although the slot went to another region and address
- [K290](K290-backup-final-page-timeout.md): a backup gives one timeout to the changed values of 4,096 keys
- [K291](K291-migration-replaces-json-at-its-state-key.md): a migration replaces a user's JSON value at its state key
- [K292](K292-interrupted-overwrite-keeps-keys.md): an interrupted `--overwrite` keeps the keys that it must delete
- [K293](K293-migration-omits-keys-under-its-state-prefix.md): a migration omits etcd's keys under its state prefix, and `--compare` counts them as equal
- [K294](K294-token-of-an-old-etcd-is-not-renewed.md): a migration ends when its token of etcd 3.4 expires
- [K295](K295-copy-of-corrupt-history-file-stops.md): the copy that replaces a corrupt history file stops halfway
- [K296](K296-import-hides-unknown-outcome.md): an import reports a refusal although another transaction's outcome is unknown
- [K297](K297-repeated-waits-exhaust-the-quota.md): the Go client's repeats of `WaitFleet` fill its own quota of waiting reads
- [K298](K298-refused-read-sleeps-after-recovery.md): a refused read sleeps for seconds after its node has recovered
- [K299](K299-replace-voter-reads-an-earlier-membership.md): `replace-voter` reports that a concurrent change won, and then takes effect
- [K300](K300-stale-backup-needs-the-writer-for-leases.md): `backup --allow-stale` fails on a live replica that cannot reach the writer
- [K301](K301-backup-syncs-another-directory.md): `backup link/../FILE` syncs the wrong directory
- [K302](K302-stale-backup-skips-a-slow-endpoint.md): `backup --allow-stale` skips the most advanced endpoint if it is slow
- [K303](K303-handover-loop-with-slow-disks.md): with four slow disks and one healthy remote voter, the writer changes every 5 s
- [K304](K304-simulator-skips-the-best-catch-up-source.md): the simulator skips the best catch-up source, and reports an outage
- [K305](K305-simulator-waits-for-its-own-timer.md): the simulator waits for its own timer, and reports no progress
- [K306](K306-removal-takes-the-entry-of-a-copy.md): `fleet remove --data-erased` also removes the entry of a stopped copy
- [K307](K307-corrupt-oldest-history-file.md): a voter does not copy its oldest history file after it is corrupt
- [K308](K308-watch-replays-its-creation-revision.md): after an outage, an etcd watch receives an event from before its creation
- [K309](K309-live-node-sends-no-resume-revision.md): a live node that ends an etcd watch stream does not tell idle watches their revision
- [K310](K310-rejoin-ignored-at-new-addresses.md): a replica that reaches a minority of the restored voters ignores `fleet rejoin`
- [K311](K311-delayed-attempt-undoes-a-withdrawal.md): the delayed first attempt of a successful command undoes a later change
- [K312](K312-index-copied-from-a-voter-without-request-ids.md): a voter copies its index from a voter that lacks the request IDs
- [K314](K314-corrupt-history-value.md): a corrupt value in a history file fails its whole page, and is never repaired
- [K315](K315-new-voter-copies-no-history.md): a voter with a new disk copies no history in a restored cluster
- [K316](K316-live-node-counts-outage-twice.md): after an outage, a live node briefly reports a key with TTL left as absent
- [K317](K317-format-1-request-id-applied-twice-after-restore.md): a request ID from format version 1 is applied twice after an upgrade, a backup and a restore
- [K318](K318-repeat-of-replace-voter-with-a-former-name.md): the repeat of a `replace-voter` that reuses a former name is refused
- [K319](K319-old-voter-blocks-a-restore.md): an old voter that boots during a restore blocks the first election
- [K320](K320-retry-refused-during-the-first-upgrade.md): during `admin upgrade` from format version 1, the repeat of a saved write is refused
- [K321](K321-embedded-read-ignores-negative-staleness.md): an embedded read ignores a negative `MaxStaleness`
- [K322](K322-put-shows-a-suspended-value.md): an etcd put with `prev_kv` returns the value of a suspended key
- [K323](K323-retained-watch-fails-as-trimmed.md): a watch fails as trimmed at a cursor that its node retains
- [K324](K324-failed-voter-reports-admitted.md): a voter with a failed disk reports that it is admitted
- [K325](K325-stale-gc-percent.md): a busy node keeps the garbage allowance of a smaller heap
- [K326](K326-history-copy-omits-replaced-values.md): a copy of the history silently omits replaced values
- [K327](K327-cloned-voter-copies-no-history.md): a voter that is rebuilt from a clone of a replica's store copies no history
- [K328](K328-retention-overtakes-a-history-copy.md): the copy of a full archive stops once the other voters' retention overtakes it
- [K329](K329-delayed-force-quorum-forces-a-later-outage.md): the delayed first attempt of `force-quorum` forces a later outage, and loses a saved write
- [K330](K330-rejoin-joins-an-unrelated-cluster.md): `fleet rejoin` makes a replica join an unrelated cluster
- [K331](K331-rejoin-selects-the-discarded-cluster.md): a rejoining replica selects the cluster that it has just discarded
- [K332](K332-rejoin-forgets-the-new-voters.md): a replica discards its data, and forgets the voter that allowed it
- [K333](K333-late-upgrade-removes-ttl.md): a conditional put through a node that applies the upgrade from format version 1 late removes a TTL
- [K334](K334-late-upgrade-with-an-earlier-release.md): K333 remains if a node runs an earlier release during `admin upgrade` from format version 1
- [K335](K335-keep-alive-retains-request.md): an idle keep-alive stream keeps its last request in memory
- [K336](K336-slow-voter-connects-the-others.md): a slow disk on the writer and a cut link between its followers stop writes
- [K337](K337-repeat-after-a-lost-response-undoes-a-withdrawal.md): the repeat of a command whose response was lost undoes a later change
- [K338](K338-delayed-fleet-remove-removes-a-later-process.md): the delayed first attempt of `fleet remove` removes the node's next process
- [K339](K339-rejoin-obeys-a-retired-address.md): a waiting replica obeys any voter at a retired address
- [K340](K340-second-restore-blocks-a-rejoining-replica.md): with TLS, a second restore before the first review blocks rejoining replicas
- [K341](K341-discarded-cluster-taken-for-a-successor.md): a rejoined replica takes the cluster that it discarded for its successor
- [K342](K342-takeover-reports-a-restore.md): a `migrate-etcd` that takes over under load falsely reports that etcd was restored
- [K343](K343-late-upgrade-omits-a-compared-key.md): K150 remains through a node that applies `admin upgrade` late
- [K344](K344-copy-skips-an-unreadable-history-file.md): a copy of the history permanently skips a file that its source could not read
- [K345](K345-delayed-purge-or-resume-acts-on-a-later-state.md): the delayed first attempt of `purge-history` or `resume-ttls` acts on a later state
- [K346](K346-simulator-leaves-no-time-for-its-write.md): the simulator leaves no time for its own write
- [K347](K347-ttl-clock-stops-after-upgrade.md): TTLs stop during an outage after an upgrade from format version 1
- [K348](K348-replace-voter-fails-through-the-new-voter.md): with TLS, `replace-voter` fails through the new voter
- [K349](K349-lease-expires-on-a-live-replica.md): renewed leases expire on a live replica that cannot reach the writer
- [K350](K350-http-refuses-a-saved-write-after-revocation.md): HTTP refuses the repeat of a saved write after a revocation
- [K351](K351-backup-counts-expired-records.md): `backup` counts records that its file lacks
- [K352](K352-history-since-stops-at-a-gap.md): `history --since` stops at one voter's gap after the clock stepped back
- [K353](K353-embedded-watch-cursor-overflows.md): an embedded watch after cursor 2^64-1 starts at the current cursor
- [K354](K354-gateway-client-stays-without-a-writer.md): a gateway client stays on a live node that cannot reach the writer
- [K355](K355-history-since-lacks-its-trim-notice.md): `history --since` does not report removed changes after the clock stepped back
- [K356](K356-abandoned-voter-stops-the-replicas.md): one voter of an abandoned restore stops the replicas
- [K357](K357-gap-after-an-unreadable-history-file.md): a kill and a read error on the newest history file leave a gap that is never copied
- [K358](K358-upgrade-trims-the-history.md): `admin upgrade` from format version 1 trims the whole history
- [K359](K359-no-leader-is-late-after-a-change-of-upstream.md): `no leader` can take 3 s after a replica's outbound traffic stops
- [K360](K360-history-since-reports-a-purge.md): after a purge, every `history --since` reports a truncated history
- [K361](K361-revert-counts-deleted-keys.md): `revert` counts keys that were created and deleted again
- [K362](K362-purge-removes-an-unread-history-file.md): after any purge, a read error removes the oldest history file for good
- [K363](K363-archives-fall-behind.md): under large overwrites, saved changes reach no voter's archive
- [K364](K364-key-absent-after-an-outage.md): after an outage, a node reports a key as absent with most of its TTL left
- [K365](K365-http-reads-are-cacheable.md): a caching proxy answers a linearizable read with a revoked rule
- [K366](K366-replica-read-grant-is-ignored.md): a replica's grant accepts a `read` list that restricts nothing
- [K367](K367-false-upgrade-advice.md): a new cluster that waits for a voter advises `admin upgrade`
- [K368](K368-host-name-with-several-addresses.md): one host name with several addresses never fails over
- [K369](K369-proxy-gets-http1.md): with TLS, a proxy that offers both HTTP versions cannot make gRPC calls
- [K370](K370-watch-keeps-an-expired-certificate.md): `tidemark watch` keeps an expired certificate
- [K371](K371-connection-age-moves-client.md): `--max-connection-age` moves a client to its fallback endpoint
- [K372](K372-one-lost-keepalive-probe.md): one lost keepalive probe resets an idle gateway watch
- [K373](K373-import-through-nginx.md): an import fails through nginx's default `grpc_pass`
- [K374](K374-unusable-advertised-address.md): `--advertise :7460` is accepted
- [K375](K375-lagging-watch-is-live.md): a watch that is far behind is not marked stale
- [K376](K376-wait-fleet-accepts-expired-nodes.md): `--wait-fleet` exits with status 0 while a cut-off replica serves the old rule
- [K380](K380-reverted-node-takes-earlier-result.md): a reverted node reports an earlier request's result
- [K381](K381-reverted-writer-makes-follower-live.md): a reverted writer makes a stale follower live
- [K410](K410-large-delete-outruns-the-archive.md): a delete of two million keys can be trimmed before any voter archives it
- [K411](K411-unfinished-file-is-not-copied.md): a new voter waited up to 10 minutes for the newest history
- [K460](K460-voters-deny-each-other-the-secret.md): with TLS, voters deny each other the refusal secret
- [K461](K461-nonce-breaks-the-rolling-upgrade.md): an upgraded node cannot write through a writer of 0.3.0
- [K462](K462-rejoin-fails-in-a-failover.md): `fleet rejoin` fails if the writer changes
- [K463](K463-goroutine-for-each-waiting-retry.md): each asynchronous get that waits for its retry has a goroutine
- [K464](K464-lease-clock-stops-without-an-outage.md): the lease clock stops for 25 ms where the simulator sees no outage
- [K465](K465-no-writer-during-a-change-of-the-voters.md): a healthy majority saves no write for 10 s in a schedule that changes the voters
- [K466](K466-check-binds-a-writer-to-a-forgotten-seal.md): the simulator holds a reverted writer to what it has forgotten
- [K467](K467-read-pin-shortens-a-snapshots-pin.md): a read's pin shortened a snapshot's pin
- [K468](K468-simulated-move-waits-for-a-retired-voter.md): a simulated move waited for a voter that had been replaced
- [K469](K469-cold-start-deadlock-after-a-lost-removal.md): no cold start was possible after a lost removal of most of the old voters
- [K470](K470-finish-unlocks-a-changed-copy.md): `migrate-etcd --finish` unlocks a copy that changed after its comparison
- [K471](K471-diverged-voter-halts-a-healthy-writer.md): a diverged voter halts a healthy writer
- [K472](K472-replica-trusts-a-reverted-clock.md): a replica is live on the word of a voter whose clock was reverted (open)
- [K473](K473-voter-installs-snapshots-for-ever.md): a simulated voter installs one snapshot after another
- [K480](K480-nested-client-ca-signs-for-any-role.md): a clients' CA two levels below the cluster's CA signs for any role
- [K481](K481-workloads-share-the-empty-name.md): SPIFFE certificates with the unit `client` share the empty name
- [K482](K482-show-and-apply-change-a-binary-prefix.md): `show` and `apply` change a prefix that is not UTF-8
- [K483](K483-manager-displaces-the-audit-trail.md): a manager displaces the audit trail, and exhausts the limits on grants
- [K490](K490-reverted-node-refuses-saved-write.md): a reverted node refuses a write that it has forwarded (open)
- [K491](K491-restored-node-answers-an-earlier-call.md): a node with the generation counter answers a call from before its restore
- [K520](K520-wait-fleet-restarts-on-an-older-node.md): the Go client restarts a confirmation on a node of the previous release
- [K521](K521-restored-lessor-forgets-leases.md): a node that is restored with its memory forgets its later leases
- [K540](K540-voter-change-reports.md): wrong reports about a change of the voters
- [K541](K541-pin-adds-nothing-under-a-burst.md): a snapshot's pin added nothing when writes reached the retention limits within the minimum age
- [K560](K560-watch-view-ignores-a-refusal.md): the view of a mirror's watch ignores a refusal
- [K561](K561-denied-mirror-answers-from-a-cut-off-node.md): a denied mirror answers again from a node that is cut off
- [K562](K562-mirror-reports-an-ended-denial.md): a mirror reports a denial that has ended
- [K570](K570-one-replica-slows-all-writes.md): one replica's key can slow all writes
- [K571](K571-manager-displaces-other-managers-entries.md): a manager displaces other managers' audit entries
- [K572](K572-manager-exhausts-other-managers-limits.md): a manager uses up other managers' limits on grants
- [K590](K590-relay-stays-with-a-later-voter.md): above 15 MB/s a relay could stay with a later voter for good
- [K670](K670-simulator-false-alarms-after-a-revert.md): two false alarms of the simulator after a revert
- [K671](K671-reverted-writer-takes-another-batch-as-its-proof.md): a reverted writer took another batch as a proof that it was current
- [K672](K672-simulator-reverts-no-running-scan.md): the simulator's revert does not restore a running scan
- [K673](K673-permissions-unchanged-in-format-version-3.md): `admin permissions apply` changes nothing in format version 3
- [K680](K680-reload-command-outlives-its-agent.md): the reload command of a killed agent installs old files after a confirmation
- [K681](K681-cut-off-agent-keeps-an-expired-key.md): an agent that is cut off keeps an expired key in OPA and in its files
- [K690](K690-schema-cost-is-not-bounded.md): a small value takes seconds to validate
- [K691](K691-revert-undoes-a-later-delete.md): `revert --cursor` undoes a later delete
- [K692](K692-schema-count-overflows.md): a count of 2^63 or more in a schema overflows
- [K693](K693-read-pins-age-ends-a-snapshots-pin.md): the age limit of a read's pin ends a snapshot's pin
- [K720](K720-stale-reason-hides-slow-disks.md): a voter's stale reason hides slow disks
- [K721](K721-status-over-http-panics.md): `GET /v1/status` ends without a response
- [K750](K750-relay-tree-collapses-without-spare-bandwidth.md): the relay tree collapses where machines have little spare bandwidth
- [K751](K751-late-joiner-leaves-the-only-parent-with-its-backlog.md): a late joiner leaves the only parent that has its backlog
- [K760](K760-step-to-the-peak-is-refused.md): a step from no load to the peak of large records is refused as an overload
- [K761](K761-archive-copies-removed-files-again.md): an archive that the disk limits copies removed files again
- [K780](K780-bound-hides-the-end-of-a-ttl.md): a staleness bound hides the end of a TTL from an agent
- [K781](K781-new-agent-delivers-beyond-a-bound.md): a new agent delivers records from beyond their staleness bound
- [K782](K782-agent-restores-an-expired-key.md): an agent delivers an expired key while TTLs are suspended
- [K790](K790-file-of-a-manager-removes-other-grants.md): applying a file that a manager printed removes all other grants
- [K791](K791-empty-audit-trail-in-format-3.md): `admin permissions audit` reports no change in format version 3
- [K792](K792-binary-settings-in-the-audit-trail.md): the audit trail shows a purge as binary data
- [K800](K800-restore-to-time-stops-at-a-clock-step.md): a restore to a time stops where the writer's clock was ahead
- [K801](K801-malformed-s3-url-is-a-directory.md): a follower takes a malformed S3 URL for a directory
- [K802](K802-status-runs-warnings-together.md): `status` prints several warnings as one sentence
- [K803](K803-waiting-follower-takes-a-foreign-url.md): a follower that waited for its cluster takes over another cluster's URL
- [K810](K810-lease-check-counts-an-outage-twice.md): the simulator's lease check counts an outage twice
- [K811](K811-unsaved-branch-taken-for-lost-data.md): a voter takes the end of an unsaved branch for a loss of data
- [K812](K812-failed-writer-wins-again.md): a writer whose batches are lost wins one election after another
- [K813](K813-fork-after-a-joint-record-needs-an-operator.md): a fork after a joint record needs an operator although all voters run
- [K814](K814-check-forbids-the-repeat-of-an-open-call.md): the simulator forbids the documented repeat of an open call
- [K815](K815-simulated-operator-uses-up-the-recovery-timeout.md): the simulated operator uses up the timeout of a recovery
- [K816](K816-set-voters-retires-the-history.md): a partition during `set-voters` retires every copy of the history
- [K817](K817-disk-replacement-loses-the-history.md): replacing the voters' disks in turn loses the history
- [K818](K818-one-404-deletes-backups.md): after one 404 from a proxy, the follower deletes restorable backups
- [K819](K819-gap-from-one-endpoint.md): one endpoint without the batches makes a permanent gap in the backup
- [K820](K820-denied-delete-stops-snapshots.md): one denied deletion stops all snapshots
- [K821](K821-stalled-listing.md): a stalled listing stops all snapshots, and hangs a restore
- [K822](K822-unlisted-prefix.md): a backup to `s3://b/a//c` succeeds, and restores nothing
- [K823](K823-min-free-bytes-limits-revert.md): `min_free_bytes` silently limits what `revert` can undo
- [K824](K824-archive-without-space-lists-nothing.md): an archive without space lists nothing, not even what the store retains
- [K825](K825-old-follower-wins.md): in a takeover, the new follower exits instead of the old one
- [K826](K826-delayed-grant-undoes-withdrawal.md): the delayed request of an abandoned `grant` or `apply` undoes a confirmed withdrawal
- [K827](K827-opa-keeps-a-deleted-subtree.md): OPA keeps deleted keys after a successful confirmation
- [K828](K828-mirror-adopts-another-cluster.md): a new mirror adopts another cluster at the address of a crashed replica
- [K829](K829-output-path-names-another-directory.md): deletions are confirmed and never delivered once the output path names another directory
- [K830, K831](K830-K831-agent-leaves-while-its-opa-enforces.md): an agent leaves the fleet while its OPA still enforces
- [K832](K832-persisting-opa-gets-an-older-bundle.md): a persisting OPA receives an older bundle
- [K833](K833-restarted-opa-stands-in-for-another.md): a restarted OPA confirms in the place of a paused one
- [K834](K834-invalid-key-keeps-an-expired-file.md): one invalid key keeps the files of expired keys (fixed in part)
- [K835](K835-expired-file-returns-after-a-restore.md): after a restore, an agent writes the files of expired keys again (fixed in part)
- [K836](K836-restart-deletes-the-replaced-tree.md): after a restart, an agent deletes the tree that it has just replaced
- [K837](K837-manual-change-returns.md): a manual change of the files returns at every fourth write
- [K838](K838-traefik-skips-a-confirmed-definition.md): Traefik skips a definition, and the change is confirmed (fixed in part)
- [K839](K839-package-system-erases-other-manifests.md): a module of `package system` keeps another bundle's removed data in force
- [K840](K840-apply-confirms-only-its-keys.md): `apply --wait-fleet` succeeds while an earlier revocation is unenforced
- [K841](K841-repeat-saves-a-refused-write.md): a repeat of its request ID saves a refused write
- [K842](K842-key-hidden-early-after-a-short-failover.md): a live node hides a key up to 1 s early after a short failover
- [K843](K843-restore-within-a-batch.md): a restore to a cursor has changes of the cluster state from after it
- [K844](K844-restore-runbook-order.md): the restore runbook leads to a false confirmation
- [K845](K845-late-restore-keeps-discarded-history.md): a voter that is restored late lists the writes that the restore discarded
- [K846](K846-export-from-agent-keeps-temporary-keys.md): `export` from an agent includes temporary keys
- [K847](K847-import-skips-its-schema-check.md): `import` skips its schema check after one failed read
- [K848](K848-formats-accept-invalid-values.md): formats of draft 7 accept invalid values
- [K849](K849-lag-metric-stops-rising.md): `tidemark_replication_lag_seconds` stops rising
- [K850](K850-delta-bundles-allow-a-banned-user.md): with `--opa-deltas`, OPA allows a banned user
- [K851](K851-search-forgets-a-reverted-copy.md): the exhaustive search fails its durability check after a revert
- [K852](K852-apply-follows-a-linked-directory.md): `diff` and `apply` follow a link that replaces the directory (fixed in part)
- [K853](K853-client-ca-escapes-trust-domain.md): a clients' CA whose trust domain does not parse signs for every client
- [K854](K854-revoked-key-exhausts-memory.md): a revoked replica's or remover's key kills any voter
- [K855](K855-schema-validation-exhausts-memory.md): concurrent puts that violate a schema exhaust a voter's memory
- [K856](K856-manager-request-exhausts-memory.md): a manager exhausts a voter's memory with 20 requests
- [K857](K857-manager-listing-exhausts-memory.md): a manager's concurrent listings exhaust a voter's memory
- [K858](K858-agent-entries-exhaust-memory.md): a reader's agent entries take hundreds of MiB on every node
- [K859](K859-revoked-client-keeps-its-locks.md): a client's locks bind administrators beyond its revocation
- [K860](K860-slow-mirrors-starve-snapshots.md): one client's slow mirrors keep every other mirror of a node from starting
- [K861](K861-one-client-takes-all-agent-slots.md): one reader takes all agent slots of a node
- [K862](K862-purged-value-stays-in-old-trees.md): a purged secret stays in an agent's old trees
- [K863](K863-purge-waits-for-a-large-delete.md): `purge-history` after a large delete waits until the deleted values are archived
- [K864](K864-throttle-stops-leases-and-barriers.md): while the archives throttle, one large write stops all ordering
- [K865](K865-resends-take-the-throttle-budget.md): above the throttle's rate, resends take its budget
- [K866](K866-slow-region-is-not-paced.md): below a few MB/s, the writer does not slow down for a region that falls behind
- [K867](K867-lagging-replica-gets-whole-values.md): a replica that is far behind gets whole values, and never catches up
- [K868](K868-relay-drops-healthy-voters.md): a relay with a backlog drops healthy voters, and receives its backlog several times
- [K869](K869-lagging-node-refuses-writes.md): a node that is behind refuses writes as its clients' overload
- [K870](K870-false-storage-failure-after-a-catch-up.md): a voter reports a storage failure after a catch-up
- [K871](K871-removed-files-keep-their-space.md): removed files keep their space, so a disk of the documented size fills
- [K872](K872-long-grant-stalls-the-writer.md): a grant of 5,000 prefixes stalls the writer and a node's mirrors
- [K873](K873-reopening-a-slow-disk-stops-the-voter.md): a voter applies nothing while it reopens a slow disk
- [K874](K874-cold-page-cache-slows-edits.md): a cold page cache cuts the rate of edits
- [K875](K875-absent-voter-rejects-a-new-voter.md): with TLS, a voter that missed a `set-voters` ignores a single new voter
- [K876, K877](K876-K877-retired-voter-stays-in-the-roster.md): a retired voter stays in the roster, and fails every confirmation
- [K878](K878-stop-during-registration-leaves-the-entry.md): SIGTERM during an agent's registration leaves its entry
- [K879](K879-removal-by-silence-keeps-an-agent.md): `fleet remove --silent-for` keeps a dead agent that has not expired
- [K880](K880-agent-is-ready-beyond-a-bound.md): an agent is ready while a staleness bound refuses every read
- [K881](K881-agent-name-blocks-a-removal.md): an agent with a node's name blocks `fleet remove`
- [K882](K882-revert-refused-under-long-keys.md): `revert` of one key is refused under a prefix with 20 MiB of key names
- [K883](K883-valid-value-is-too-costly.md): a schema refuses a small valid value as too costly
- [K884](K884-interrupted-download.md): one interrupted download fails a whole restore
- [K885, K886](K885-K886-connections-of-opa-before-1.15.md): OPA before 1.15 is counted many times, and exhausts the connections
- [K887](K887-list-flag-keeps-spaces.md): `--join "A, B"` never uses B
- [K888](K888-rolling-reboot-stops-writes.md): rolling reboots that wait for plain `/readyz` stop writes for seconds
- [K889](K889-withdrawal-keeps-a-replicas-named-clients.md): `withdraw --replica` keeps that replica's grants for named clients
- [K890](K890-manager-of-many-prefixes-blocks-another.md): a manager of several prefixes blocks every other manager
- [K891](K891-clients-never-finish-their-handshakes.md): with TLS, the clients of a stopped replica never connect to the next one
- [K892](K892-replaying-watches-never-catch-up.md): most watches of a region without voters never leave the archive
- [K893](K893-lagging-watches-multiply.md): lagging watches miss their heartbeats, multiply, and end as overloaded
- [K894](K894-region-stages-level-by-level.md): a returning region serves its old state for 2 minutes for each level of its tree
- [K895](K895-agent-never-reconnects.md): an agent never reconnects once its endpoint is gone
- [K896](K896-expired-replica-raises-no-alert.md): no alert reports an expired replica
- [K897](K897-failed-disk-leaves-an-entry.md): after the runbook "Failed disk", every confirmation fails
- [K898](K898-preferred-region-change-loops.md): a rolling change of `preferred_writer_region` moves the writer every 2 s
- [K899](K899-full-disk-runbook-erases-the-disk.md): the alert for a full disk leads to a runbook that erases the disk
- [K900](K900-lost-region-runbook-is-incomplete.md): after the runbook "Lost region", voters warn and `verify` fails
- [K901](K901-fenced-node-reports-missing-values.md): a fenced node reports that it lacks values
- [K902](K902-manual-and-chart-do-not-fit.md): three commands of the manual do not give their result, and the chart does not fit the full size
- [K903](K903-resumed-etcd-watches-stay-behind.md): etcd watches that resume from a few seconds earlier stay behind
- [K904](K904-renamed-certificate-repeats-writes.md): the Go client applies a write twice after its certificate has got another name
- [K905](K905-pinned-stale-mirror-ignores-a-restore.md): a mirror with `AllowStale` and `ClusterID` serves discarded data after a restore
- [K906](K906-stale-node-denies-a-mirror.md): one cut-off node without a grant keeps a mirror refusing
- [K907](K907-watch-yields-a-suspended-key.md): a mirror's watch yields an expired key while TTLs are suspended
- [K908](K908-cluster-state-exceeds-a-message.md): a cluster state within its limits stops every backup, and every join
- [K909](K909-command-waits-on-an-isolated-voter.md): an administrator's command times out while its first endpoint is cut off
- [K910](K910-new-client-writes-to-an-isolated-node.md): every write of the CLI is refused while its first endpoint is cut off
- [K911](K911-prefix-condition-counts-expired-keys.md): the condition `unchanged` counts expired keys
- [K912](K912-expired-key-at-an-earlier-cursor.md): after a reboot of all voters, a read at an earlier cursor shows an expired key
- [K913](K913-replaying-watch-is-not-marked-stale.md): a watch delivers the changes of an outage without the stale mark
- [K914](K914-mirror-stays-on-one-ip-address.md): a mirror never tries the other IP addresses of its endpoint
- [K915](K915-verify-ignores-expired-nodes.md): `verify` reports a consistent fleet beside a replica that serves old policy
- [K916](K916-renamed-agent-leaves-its-entry.md): an agent whose certificate gets another name leaves its entry
- [K917](K917-workload-api-stream-is-not-reopened.md): one `CANCELLED` from the Workload API ends the renewal of certificates
- [K918](K918-second-failover-shortens-ttls.md): two failovers in quick succession shorten every TTL by up to 1 s
- [K919](K919-identity-depends-on-the-host-name.md): an agent with `--data-dir` gets a new identity with each host name
- [K920](K920-large-delete-is-not-undone-whole.md): a delete of more than an eighth of the archive cannot be undone whole, and nothing says so
- [K930](K930-stopping-follower-omits-writes.md): a stopping follower omits the newest writes
- [K931](K931-journal-never-read-back.md): a corrupt journal object is found only by a restore
- [K932](K932-web-identity-endpoint.md): a web identity's token goes to AWS although `AWS_ENDPOINT_URL` names another server
- [K933](K933-restarted-survivor-gives-no-backup.md): after the loss of a majority, a node that has restarted gives no backup
- [K934](K934-one-clock-expires-backups.md): one wrong clock deletes restore points
- [K935](K935-time-restore-misses-a-step.md): a restore to a time misses a step of the clock in a gap, or before its snapshot
- [K936](K936-voter-of-another-restore.md): restored voters give up their state for that of an abandoned restore
- [K937](K937-backup-tries-one-endpoint.md): a backup fails on a busy endpoint although the next one is free
- [K940](K940-top-level-null-vanishes.md): a top-level `null` vanishes from every second bundle
- [K941](K941-last-bundle-after-a-withdrawal.md): an agent gives its last bundle to new callers after a withdrawal
- [K942](K942-refused-registration-is-silent.md): an agent with `--allow-stale` logs nothing when its registration is refused
- [K943](K943-local-process-acknowledges-for-opa.md): a local process can acknowledge for a paused OPA (open)
- [K944](K944-percent-sign-in-a-module-key.md): OPA rejects every bundle once a module's key has a percent sign
- [K945](K945-old-replica-replaces-restored-files.md): a replica from before a restore can replace an agent's newer files
- [K946](K946-full-disk-blocks-the-files-for-good.md): after its disk has been full once, an agent never delivers files again
- [K950](K950-delayed-handover-moves-the-writer.md): the delayed request of an abandoned `handover` moves the writer again
- [K951](K951-empty-client-ca-file-keeps-its-ca.md): emptying `client_ca_file` keeps its CA trusted
- [K952](K952-agent-rewrites-its-entry-without-limit.md): a reader's agent writes megabytes of journal a second
- [K953](K953-replica-key-exhausts-a-voters-memory.md): a valid replica's key can exhaust a node's memory
- [K954](K954-connection-age-spares-a-proxy.md): `--max-connection-age` never ends the connection of a proxy
- [K955](K955-schemas-displace-revocations.md): large schemas displace revocations from the audit trail
- [K956](K956-migration-misses-its-lost-lock.md): a running migration does not notice that its lock was removed
- [K970](K970-prune-deletes-a-submodule.md): `apply --prune` deletes the keys of a submodule that is not checked out
- [K971](K971-concurrent-applies-mix.md): two concurrent runs of `apply` both succeed, and leave a mixture
- [K972](K972-short-bound-makes-opa-deny.md): with `max-staleness 1s`, OPA denies in a healthy cluster
- [K973](K973-mirror-counts-uncommitted-records.md): `MaxMemory` counts the middle of a transaction
- [K974](K974-mirror-never-passes-a-slow-link.md): a mirror with large values never opens over a slow link
- [K975](K975-empty-body-is-saved.md): `POST /v1/transact` with an empty body answers `saved`
- [K976](K976-graceful-stop-outruns-mirrors.md): a graceful stop of a replica makes its large mirrors refuse reads
- [K977](K977-stale-backup-omits-a-revocation.md): `backup --allow-stale` loses a revocation that another of its endpoints has
- [K978](K978-restore-advice-revives-a-key.md): after a restore to an earlier state, the advice for `resume-ttls` brings back an expired key
- [K979](K979-partial-import-is-called-refused.md): `import` exits with 3, "changed nothing", after it has saved most of a file
- [K980](K980-deleted-progress-finishes-a-migration.md): `migrate-etcd` reports a finished migration when its progress key is deleted
- [K981](K981-revert-passes-a-restored-key.md): `revert --cursor` is not refused when a later write has restored one of its keys
- [K982](K982-earlier-replica-registers-after-the-upgrade.md): a replica of 0.3.0 that starts after `admin upgrade` fails every confirmation (fixed in part)
- [K1008](K1008-clone-hides-its-original.md): a copy of a node hides its running original from confirmations (fixed in part)
- [K1009](K1009-upgrade-ignores-expired-nodes.md): `admin upgrade` succeeds beside an expired node that may run an earlier release
- [K998](K998-step-beside-pauses-is-refused.md): a step to the peak is refused if a node pauses meanwhile
- [K999](K999-slow-relay-prolongs-an-overload.md): one slow relay paces every region's ordinary writes
- [K1000](K1000-returning-region-limits-all-writes.md): a region that catches up after an outage limits all writes
- [K1001](K1001-lagging-node-runs-out-of-write-memory.md): a node that is a few seconds behind refuses writes for lack of memory
- [K1002](K1002-old-bases-end-every-stream.md): the deltas of a node that is far behind keep ending its stream to the writer
- [K1003](K1003-smaller-disks-lose-history.md): replacing each disk with a slightly smaller one loses the oldest history
- [K1004](K1004-unreachable-holder-is-removed.md): the only voter with the oldest history is removed while the others cannot reach it
- [K1005](K1005-remark-about-space-never-ends.md): the check before a disk's replacement never passes while equal disks limit the archives
- [K1006](K1006-size-limit-drops-history-silently.md): `history.bytes` drops changes before their duration ends, and nothing says so
- [K1013](K1013-second-restore-lifts-a-ban.md): a second restore makes an agent remove a ban, and confirmations succeed
- [K1014](K1014-agent-delivers-an-expired-grant-after-a-reboot.md): after a reboot of all voters, a running agent delivers an expired grant, and confirms
- [K1015](K1015-etcd-watch-resumes-across-a-restore.md): after a restore, etcd watches that have received lost changes resume without an error
- [K1016](K1016-applies-mix-beside-an-ignored-key.md): concurrent runs of `apply` mix beside an ignored key that changes
- [K1017](K1017-expiry-beside-an-invalid-key-keeps-the-file.md): beside an invalid key, an expiry is taken for a deletion, and the file becomes permanent
- [K1018](K1018-restarted-agent-keeps-an-expired-file.md): an agent that restarts while it is cut off keeps the file of an expired key
- [K1020](K1020-stale-backup-prefers-an-earlier-release.md): `backup --allow-stale` prefers a node of an earlier release that is behind
- [K1021](K1021-traefik-skips-a-confirmed-certificate.md): certificates that Traefik skips are confirmed
- [K1019](K1019-relay-stays-on-a-slow-voter.md): a relay with a backlog stays on a voter whose path has become slow
- [K1023, K1025](K1023-K1025-delta-files-fill-the-disk.md): delta files fill a disk for good, and voters erase their history to make room for them
- [K1024](K1024-replay-costs-more-than-a-snapshot.md): on a narrow link, a replica replays 40 times the bytes of a snapshot (open)
- [K1026](K1026-joiner-outlasts-the-retention.md): under edits, a joiner whose copy outlasts the retention never completes (fixed in part)
- [K1073](K1073-slow-voter-fills-its-disk.md): a voter whose compaction falls behind fills its disk, and does not recover (in part; see K1281)
- [K1046](K1046-cut-off-migration-prints-no-lag.md): `migrate-etcd` prints a lag of 0 while its node is cut off
- [K1049](K1049-upgrade-ignores-evicted-nodes.md): with `max-staleness`, `admin upgrade` succeeds beside a silent node of an earlier release (fixed in part)
- [K1063](K1063-saved-apply-is-refused-by-another-release.md): in a rolling upgrade, a saved `apply` is reported as refused (fixed in part)
- [K1064](K1064-traefik-check-misreads-lists.md): the check of Traefik's certificates reads lists and stores differently from Traefik
- [K1065](K1065-ignored-keys-refuse-every-apply.md): ignored keys refuse every `apply`, and no flag helps
- [K1067, K1068](K1067-K1068-invalid-key-keeps-an-old-ttl.md): beside an invalid key, a file keeps the former TTL of its key
- [K1069](K1069-short-ttls-fail-a-distant-agents-confirmations.md): behind a round trip of over 1 s, keys with a short TTL fail the confirmations of other keys
- [K1070](K1070-stale-backup-skips-an-unknown-batch.md): `backup --allow-stale` skips a restarted node of an earlier release that is ahead
- [K1071, K1072](K1071-K1072-clock-step-moves-an-expiry.md): a step of an agent's wall clock moves the end of a file
- [K1043](K1043-archive-with-a-hole-covers-a-whole-one.md): an archive that skips files covers one that has them
- [K1044, K1045](K1044-K1045-voter-without-a-report-is-removed.md): a voter without a report is removed with the only old history
- [K1047](K1047-dead-voter-blocks-its-removal.md): a dead voter blocks its own removal among equal archives
- [K1048](K1048-first-upgraded-voter-cannot-be-removed.md): the first upgraded voter has "history that the others lack"
- [K1033](K1033-own-writes-exceed-the-result-timeout.md): receipts let a node's own writes delay it beyond the result timeout
- [K1034](K1034-schema-change-refuses-writes-of-a-lagging-node.md): a schema change refuses valid writes through a node that is behind
- [K1035](K1035-lag-turns-edits-into-whole-values.md): one burst can leave a relay behind for as long as its clients edit hot keys
- [K1074 to K1076](K1074-K1076-remaining-gaps-in-the-coverage.md): the removal of a stopped voter can lose history, or be blocked by a shared gap
- [K1180](K1180-abandon-history-waives-every-check.md): giving up a dead voter's history also loses that of the running ones
- [K1080, K1081](K1080-K1081-remaining-faults-of-receipts.md): edits inflate the receipt window, and a deleted schema refuses writes
- [K1086, K1087](K1086-K1087-distant-agent-always-has-an-unknown-ttl.md): expiring keys stop a distant agent's validity and first files
- [K1054](K1054-heartbeat-timer-races-with-the-compressor.md): a call's heartbeat timer races with the choice of its compressor
- [K1172](K1172-reserved-port-is-taken-for-udp.md): a test's reserved port is taken for UDP
- [K1170](K1170-replicas-miss-the-notice-of-an-election.md): replicas miss the voters' stale notice in a slow election
- [K1171](K1171-mirror-of-a-paused-node-has-no-margin.md): the mirror of a paused node has 50 ms to tell its subscribers
- [K1173](K1173-relay-stays-with-a-later-region.md): a relay stays with the voter of a later region
- [K1100](K1100-hidden-key-offsets-a-delete.md): a key that a reader hides early offsets a delete in the condition `unchanged`
- [K1140](K1140-shown-time-precedes-its-change.md): `restore --to-time` with the time that `history` shows omits that change
- [K1141](K1141-reboot-hides-saved-batches-from-a-backup.md): after a reboot, `backup --allow-stale` omits saved writes that are on the disk
- [K1142](K1142-partial-apply-is-called-refused.md): `apply --in-parts` exits with 3 after it has saved most of its keys
- [K1235](K1235-failed-comparison-is-called-saved.md): `apply` succeeds without a write if its second comparison fails
- [K1236](K1236-reverted-writer-saves-a-failed-sync.md): a reverted writer saves a write whose sync failed (open)
- [K1237](K1237-merged-prefixes-delay-other-keys.md): dead mirrors of over 64 prefixes delay the confirmations of other keys (open)
- [K1120, K1121, K1126, K1210](K1120-K1121-K1126-K1210-restart-forgets-an-opa.md): a restarted agent forgets an OPA with a valid bundle
- [K1122](K1122-full-volume-keeps-an-expired-file.md): a value that does not fit the volume keeps the files of expired keys
- [K1123](K1123-renamed-agent-leaves-a-confirmation.md): a waiting confirmation omits a renamed agent
- [K1124](K1124-traefik-settings-skip-the-check-of-routers.md): two settings of Traefik skip the check of its routers
- [K1125](K1125-write-through-a-balancer-reaches-an-isolated-voter.md): behind a load balancer, a write reaches a voter that is cut off
- [K1211](K1211-restore-rolls-back-the-opa-count.md): a restore rolls back an agent's number of OPAs (open)
- [K1212](K1212-leased-file-keeps-an-earlier-deadline.md): the file of a key that gets a lease keeps its earlier deadline
- [K1101](K1101-first-proof-hides-keys-early.md): a replica that reconnects after a failover, or joins, hides keys up to 520 ms early
- [K1238](K1238-starting-node-logs-a-false-denial.md): a starting node logs a denial for the watch of a client that has the grant
- [K1290](K1290-moving-mirror-loses-a-notice.md): a mirror that moves to another node can lose a stale notice
- [K1291](K1291-cluster-state-is-exported-before-its-refusal.md): `GetClusterState` exports the state before it refuses
- [K1220 to K1223, K1330 to K1332](K1220-K1223-gaps-in-the-signatures.md): forged data around `admin upgrade`, a joiner that keeps a forging source, and slow hashes of snapshots
- [K1292](K1292-late-replicas-stay-in-the-tree.md): several late replicas delay a healthy one (open)
- [K1245](K1245-removal-of-a-running-node-takes-its-agent.md): `fleet remove` for a running node takes a stopped agent with its name (fixed in part)
- [K1246, K1247 and K1257](K1246-K1247-reload-of-the-voter-file.md): the reload of a voter's file omits the preferred region, and can block the exit
- [K1248](K1248-moved-files-leave-an-entry.md): files that move after a stop of the whole cluster leave entries (open)
- [K1255, K1256 and K1258](K1255-K1258-gaps-in-alerts-and-runbooks.md): no alert for a stalled OPA, a misleading page after a restore, and a missing step in a runbook
- [K1280](K1280-reserve-refuses-writes-early.md): voters refuse batches with 800 MiB free
- [K1310 to K1314](K1310-K1314-gaps-in-the-agent-fixes.md): an OPA that starts during an outage confirms for an earlier one, and three more gaps in the agent's fixes
- [K1259](K1259-failed-voter-copies-history.md): a voter whose storage has failed counts as one that copies or holds history
- [K1340 to K1342](K1340-K1342-missing-and-wrong-alerts.md): no alert for a missing resume file, a stale voter that suppresses alerts, and a revoked node that appears incomplete
- [K1282, K1320](K1282-K1320-earlier-writer-removes-the-history.md): a writer of 0.4.0 removes the only holder of the history
- [K1266](K1266-joiner-replays-a-burst.md): a joiner replays a whole burst instead of taking a snapshot
- [K1265](K1265-whole-edits-exceed-the-receipt-window.md): with `disable_compression`, a replica's own edits put it over 15 s behind (fixed in part)
- [K1249 and K1250](K1249-K1250-former-entry-and-endpoint-advice.md): the entry of an earlier certificate stays after a stop, and `verify` takes an expired member for none
- [K1281](K1281-disk-full-of-garbage-stays-full.md): a very small disk that is full of garbage stays full (open)
- [K1331](K1331-joiner-keeps-a-source-of-forged-values.md): a joiner stays incomplete behind a relay that forges values
- [K1380](K1380-earlier-agent-misreads-the-opa-count.md): an agent that goes back to 0.4.0 expects 1,000 OPAs (open)
- [K1381](K1381-traefik-merges-numeric-names.md): Traefik merges routers with numeric names, and the change is confirmed
- [K1382](K1382-traefik-keeps-open-connections.md): Traefik's open connections outlast a confirmed revocation (open)
- [K1383](K1383-traefik-keeps-a-deleted-udp-router.md): Traefik keeps forwarding for a deleted UDP router
- [K1385](K1385-confirmation-omits-a-late-agent.md): a confirmation omits an agent with `--allow-stale` that registers while it waits (fixed in part)
- [K1386](K1386-persisting-opa-is-counted-for-each-retry.md): beside a rejected module, an OPA with `persist` is counted once for each retry
- [K1387](K1387-file-disables-another-providers-router.md): a file's invalid middleware disables another provider's router, and the change is confirmed (fixed in part, with K1445 and K1471)
- [K1390](K1390-starting-agent-hides-a-stalled-one.md): a starting agent hides a stalled one from `TidemarkAgentStalled`
- [K1391 and K1392](K1391-K1392-alerts-miss-the-writer-and-a-deleted-file.md): alerts that need the writer's metrics, and no warning for a deleted resume file
- [K1393](K1393-region-alert-misses-at-the-default-interval.md): with the default intervals, `TidemarkFleetRegionExpired` misses most lost regions
- [K1394](K1394-rejecting-agent-raises-no-alert.md): no alert for an agent that rejects every state while its keys keep changing
- [K1410](K1410-removed-output-directory-loses-the-opa-count.md): the removal of an output directory makes an agent forget an OPA (fixed in part)
- [K1370](K1370-saturated-link-fails-the-snapshot-hash.md): with TLS, a replica on a narrow link never installs a snapshot
- [K1371](K1371-feed-bypasses-the-reserve.md): the store's reserve does not apply to a replica
- [K1400](K1400-receipt-for-a-deferred-revocation.md): a receipt can end the resends of a lease's revocation
- [K1401](K1401-random-loss-is-called-throttling.md): random loss gives the warning `UDP is throttled`
- [K1420](K1420-reordered-extension-delays-elections.md): a reordered extension of the logs makes elections fail in turn
- [K1372](K1372-abandon-flag-skips-the-mixed-check.md): beside a voter of 0.4.0, `--abandon-history` for a dead voter also loses a running one's history
- [K1373](K1373-backfill-stops-writes-within-the-reserve.md): within the store's reserve, `admin upgrade` stops writes
- [K1374](K1374-paged-list-stops-writes.md): one paged list stops writes once the disk limits the archive
- [K1411](K1411-unknown-outcome-advises-the-wrong-command.md): after an unknown change of permissions, the CLI advises `admin voters`
- [K1440 to K1442](K1440-K1442-gaps-in-the-fixes-of-files-and-traefik.md): a killed agent makes a temporary file permanent, and two gaps in the checks of Traefik
- [K1421](K1421-split-vote-waits-for-a-doubled-timeout.md): a split vote waits for a timeout that earlier elections have doubled (open)
- [K1430](K1430-replica-hides-a-refused-batch.md): a paged list stops a replica's feed, and the replica reports no cause
- [K1443](K1443-restarting-opa-raises-no-alert.md): an OPA that rejects every bundle and restarts often raises no alert (fixed in part)
- [K1450](K1450-unrelated-router-fails-confirmations.md): another provider's own error fails every confirmation (open). K1470, K1472 and K1473 ended with the attempt to fix it
- [K1451](K1451-dashboard-hides-the-reload-route.md): with `api.insecure`, the reload command names the wrong cause
- [K1452](K1452-reserve-exceeds-the-documented-space.md): the reserve of the store exceeds the free space that the manual asks for (open)
- [K1453](K1453-writable-file-loses-its-ttl.md): a file that is made writable while its agent is down loses its TTL (open)
- [K1475](K1475-process-list-shows-the-api-path.md): the process list shows the secret path of Traefik's API
