# Design journal

One entry for each design decision: the problem, the options that were tried with their numbers, and what failed.
Entries describe the code of their time; [`docs/`](../docs) describes today's. [`bugs/`](bugs) has one entry for each bug.

- [Admission: dividing a node among its clients](admission.md)
- [The limits that release 0.4.0 admitted](admitted-limits.md)
- [The limits of security that the manual admits](admitted-security-limits.md)
- [The wrong answers that the manual admits](admitted-wrong-answers.md)
- [The agent's outputs: OPA, files and local reads](agent-outputs.md)
- [What an agent takes as proof](agent-proofs.md)
- [Agents in the cluster](agents.md)
- [Apply and revert](apply-and-revert.md)
- [Decoding batches in parallel](apply-pipeline.md)
- [Throttling writes by the archives' backlog](archive-throttle.md)
- [Backup and restore](backup.md)
- [The baseline](baseline.md)
- [Signatures on batches](batch-signatures.md)
- [How the benchmark measures and checks](benchmark-method.md)
- [Bootstrap](bootstrap.md)
- [One account for what a call holds](call-accounting.md)
- [The caveats of release 0.2.0](caveats.md)
- [One decoded change set for each batch](change-set.md)
- [The Go client's batching](client-batching.md)
- [Each call of the Go client shows its own progress](client-chunks.md)
- [Clients and nodes that join, stop or are cut off](client-failover.md)
- [Reads beyond the page cache](cold-reads.md)
- [Trading space for writes](compaction.md)
- [Congestion control](congestion-control.md)
- [Continuous backup](continuous-backup.md)
- [What the fixes after 0.4.0 cost the main job](cost-of-the-fixes.md)
- [Fifty joiners at once](crowd-of-joiners.md)
- [Paths that go dark](dark-paths.md)
- [One transport between regions](datagram-transport.md)
- [A hundred replicas in one region, at the peak](deep-fleet.md)
- [Large transactions on the writer](deferred-scans.md)
- [Deltas for a node that is behind](delta-log.md)
- [Deltas between nodes](deltas.md)
- [Deltas for a node that is copying values](joiner-deltas.md)
- [Keeping bulk I/O out of the way of the log's syncs](disk-queue.md)
- [Figures of earlier commits](earlier-figures.md)
- [Edits at the peak, on one machine](edits-at-peak.md)
- [Batches hold effects, and results travel in the journal](effects-in-batches.md)
- [Deleted and refused data leaves every file](erasing-deleted-data.md)
- [Block or sliding-window parity](erasure-code.md)
- [migrate-etcd keeps its progress in the destination](etcd-migration.md)
- [What etcd clients see of a stale node](etcd-outages.md)
- [etcd responses are built by replaying the transaction locally](etcd-responses.md)
- [Toward one event loop for each node](event-loop.md)
- [An exhaustive search of the voters' protocol](exhaustive-search.md)
- [The final check of every promise](final-check.md)
- [Flaky tests](flaky-tests.md)
- [Fleet confirmation](fleet-confirmation.md)
- [Membership as a lease](fleet-lease.md)
- [One owner of backpressure](flow-control.md)
- [One sync or two on followers](follower-syncs.md)
- [Format version 2](format-version-2.md)
- [Format version 4, and the end of running in versions 1 and 2](format-version-4.md)
- [Format version 5: hashes that resist a forger](format-version-5.md)
- [The full data set on separate machines](full-size-machines.md)
- [Where the time goes at the full size](time-at-full-size.md)
- [The history checker](history-checker.md)
- [Copying history files whole](history-files.md)
- [Keeping the history while every disk and voter is replaced](history-rotation.md)
- [When one archive makes another dispensable](history-coverage.md)
- [The archive of saved changes](history.md)
- [Plain JSON over the generated gateway](http-json.md)
- [Identities that services already have](identities.md)
- [The independent check](independent-check.md)
- [Injected delay and partitions](injected-delay.md)
- [Timing every interface](interface-speed.md)
- [The main job's tail while replicas join](join-tail.md)
- [Changing the voters by joint consensus](joint-consensus.md)
- [The Helm chart, and the removal of terminated pods](kubernetes.md)
- [Writing on under faults that last](lasting-faults.md)
- [Numbered rounds of leases](lease-rounds.md)
- [Leases, TTLs and increments](leases.md)
- [Lineage](lineage.md)
- [Results of the longer test runs](long-test-runs.md)
- [What makes the main job's writes late](main-tail.md)
- [The latency of mirrors and agents](mirror-latency.md)
- [The node's side of mirrors](mirror-protocol.md)
- [Mirrors at scale](mirror-scale.md)
- [The client's side of mirrors](mirrors.md)
- [A newcomer's check](newcomer-check.md)
- [Overload: where the memory went](overload.md)
- [Cold connections and packet loss](packet-loss.md)
- [The benchmark's packet-level network](packet-network.md)
- [Parallel joins](parallel-joins.md)
- [What an edit costs a node](patched-values.md)
- [Permissions and revocation](permissions.md)
- [What the code assumes about Linux and gRPC](platform-assumptions.md)
- [Processors and garbage collection](processor-count.md)
- [Read latency at 500,000 gets a second](read-latency.md)
- [Recovery under a constant load](recovery-under-load.md)
- [The relay tree](relay-tree.md)
- [The replication protocol: one report instead of a message for each step](replication-protocol.md)
- [The original cases, run on the fixed code](reproductions.md)
- [Request IDs: scope, fingerprints and restores](request-ids.md)
- [A voter that is reverted with its memory](reverted-voter.md)
- [Schemas for prefixes](schemas.md)
- [A second reading of the redesigns' tests and remainders](second-reading.md)
- [Leads on security](security-leads.md)
- [Voters keep a write-ahead log apart from the store](separate-log-and-store.md)
- [One serving state](serving-state.md)
- [What the redesign deleted](simplification.md)
- [The simulator: what it runs, and how its checks were made to fail](simulator.md)
- [Finding the cause of a slow write](slow-write-diagnosis.md)
- [A region that returns](staged-index.md)
- [A node passes a barrier before it serves](start-barrier.md)
- [The compacted journal against Pebble](store-engine.md)
- [The store writes whole, immutable files behind Apply](store-files.md)
- [The index is laid out for cache misses](store-index.md)
- [Taking over from a failed writer](takeover.md)
- [A review of changed tests](test-changes.md)
- [The relay tree where bandwidth is short](tree-congestion.md)
- [The TTL clock](ttl-clock.md)
- [Two paths to every replica](two-paths.md)
- [A batch that the voters did not save](unsaved-batches.md)
- [Values are compressed once, by the writer, with a trained dictionary](value-compression.md)
- [Versioned rows, and one header for administrators' commands](versioned-rows.md)
- [Connections between voters](voter-connections.md)
- [Voter identity: disks, clones and resumed incarnations](voter-identity.md)
- [The stream between regions](wan-streams.md)
- [Watches hold a position, and one dispatcher wakes them](watch-dispatch.md)
- [Why the protocol is not etcd-io/raft](why-not-raft.md)
- [Fewer bytes from the busiest machine](wire-bytes.md)
- [The write-ahead log: every header is a confirm record](write-ahead-log.md)
- [CPU and scheduling on the write path](write-path.md)
- [The voters' CPU time at peak](writer-cpu.md)
