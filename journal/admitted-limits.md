# The limits that release 0.4.0 admitted

A review of that release's manual, journal and tests listed 93 caveats, weakened tests and unexplained runs. This is the result of each.
A *revert* is the restore of a virtual machine with its memory and without a generation counter. "Not settled" means that nobody has fixed the row, or shown that it needs no fix.
A reviewer who had written none of the arguments for L1, L3, L7, L9, W1, W3, W4, W9, W10, W14, S6, S7, S11, H2, H3, H12, H14, P8, P9 and P11 read them, and broke none. That was a reading, without runs.

| | Limit | Result |
|---|---|---|
| | **Lost data** | |
| L1 | One of three or five voters is restored with its memory | No fix exists. Two majorities can share only that voter, and a larger quorum would not survive the loss of a minority. `init` refuses three and five by default ([analysis](reverted-voter.md)) |
| L2 | Two clusters' backup followers start together on one URL | Fixed: [K803](bugs/K803-waiting-follower-takes-a-foreign-url.md) |
| L3 | `purge-history` deletes the backup's earlier restore points | No promise breaks. Each of them holds the value that the purge must erase, and [the manual](../docs/backup.md) says so in bold |
| L4 | A backup outage outlasts the retention; a stopping follower omits writes | Fixed: [K819](bugs/K819-gap-from-one-endpoint.md), [K930](bugs/K930-stopping-follower-omits-writes.md). For an outage beyond every node's retention no fix exists, since it must slow no write. That gap now raises an alert |
| L5 | A corrupt journal object is found only by a restore | Fixed: [K931](bugs/K931-journal-never-read-back.md) |
| L6 | The disk limits the archive, down to nothing | Fixed: [K823](bugs/K823-min-free-bytes-limits-revert.md), [K824](bugs/K824-archive-without-space-lists-nothing.md), [K1006](bugs/K1006-size-limit-drops-history-silently.md). A full disk still cannot hold history, and now says so |
| L7 | Every voter loses the same history | No fix exists: no copy remains. It is outside the fault model, and queries report the gap ([K177](bugs/K177-read-error-drops-history.md), [K314](bugs/K314-corrupt-history-value.md)) |
| L8 | A delete of over an eighth of the archive cannot be undone whole | Fixed while a voter's store retains it: [K920](bugs/K920-large-delete-is-not-undone-whole.md) |
| L9 | A retired disk returns while its only witness is restored | No fix exists. The disks equal those after a power loss, and a majority of old disks is outside the fault model ([K6](bugs/K006-retired-disk-returns-after-force.md)) |
| | **Wrong answers** | |
| W1 | A reverted node refuses a write that it has forwarded | Open: [K490](bugs/K490-reverted-node-refuses-saved-write.md). [No rule](reverted-voter.md#a-call-that-is-open-at-the-snapshot-k490) can prevent it and still refuse |
| W2 | A reverted node forgets its mirrors' leases | Fixed: [K521](bugs/K521-restored-lessor-forgets-leases.md) |
| W3 | A node whose clock is reverted too claims to be live | Open: [K472](bugs/K472-replica-trusts-a-reverted-clock.md). While it is cut off, no input differs from that at the snapshot |
| W4 | A reverted writer saves a write whose sync failed | Open: [K1236](bugs/K1236-reverted-writer-saves-a-failed-sync.md) |
| W5 | `--opa-deltas` allows a banned user | Fixed by removing the flag: [K850](bugs/K850-delta-bundles-allow-a-banned-user.md) |
| W6 | Files of expired keys stay while their agent is down | Partly fixed: [K1018](bugs/K1018-restarted-agent-keeps-an-expired-file.md). Open: [K835](bugs/K835-expired-file-returns-after-a-restore.md) |
| W7 | A Traefik router with a missing service is confirmed | Fixed: [K838](bugs/K838-traefik-skips-a-confirmed-definition.md). That bug is open for the errors that Traefik only logs |
| W8 | Two running processes share one identity | Open: [K1008](bugs/K1008-clone-hides-its-original.md) |
| W9 | An old replica that reaches no restored node serves discarded data | No fix exists: it receives nothing, as in a partition. Its reads are marked stale, and confirmations fail ([K310](bugs/K310-rejoin-ignored-at-new-addresses.md)) |
| W10 | Versions decrease after a restore with clocks far ahead | No fix exists. After the loss of all voters, only a clock can bound the earlier cursors ([K20](bugs/K020-second-restore-lowers-versions.md)) |
| W11 | A voter of another restore is taken for a member | Fixed for different states: [K936](bugs/K936-voter-of-another-restore.md). Two restores of one state cannot be told apart |
| W12 | `restore --to-time` restores another moment | Fixed: [K935](bugs/K935-time-restore-misses-a-step.md), [K1140](bugs/K1140-shown-time-precedes-its-change.md) |
| W13 | `restore --to-cursor N` has permission changes from after N | Fixed within a batch: [K843](bugs/K843-restore-within-a-batch.md). A later change before the next write belongs to cursor N, and `--to-time` excludes it |
| W14 | A paused node's etcd and HTTP watchers get no stale notice | No fix exists: a paused node sends nothing, and `clientv3` has no timer for a watch ([K17](bugs/K017-late-stale-notice.md)) |
| W15 | `clientv3` resumes a watch at the revision of its creation | [No fix exists](admitted-wrong-answers.md#a-watch-without-a-start-revision), and etcd does the same |
| W16 | An etcd write is applied twice behind HAProxy in HTTP/2 mode | [No fix exists](admitted-wrong-answers.md#a-repeated-etcd-write) in a server |
| W17 | Two concurrent runs of `apply` leave a mixture | Fixed: [K971](bugs/K971-concurrent-applies-mix.md), [K1016](bugs/K1016-applies-mix-beside-an-ignored-key.md) |
| W18 | `apply` makes a key with a TTL permanent | [No promise breaks](admitted-wrong-answers.md#apply-and-ttls), and it now names those keys |
| W19 | `history --since` reports a trim after an upgrade | [The notice is true](admitted-wrong-answers.md#the-notice-of-history---since) |
| W20 | `admin upgrade` does not ask an expired node | Fixed: [K1009](bugs/K1009-upgrade-ignores-expired-nodes.md), [K1049](bugs/K1049-upgrade-ignores-evicted-nodes.md), except for a node that a writer of 0.4.0 has fenced |
| | **Security** | |
| S1 | A replica's key forges data for other replicas | Fixed in format version 5: [K29](bugs/K029-replica-key-forges-batches-and-names.md) |
| S2 | A replica's key writes under any client's name | Open: [K29](bugs/K029-replica-key-forges-batches-and-names.md) |
| S3 | A replica's key confirms for any agent, and for replicas of its name | [No fix exists](admitted-security-limits.md) for its own name and agents. For another node's agents one does, and none was built. Nodes that lie are outside the fault model |
| S4 | A local process reads an agent's prefixes and poses as OPA | Partly fixed, and open: [K943](bugs/K943-local-process-acknowledges-for-opa.md) |
| S5 | A reader's idle agent fails the confirmations of its prefix | [No promise breaks](admitted-security-limits.md): that answer is true |
| S6 | With three or five voters, a revoked voter's key copies a fenced voter | No fix exists: the thief sends what a recovering quorum sends ([K161](bugs/K161-revoked-administrator-reads-fenced-node.md)). Four and six voters are not affected |
| S7 | A revoked node's key poses as a server; a cut-off node keeps old grants | No promise breaks. A client could learn a revocation only from a server, which the thief controls, and no message reaches a cut-off node. The revocation's confirmation fails, and a staleness bound ends the grant ([K24](bugs/K024-revocation-gaps.md)) |
| S8 | False lag reports slow bulk writes; calls between nodes have no limits | For the reports [no promise breaks](admitted-security-limits.md). The memory of those calls is now bounded: [K854](bugs/K854-revoked-key-exhausts-memory.md), [K953](bugs/K953-replica-key-exhausts-a-voters-memory.md) |
| S9 | An author displaces its own audit entries; changes of the voters are not audited | [No promise breaks](admitted-security-limits.md). Schemas displaced revocations, which is fixed: [K955](bugs/K955-schemas-displace-revocations.md) |
| S10 | Each manager that fills its quota halves what remains | [No fix exists](admitted-security-limits.md) for any number of managers. Fixed for one: [K890](bugs/K890-manager-of-many-prefixes-blocks-another.md) |
| S11 | A reverted node repeats the nonces of its datagrams | No promise covers it. Its TLS connections repeat theirs too, so another cipher for datagrams would not close it ([review](second-reading.md)) |
| S12 | A purge takes hours, and misses stopped nodes and versioned buckets | [No promise breaks](admitted-security-limits.md) |
| S13 | `--max-connection-age` spares a proxy | Fixed: [K954](bugs/K954-connection-age-spares-a-proxy.md) |
| S14 | `embed` adds `/debug/` handlers to the default mux | [No promise breaks](admitted-security-limits.md): its dependencies do that, and show no key |
| | **Crashes, hangs and outages** | |
| H1 | Concurrent large deletes cause a failover | Fixed: [K37](bugs/K037-one-client-blocks-others.md). Nine rounds without a failover are its only evidence on real processes. The delay of later writes is open |
| H2 | Writes stop when one of six voters reboots while two are down | No promise breaks, since promise 5 allows refusals. Three voters are then down or cannot prove their disks current, and counting the rebooted one would lose writes with a restored disk ([analysis](caveats.md), X9) |
| H3 | Rare cold starts wait for an operator | No promise breaks, and the wait loses nothing. For four and six voters it is still [unproved](second-reading.md) that no rule could shorten it |
| H4 | Syncs of 1.3 to 1.5 s stop writes for about 30 s | No promise breaks, since promise 5 allows refusals in a storage failure. Not improved ([K303](bugs/K303-handover-loop-with-slow-disks.md), [K336](bugs/K336-slow-voter-connects-the-others.md)) |
| H5 | A reverted replica's writes time out | No promise breaks: `unknown` is true, and a restart or a new epoch ends it ([analysis](reverted-voter.md#above-consensus)) |
| H6 | A slow region with one relay falls ever further behind | Pacing is repaired: [K866](bugs/K866-slow-region-is-not-paced.md), [K999](bugs/K999-slow-relay-prolongs-an-overload.md). One slow node still does not slow ordinary writes, as I11 requires. Its reads are marked stale ([K286](bugs/K286-slow-region-refuses-writes.md)) |
| H7 | Replicas with little spare bandwidth lag by seconds | **Not settled.** [K868](bugs/K868-relay-drops-healthy-voters.md) and [K1019](bugs/K1019-relay-stays-on-a-slow-voter.md) remove two causes, and the runs of [K750](bugs/K750-relay-tree-collapses-without-spare-bandwidth.md) were not repeated |
| H8 | A joiner copies its index again during an import | **Not settled.** The run of [K751](bugs/K751-late-joiner-leaves-the-only-parent-with-its-backlog.md) was not repeated, so other causes may remain. In seed 7821 [a sync failed during the join](independent-check.md) |
| H9 | A watch from the archive gets 2 MiB for each round trip | Fixed for many watches of one node: [K892](bugs/K892-replaying-watches-never-catch-up.md). The rate remains, and breaks no promise: the watch has no gap, and [the manual](../docs/history.md) states it |
| H10 | A full disk never frees itself; over 200 GB need more memory mappings | Its known causes are fixed: [K871](bugs/K871-removed-files-keep-their-space.md), [K1023](bugs/K1023-K1025-delta-files-fill-the-disk.md), [K1073](bugs/K1073-slow-voter-fills-its-disk.md). A disk that is too small still needs an operator, who now has a runbook ([K899](bugs/K899-full-disk-runbook-erases-the-disk.md)). The mappings are a documented setting, at seven times the required size |
| H11 | A flood of all routes exceeds the memory cap without a cgroup | **Not settled.** The shared budget still needs a cgroup limit, and the test of [K335](bugs/K335-keep-alive-retains-request.md) was not run with `-full` again |
| H12 | A dead replica or agent fails confirmations until an operator acts | That is the true answer, because a dead node looks like a cut-off one. It now raises an alert, and the remedies work: [K896](bugs/K896-expired-replica-raises-no-alert.md), [K897](bugs/K897-failed-disk-leaves-an-entry.md), [K879](bugs/K879-removal-by-silence-keeps-an-agent.md) |
| H13 | Two evictions within one probe interval both pass the disruption budgets | No promise breaks: no write is lost, and promise 5 allows refusals. Kubernetes checks each region's budget by itself, against the last probe ([analysis](kubernetes.md)) |
| H14 | After all voters reboot, keys with a TTL are refused until `resume-ttls` | No fix exists. Only a wall clock could measure that outage, and the fault model lets it step ([analysis](ttl-clock.md)) |
| H15 | One broken Rego module makes guarded rules deny after 30 s | No promise breaks. The confirmation fails at once, and renewing the old bundle would keep a revoked access ([manual](../docs/agents-opa.md)) |
| H16 | A transaction over 1 MiB fails through nginx; calls fail in a long restart beside a foreign endpoint | No promise breaks: both are errors. The first is a setting of nginx ([K373](bugs/K373-import-through-nginx.md)), and the second is how a client learns of a restore ([K114](bugs/K114-foreign-endpoint-ends-client.md)) |
| | **Other promises** | |
| P1 | The peak of 15 KiB edits is not sustained | Improved from 12,849 to 19,243 of 20,000 writes/s, and [still missed](time-at-full-size.md) |
| P2 | The full size had never run | [It has run](time-at-full-size.md). Nine joins in 10 minutes are far fewer than 400 an hour, so that rate is **not settled** at the full size |
| P3 | Fifteen speed targets are missed | Still missed or not measured again. They are targets, and [the manual](../docs/performance.md) gives each verdict |
| P4 | An archive that the disk limits is copied without end | Fixed: [K761](bugs/K761-archive-copies-removed-files-again.md) |
| P5 | In an overload, throughput falls and regions get unequal shares | Improved, and **not settled**: it is target T18, which is still missed. In three alternating runs, later steps saved 81 to 86% of the best one, and the slowest region got 15 to 58% of an equal share. For 0.4.0 that was 47 to 77% and 4 to 44% |
| P6 | A stale notice takes over 2 s on busy cores | [K1170](bugs/K1170-replicas-miss-the-notice-of-an-election.md) and [K1171](bugs/K1171-mirror-of-a-paused-node-has-no-margin.md) widen the margins. Starved cores [still delay it](flaky-tests.md) |
| P7 | Dead mirrors of over 64 prefixes delay other keys' confirmations | Open: [K1237](bugs/K1237-merged-prefixes-delay-other-keys.md) |
| P8 | A watch at the oldest etcd revision is "compacted" | No promise breaks: it is an error that etcd clients handle, and [the manual](../docs/etcd.md) lists it ([K119](bugs/K119-current-revision-is-compacted.md)) |
| P9 | The repeat of a refused write can be `unknown` | No promise breaks: it is never applied, and [K841](bugs/K841-repeat-saves-a-refused-write.md) made `refused` final. The writer answers so when it cannot compare the two writes ([K164](bugs/K164-reused-id-repeats-refusal.md)) |
| P10 | Random loss gives the warning `UDP is throttled` | Fixed: [K1401](bugs/K1401-random-loss-is-called-throttling.md) |
| P11 | Pods, the image, systemd, arm64, AWS, Grafana and a hypervisor have never run | Still true. The manual says so for [the image, arm64 and systemd](../docs/operations.md#deploy) and for [pods](../docs/kubernetes.md) |
| P12 | Records call fixed bugs open, and the manual has superseded figures | The records of [K334](bugs/K334-late-upgrade-with-an-earlier-release.md) and [K369](bugs/K369-proxy-gets-http1.md) are corrected. [The manual](../docs/performance.md) names the commit of its figures |
| | **Tests** | |
| T1 | The exhaustive search with reverts fails its durability check | Fixed, in the checker: [K851](bugs/K851-search-forgets-a-reverted-copy.md) |
| T2 | The large searches, `-full`, the soak test and the applications are opt-in | They still are. The [longer runs](long-test-runs.md) have results on this release, of `-full` in part. None exists for the soak test, the applications, and the large searches without reverts |
| T3 | Five recovery seeds fail | Fixed, in the simulated operator and its timeout: [K815](bugs/K815-simulated-operator-uses-up-the-recovery-timeout.md), [K670](bugs/K670-simulator-false-alarms-after-a-revert.md). Both changes were [reviewed](second-reading.md#the-repeated-fault-and-the-held-moves) |
| T4 | `TestTree` misses its bound with some new seeds | One cause is fixed: [K1173](bugs/K1173-relay-stays-with-a-later-region.md). The other is open: [K1292](bugs/K1292-late-replicas-stay-in-the-tree.md) |
| T5 | 9 of etcd's 315 tests fail | No promise breaks. Each is a [listed difference](../test/upstream/exceptions.txt) |
| T6 | The route test ignores one handshake, and skips `GetClusterState` | [Reviewed](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks). The first holds. The second is repaired: [K1291](bugs/K1291-cluster-state-is-exported-before-its-refusal.md) |
| T7 | The test of a fenced node's revocation had a changed setup | [Reviewed](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks): it is stricter |
| T8 | Checks of the simulator were loosened | [Reviewed](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks): two are narrowed, and one holds. 100,000 new seeds [have run since](long-test-runs.md) |
| T9 | 13 of 705 mutations survived, without a full run after the repairs | [A full run](long-test-runs.md) found three more, which are repaired |
| T10 | The tests of K349 and K359 are weaker, or lacked real processes | [Reviewed](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks): both hold. Two cases with real processes were not repeated |
| T11 | A longer confirmation timeout, and two serialized packages | [Reviewed](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks): a new test restores the first check, and the second changed no test |
| T12 | Two reproductions passed only when repeated, and eight cannot finish their setup | K136's [passes again](second-reading.md#changes-that-had-no-second-reader-and-weakened-checks), K47's had failed [in its own setup](independent-check.md), and the eight have [replacements](reproductions.md) |
| T13 | The independent check omits reverts, forced quorums, replacements, embedding, S3, schemas and scale | [The final check](final-check.md) adds forced quorums, replacements, embedding and schemas. It still omits reverts, S3 and scale, and lists the promises without a record |
| | **Unexplained observations** | |
| U1 | One run at 16,000 edits/s refused 70,436 writes with idle cores | **Not settled.** It recurs: in alternating runs of 18 s at that rate, 0.4.0 refused 105,288, 0 and 0 writes. c0502d1a refused 0 and 65,003, and its third run was stopped after 110 s, during its joins. The rate is near the limit of one machine, and the cores were not recorded |
| U2 | A replica fell 46 s behind, and recovered slowly | The suspected cause is fixed: [K867](bugs/K867-lagging-replica-gets-whole-values.md) |
| U3 | A run with 6M keys refused writes and did not end | It did not recur. Three runs of `main --records=6000000 --duration=18s` on c0502d1a refused no write, and ended within 106 s. So did three of 0.4.0 |
| U4 | The history checker failed for seeds 7802 and 7804 | Both were [errors of the checker](independent-check.md) |
| U5 | Watches were silent for 2.0 to 3.7 s with six voters | **Not settled.** See [the runs](reproductions.md) |
| U6 | `watch-idle` with 10,000 Go clients never finished | **Not settled.** [K891](bugs/K891-clients-never-finish-their-handshakes.md) has that symptom, but [the case](mirror-scale.md) was not repeated |
| U7 | `TestEveryGetIsAnsweredOnceWhileStreamsBreak` timed out once | **Not settled.** [The slow run](flaky-tests.md) has no known cause |
| U8 | A replica's median was 79 ms over its floor | **Not settled.** It fits [K590](bugs/K590-relay-stays-with-a-later-voter.md), and was not traced |
| U9 | An agent that stopped just after OPA resumed did not deregister | No longer a fault by default: an agent that has served OPA now stays in the roster ([K830](bugs/K830-K831-agent-leaves-while-its-opa-enforces.md)) |
