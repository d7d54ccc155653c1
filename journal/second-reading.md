# A second reading of the redesigns' tests and remainders

The redesigns of format version 4 changed tests and simulator checks, and called some remainders unfixable. A model that wrote none of that code read each change against release 0.3.0 (cfa861c).

## Failing seeds that were blamed on the simulator
A replay that passes proves little, because a correction of the fault injector changes the seed's schedule. So each seed was also run with the three corrections taken out. All seven then failed as reported.

| Seeds | Failure | Verdict |
|---|---|---|
| 70368744178760, 70368744179327, 105553116268536 | I15: a batch stops the lease clock for too long | The check. It kept one record for each epoch and index, and a reverted writer seals two batches there |
| 105553116268149 | I5: a witness's incarnation resumes | The check. A revert restores that incarnation, which I16 allows |
| 105553116267954, 70368744179325 | No progress | The injector. The traces show a `replace-voter` of a healthy voter and then a damaged or lost disk, so two of four slots had no data |
| 70368744179358 | A healthy majority saves nothing | The injector, but not as reported: the cluster had recovered. Two of four voters had flipped bits, so the "majority" that was spared lasting faults had two members |

The third row is a limit that the fault model did not state: `replace-voter` uses up a lost disk, of which four voters tolerate one. It does now.
The runbook for a lost majority still counted five voters, and was corrected too.

`TestVoterChangeSeeds` passes for the 1,200 seeds from 1,000, of which nine had not ended. That correction also added a fault, so these are not the same schedules.
By reading, it is sound: the simulated operator now needs a writer with the latest membership record, instead of the latest batch, and the change must still complete.

## Changed checks of the simulator
| Check | Verdict |
|---|---|
| I1 and I5 count by name against the record | Holds. After a joint record, I1 accepts a majority of the new voters alone. That is weaker than the protocol, but such a batch can be saved together with the final record |
| I5 allows two batches at one index, and P2 a failed sync that is saved | Holds. Only the reverted voter is exempt, and no client may have been told a refusal |
| I15 allows the time that a clock has lost | Holds, as the fault model says |
| I9 exempted a process with a reverted clock for good | Too weak. It now allows only the time that the clock has lost |

## Changed tests
| Test | Verdict |
|---|---|
| `TestSampleFromBeforeAnUncountedOutageIsUnusable`, `TestSampleFromBeforeALongAbsenceIsUnusable` | Holds. Only the examples of a usable sample are shorter, so more reads are refused and none is wrong |
| `TestRollingUpgradeLosesNothingAndFailsNoCall` | Stricter: it adds TLS and TTLs |
| `TestRestoreAfterAnUpgradeAppliesNoRequestIDTwice` | Holds. The original cluster still shows that it knows the ID, by a refusal instead of a repeat |
| `TestRepeatAfterLostResponseUndoesNoWithdrawal`, `TestDelayedRequestUndoesNoWithdrawal` | Holds. A repeat returns its first outcome, and the grants must still be unchanged |
| `TestRefusedEntryIsTheSameForEveryKeyAndValue` | Holds with `TestFingerprintOfARefusalDependsOnTheSecret` |
| `TestRestoredSourceIsDetected`, `TestCopyEndsAtThePeersGapAndContinuesAfterARestart` | Holds. The checks of the data are unchanged |
| `TestStaleNodeFailsARenewalUnlessTheLastOneWasAsSlow` | Weaker, as its author says: a client loses one attempt when the disks first become slow. That is the price of K349 |
| The restore tests of `test/dev_test.go` and `test/rejoin_test.go` | Holds. They still require refused reads, and the embedded replica still stops |
| The takeover timeout of `migrate-etcd` | It had no successor. `TestTakeoverAndAbortTimeOutIfTheEarlierRunWritesDuringEveryAttempt` is one |
| The writer beside a diverged voter | It had no test, and the fix was incomplete ([K471](bugs/K471-diverged-voter-halts-a-healthy-writer.md)) |

## Deleted tests that no other entry names
| Deleted | Successor |
|---|---|
| `TestExcludedVoterThatAColdStartAdmitsCountsInTheNextOne` (K225) | `TestColdStartNeedsForceWhileAnAdmissionHasNoProof` |
| `TestColdStartContinuesWhenAnOldDiskReturnsDuringAnUnsavedAdmission` (K34) | `TestColdStartWaitsWhenAnOldDiskReturnsDuringAnUnsavedAdmission` |
| `TestEtcdWatcherOfAPausedNodeGetsANotice` (K17) | `TestEtcdWatcherOfAPausedNodeMissesNothingButGetsNoNotice` |
| `TestFailedSyncRefusesAtOnceButOnlyInItsEpoch` | `TestFailedSyncRefusesOnlyTheWritesOfItsEpoch` |
| `TestUpgradeSeedsTheGrantsAndEndsWritesOfOldReplicas` | `TestConversionSeedsTheGrants` |
| `TestAuthorAndTimeAreRecordedFromTheUpgradeOn`, `TestWriterRefusesPushesThatAreMalformedOrPrecedeTheUpgrade`, `TestStaleBackupOfFormatVersion1ReachesStandardOutput` | `TestAuthorAndTimeAreRecorded`, `TestWriterRefusesMalformedPushes`, `TestStaleBackupReachesStandardOutput` |
| `TestOnlyAMemberThatServesStaleKeepsItsEntryWhenItStops` | `TestStoppedMemberLeavesEitherTable` |
| `TestUpgradeKnowsANodeAtTheAddressOfAForgottenOne`, `TestUpgradeKnowsAVoterProcessWithoutASlot` | None: the upgrade from format version 1 is removed |
| `TestKeyThatIsEqualAgainIsFollowedAgain`, `TestOverwriteContinuesAfterAWriteInTidemark` | None: no client writes under a migrated prefix |
| `rpc/transfer_meter_test.go` | None: the parser of HTTP/2 frames is removed |

## Remainders
| Remainder | Verdict |
|---|---|
| K4 with three or five voters | Holds: two quorums can share only the reverted voter |
| K490, a call that is open at the snapshot | Holds without the generation counter. A restored node equals a paused one, and a write without an ID is evaluated again whatever the node answers. With the counter it does not hold, since the node can tag each call with its generation |
| K161 with three or five voters | Holds: the thief's reports are those of a voter that is needed for the recovery |
| K319, a voter of another restore | Holds for the same backup. For another backup a digest in the reports would tell them apart, so that part is a choice |
| K355, the bound of changes in format version 3 | Did not hold, and has been fixed: an infinite bound is always true |
| K309, the events of a watch's first revision | Holds. clientv3 3.7 resumes at the revision in the creation's header. Only a progress notification that the program did not request would move it, and etcd sends none |
| K34 | Holds for three and five voters. For four and six it is unproved that no rule could shorten the wait, but the wait loses nothing |
| K17, K20, K119, K225, K310 | Each has had a second reader. This reading found no gap in their entries |
| The cold start under [joint consensus](joint-consensus.md#cold-starts) | Holds. It rests on one unsaved record at a time, and on a minority of losses in each set of voters, which the fault model now says |

## Reports as datagrams
This section and the next are a later reading, by another model that wrote none of the code. The datagrams were checked by reading only.

| Property | Verdict |
|---|---|
| Authentication | Holds. The keys come from the TLS exporter, one for each direction. The kind is associated data, so a packet cannot pass for a message |
| Roles | Holds. Only `SendReports`, which needs a voter's certificate, installs a handler. A datagram passes the stream's decoder, which checks the name, the slot and revocations |
| Revocation within 2 s | Holds. The decoder checks each report. An expired certificate or a removed CA closes the session, which then delivers no message |
| Replay | Holds. A number is accepted once, and is recorded only after its tag is verified |
| Reordering | Holds. `acceptReport` ignores an older timestamp of the same incarnation. The inbox keeps the last arrival, so an overtaken datagram can replace a newer one, which the next report makes up for |
| Nonces | Holds while a process runs: packets and messages share one counter under one mutex. A process that is restored with its memory repeats numbers under the same key, as its TLS connections do |

## Later changes of tests and checks
| Change | Verdict |
|---|---|
| The three [replaced tests](flow-control.md#replaced-tests) of flow control | Holds. Each lost only a removed mechanism |
| `TestQueueDelayIsTheLoopTimeOverItsMinimum` | Holds. The tolerance is unchanged, and it also checks the new base |
| `TestBulkWritesInFlightFollowWhatWasSavedRecently` | Weaker, and not stated: it requires growth instead of doubling, and no longer that an idle window shrinks. The package's tests passed without that reset. `TestIdleWindowForgetsItsSize` now fails without it |
| The load simulation ignores the error of a progress report | Holds. That error can only be `ErrNotWriter`, and a write's error still fails the test |
| `TestCopyWaitsForEveryBatchThatItsValuesHaveOvertaken` | Weaker by one response in flight, as stated, and stricter in the length of the wait |
| `TestHistorySinceATimeIsCompleteAfterARestore` | Holds for a backup with the bound. One without it now gets the notice, as stated |
| I9 below a reverted clock ([K472](bugs/K472-replica-trusts-a-reverted-clock.md)) | Weaker, as the fault model states. It is also wider than needed: a replica keeps the allowance after it has changed its upstream |
| The mutation "ignore an echo of a forgotten report" | Holds. The second check implies the first once a report has been sent. No mutation removes only the second |
| The mutations of commands (f740e68) | Holds. Three went with their conditions, which the request ID replaces. The tests of delayed purges, suspensions and removals remain in `cli` |
| The route test expects the refusal of `GetClusterState` | Weaker: that route's limits are no longer tested, although format version 3 still answers it |
| `TestLongWaitForTheFleetIsNotRepeated` | Holds. All 600 calls still wait together for 6 s, and none may be repeated. They no longer start in one burst |
| The etcdctl test counts seven endpoints | Holds. The count is exact, and all hashes must still be equal |
| `TestOldestExpiredMembersBecomeACount` | It now runs in format version 4 only. In version 3 a removal of that size is refused with its cause |
| `startTTLNodeAfterOutage` records the batch's arrival | Holds. A node does so too, and no assertion changed |
| `TestWatchIsStaleWhileItReplaysAnArchiveThatAnswersAtOnce` retains 1 s | Holds. It still waits until the last change is trimmed |
| The simulator submits removals in format version 4 | Stricter: it had submitted none since a removal stopped listing its rows |
| Responses between nodes may have 76 MiB | No test is at the limits of the grants and the audit trail, as stated |

## The simulator's checks and the voters: K464 to K469, and K670
An independent model tester read the commits, and ran the tests that their records name. It did not replay the seeds.

| Change | Verdict |
|---|---|
| K464: an echo of an earlier report is no contact | Holds. The condition is that of `hasForgotten`, on which the writer drops the report. The check now shares that rule with the product, and cannot find a fault in it |
| K465: the recovery waits for the fault that forces a quorum | Holds. It adds a condition, and no limit changed. Its test checks the wait, not the schedule that failed |
| K466: the earlier confirmed index of two seals | Holds. It is weaker only for an index that a reverted writer sealed twice. It also applies when the saved batch is the one that knew more |
| K467: a snapshot's age applies before a read's pin | Incomplete: the read's limit on age still ended the snapshot's pin. Fixed as [K693](bugs/K693-read-pins-age-ends-a-snapshots-pin.md) |
| K468: a series of moves ends if it is blocked permanently | Holds. It ends only moves that the simulator would never start, and a started move must still complete. It has no test |
| K469: an outgoing voter stays intact | Holds. The disk must still match the joint record's disk and durable position, which the removed exception checked only in part. A candidate counts the voter only if its own record has the slot, and a removed voter still cannot stand. The flag ends with the saved removal |
| K670: an answered call stays answered | Holds. A second definite outcome is still compared with the journal |
| K670: a reverted voter may recover its own mark | Holds. It covers only the reverted machine after the mark was durable. A lost epoch or vote is still reported |
| K670: no outage is reported after a member detects its revert | Weaker, and wider than stated: it does not check that the other voters have lasting faults, so it also excuses an outage while a healthy quorum remains. It applies only if the reverted voter halts in that phase, and the recovery is still required |
| K670: a step skips a discarded core | Holds. No check changed, and the enclosing step has the same condition |

No test fails if one of K670's four changes is undone. Its last two seeds still fail checks of progress; their stated causes were not verified.

## The fix of K671, and four changes of tests
An independent model tester read the commits. It ran the test of K671 with and without the fix, and did not repeat the four failures.

| Change | Verdict |
|---|---|
| K671: a writer's proof names its batch by hash | Holds. A proof is checked before it is accepted, in every step in which the voter is not the writer, and a batch that the log no longer has drops its proof. A batch's hash covers its wall time, so only a reverted clock can seal the same batch twice, and the fault model allows for that. The test fails without the fix |
| 6df3832: a confirmation that must fail waits 3 s instead of 700 ms | As strict. The tests still require status 6 and the agent's name, and a false confirmation has four times as long to appear. The node answers after 2.25 s, before an agent is silent or expired, so the same state is tested. They no longer show that the names arrive within a timeout below 1 s |
| b6e2a01: the differential test completes etcd's `prev_kv` | As strict. etcd's `v3rpc/watch.go` does record the option after it has started the watch. The test adds the read that etcd would make, at the same revision, and only to etcd's events. It skips compacted revisions, where both must omit the value |
| d0399b5: two packages run one after the other under the race detector | As strict: no test, timeout or workload changed. It fixes no known cause. A get that is never answered would also end in that timeout, and only the slowness of the other package speaks against that |
| d3904e8: the tests of `revert` compare only an export's standard output | As strict for the records, and the exit status is still checked. An export is linearizable, so the omitted note of staleness says nothing about them |

## Changes that had no second reader, and weakened checks
A reviewer who wrote none of these tests read each one, and ran the mutations that are named here.

| Change | Verdict |
|---|---|
| The route test ignores a count of one handshake | Holds. It would hide the leak of exactly one, but both paths of `AdmitHandshake` release the grant, and a leak in a path that each scrape takes would count more than one. By reading only |
| The route test expects the refusal of `GetClusterState` | Repaired as [K1291](bugs/K1291-cluster-state-is-exported-before-its-refusal.md). The refusal followed the export of the rows, and the test skipped the loads |
| The test of a fenced node cuts its replica off instead of stopping it | Stricter. A stopped replica leaves the roster, so the old setup checked nothing. The mutation "let a fenced node confirm an administrator's revocation" is caught |
| K670: no outage is reported after a member detects its revert | Repaired. The outage is now reported if another voter has no fault and no broken link |
| K472: I9 below a reverted clock | Repaired. A replica keeps the allowance for only 2 s after the last report that depends on that clock |
| K814: one more entry for each revert | Holds. It needs a request ID and a revert of that node since the submission, and the later entry must repeat the first outcome without a mutation |
| K349: `TestStaleNodeFailsARenewalUnlessTheLastOneWasAsSlow` | Holds for the changed behavior. It requires both the refusal and, once the disks are known to be slow, the old wait. Its mutation is caught. The testers' cases with real processes were not kept, and were not repeated |
| K359: the date of an outage | Holds. K136's case passes with real processes, within 1.86 s. The case with the upstream's traffic cut too was not repeated |
| A confirmation that must fail waits 3 s instead of 700 ms | It had lost the time that a short deadline leaves for the names. `service.TestFleetTimeoutLeavesTimeForTheNamesOfUnconfirmedNodes` checks that in virtual time |
| Two packages run one after the other under the race detector | Holds: no test changed. The cause of the slow run is still unknown |

`TestLargeSearchWithReverts` passes with `-large-search`: 1,058,146 and 190,737 states.

## The repeated fault and the held moves
A model that wrote none of these changes read them, and ran nothing.

| Change | Verdict |
|---|---|
| c1fa35ce: seven tests repeat their fault if the writer had handed over before it | As strict. Each still needs one unplanned failover, and its bound counts from that fault. A writer that called every failover planned would fail after five attempts, but one that did so rarely would not |
| d509a0f9: `hasLostWriter` | Holds. It can only add a stale mark, and the first applied batch of the new or a later epoch ends that |
| cc291b62: the simulator's operator ignores a voter without a slot | Holds. Such a voter asks for nothing, so it cannot agree to the wipe |
| cc291b62: held moves extend the recovery | Looser by up to 28.5 s, and accepted: the simulator itself forbids a move for that time, and writes must be saved throughout. A slow admission in those seeds can hide in it |

## The case for a lost region
A reviewer who had not written it compared `experiments/runbooks/runbooks.py lost-region` with the earlier case for K900, and ran both. It is a fair replacement, given the runbook's new step 6, but was not accepted unchanged.

| Finding | Result |
|---|---|
| Its `verify` half is the earlier case's control, and passes on bde1430. The earlier case still exits with 1 | Stands. That half of K900 is fixed by the manual, and `fleet` still lists a gone endpoint as a replica |
| No test checked the advice to drop such an endpoint | `cli.TestOnlyTheEndpointOfNoMemberIsToBeDropped` checks the text, but not the exit status |
| It never checked the writer's region, and so missed K1246 | It prefers the new region and checks the writer. It fails without that fix |
| It waived the rollback tolerance for six voters | It uses the default |
| It has no replica, so the step for `JOIN` is not run | Stands |

## The adapted case of K832
The original's agent has `--allow-stale` and no directory, so its first confirmation now fails for 30 s. [The copy](../experiments/persisted-opa/persisted_opa_gets_older_bundle.py) adds `--data-dir`.

A reviewer who did not write that change found it as strict. With the flag, the case exits with 1 on bde1430 in 2 of 2 runs, and with 0 on the new code. The original flags also pass after a wait of 31 s, so the flag hides no return of K832.
The reviewer added that the delay is a real cost for users of the manual of 0.4.0, even for an agent that has never had an OPA.

That verdict is on the original script with the flag. The copy also has its own helper functions, which only their author has checked: it exits with 1 on bde1430 and with 0 on the new code, and its control passes on both.

## The old stream of a moving mirror
A reviewer who did not write 41ec6bbc ([K1290](bugs/K1290-moving-mirror-loses-a-notice.md)) read the two tests that it changed.

| Change | Verdict |
|---|---|
| `TestMovingMirrorSurrendersOnlyWhatNoReadUses` lets the old stream catch up | Repaired. It still catches a surrender before the state without that lease is published. But the old stream now supplied index 11 itself, so that assertion proved nothing about the new one. The test now checks the index before the old stream catches up |
| `TestAgentLeavesANodeThatDoesNotRegisterIt` does the same | Holds. It fails if the agent waits 100 times as long for its registration. Both tests fail if the old stream stays open after it has caught up |

On real processes, six voters were restarted once each and three replicas twice each, under 60 to 110 writes a second. That ran with 16 mirrors, and with 32, of which half had round trips of 2, 80 or 200 ms to their nodes.
Half were agents, and half had an idle prefix. None got a stale notice or refused any of 437,000 reads. A pause of all voters, as a control, did give notices. The race of K1290 itself was not forced.

## A reverted voter's reads in the simulator
A model that did not write e3531cd4 read its allowance for a reverted voter's reads from before a confirmation, and accepted it. It covers only that process, only while no later confirmation exists, and only seeds with both a roster and a revert, which no test ran before. An expected failure counts those reads as K472.

## The last changes
A model that wrote none of them read the three corrections of the access check in [the final check](final-check.md#runs-that-failed-because-of-the-check), from their descriptions and without a run. Each follows from the manual.

Three mutations were repaired, and had no second reader. One no longer compiled. The other two now name a test that catches them, because the simulator's schedules had changed. No test was changed for them.
