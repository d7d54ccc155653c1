# K17: a stale notice takes over 2 s with 50 joiners

**Found by** the project's own tests on a loaded machine, and by an independent model tester's run of F1, in which notices took up to 1.96 s.

**Cause,** by reading. A replica learned of a failed writer from the new writer's first batch, which waits behind its backlog. Until then it
stayed live, for up to the 1.9 s of its last proof. A check every 100 ms used the rest of the 2 s.

**Fix.** The status of an upstream, which has its own connection, now names the latest failover. A replica is stale from then until it has applied that batch.
The check also runs at the moment that a timeout is due. A shorter life for proofs was not tried, since the delays of a deep, distant tree add up toward it.

**Cost.** Two fields in the status, which 0.2.0 ignores. After a failover, a lagging replica is stale for as long as it lags instead of for a moment.

**Test.** `replica/liveness.TestReportedFailoverPrecedesTheBacklog`, with a mutation, `TestCheckIsDueWhenTheNodeBecomesStale`, and `replica.TestEveryLevelLearnsOfAFailoverBeforeItsBatch`.

**Real processes.** At F1's stated size, with 50 joiners on 32 cores, the slowest notices of three runs took 486, 361 and 282 ms, and no refused write appeared.
These earlier runs had three cores, 50,000 keys and 2,000 writes/s, and do not show the fix's effect.

| Joiners | Slowest notice |
|---|---|
| 20 | 312 to 385 ms in six runs. Without the fix, 264 to 348 ms in three |
| 50, beside a build | 6.6 s, and over 2 s even on the voter whose sync failed. In two more runs every watcher was already stale |

## A node without CPU time

Such a node cannot send its notice, so only a client's timer can keep the bound. That of the Go client and the CLI ran for 1.5 s from the last response, but a node says `live` for 1 s or more after its loss.
A replica that was cut off, and paused 0.85 s later, was reported after 2.06 s in 3 of 3 trials. The worst case was about 2.5 s.

**Fix.** Each live watch response has `stale_after_ms`, the time after which the node becomes stale without news. The client waits for that plus 600 ms, and at most 1.5 s.
The same trials took 1.50 to 1.58 s. A shorter fixed timeout would have to be under 700 ms, and would report each short delay of a healthy node.

**Cost.** One optional field, which older clients ignore. A watch on a node that is close to stale is marked stale after as little as 600 ms of silence.

**Test.** `client.TestWatchTimesOutSoonerIfItsNodeIsAboutToBecomeStale`, `native.TestWatchResponseSaysWhenALiveNodeBecomesStale` and `liveness.TestLiveDurationEndsAtTheFirstTimeout`.

## A paused replica with an old proof

A replica that lags or is deep in a distant tree may be live until 1.9 s after its last proof. A client could not time out in less than the 500 ms between two responses, so the notice could take 2.5 s.

**Fix,** after the idea of a model reader. Each live response has `silence_timeout_ms`, which ends 1.95 s after the node's proof, and the node responds again within half of it.
A change of the client alone was rejected: the watches of a healthy, distant replica would be stale between any two responses.

**Cost.** One more optional field. An idle watch gets more responses while its node's proof is older than 0.95 s: about four a second at 1.5 s, and 40 at the limit. There, 25 ms of jitter mark it stale.

**Test.** `client.TestWatchIsStaleInTimeIfAReplicaWithAnOldProofIsPaused`, `native.TestWatchOfANodeWithAnOldProofGetsAShortTimeoutAndEarlyHeartbeats` and `liveness.TestNoticeTimeoutEndsWithinTwoSecondsOfTheProof`, the second with a mutation.

**Real processes.** An independent model tester paused a quorum, and then replicas behind delaying proxies. Before the fix, 22 of 241 notices took over 2 s, and up to 2.19 s. After it, the latest of 268 took 1.85 s.
The timer caused no false notice in 54 handovers, at round trips of 200 to 1,000 ms. The CPU cost with thousands of watches was not measured.

## What cannot be fixed

A paused node sends nothing, and only that node has the watcher's connection. So only a timer in the client can act, and clientv3 has none for a watch:
to it, a paused node and an idle key look the same. A second model reader checked this argument, and the fault model states it.
`test.TestEtcdWatcherOfAPausedNodeMissesNothingButGetsNoNotice` asserts the behavior. An HTTP watcher needs its own timeout. The time that a response spends in transit adds to the Go client's timer.
