# The original cases, run on the fixed code

Independent model testers showed K6, K7, K20, K28 and K44-K148 on f9fbdff with 135 cases on real processes. Each has a control without the trigger.

## Results

| Run | Commit | Result |
|---|---|---|
| The cases, 9 at a time on 11 cores of a busy machine | b336c5a | 134 of 135 pass. K136's `--outbound` case showed [K359](bugs/K359-no-leader-is-late-after-a-change-of-upstream.md) |
| The controls, 10 at a time on those cores | b336c5a | 135 of 135 pass |
| The scripts of K35 to K39, on 9 cores | 854e9e2 | 36 of 37 pass. The large deletes changed the writer in one of four rounds, which is K37 |
| F1, three times on 6 cores | 5d4468e | All pass, with stale notices within 0.46, 0.78 and 1.63 s. The CPUs allowed 2,900 to 5,700 of the 20,000 writes/s, and only the third run had joiners' watches open at the fault |
| F2, on 6 cores | 5d4468e | It passes: 4,118 saved increments, all in the journal |
| F3, on 6 cores | 5d4468e | The first run was stopped at a memory limit of 50 GiB, with 27 of 30 GB copied. The second joined in 120 s under 20,000 writes/s, with every record right |

An earlier run, on 021e275 with 13 at a time on 8 cores, missed two time bounds. K136's `no leader` took 2.02 s in one of eight trials, which K230 then fixed, and K148's copy took 7.2 s instead of 5.

On 021e275, voters with 30 GB were ready 25 s after their start. An empty voter joined them in 279 s under 20,000 writes/s, with one snapshot and no refused write, and its 2,019,388 records were right.

## Adapted cases

117 cases pass unchanged. A model that wrote none of the fixes adapted the others to documented changes. They still fail on f9fbdff, except where noted.

| Case | Adaptation |
|---|---|
| K7 | Damage the last frame that has a write, since a confirm record now follows it |
| K49-K51, K73 | No `--state-file`. Comparisons omit the progress key |
| K52 | A new cluster for each trial. The half with a native TTL is removed, since a TTL now runs during an outage |
| K53 | Renew the lease until the case ends |
| K63 | `member-timeout 0s`, so that the lagging replica does not expire |
| K64-K66, K72 | Upgrade through 0.2.0, with a permissions file on each node. K72 then cannot fail on f9fbdff |
| K75, K76 | `admin revoke --wait-fleet=false`. K76 now accepts no refusal of `force-quorum` |
| K77 | `restore --reviewer`, followed by the approval |
| K102 | Every backend is a replica |
| K142 | A disk delay of 100 ms, since 175 ms makes the voters stale. It fails with the old client against the new nodes |
| F1-F3 | `fleet remove replicas-before-restore` after the seeded start |

## A tester's record

An independent model tester's recorder ran 26 times on 27dc5a9, with 1,309 faults, 83,796 saved writes and 198,838 reads. Its checker detected all 50 falsified records. It covers denials, backups and upgrades,
but not migration, import and export, limits, erasure from disk, metrics or most of the CLI's output. It found no lost write and no refused write that appeared. Besides K164 and bugs of 0.2.0, two runs reported a violation:

- Two reads preceded a cursor that was confirmed through the gateway's metadata. Two voters still ran 0.2.0, which ignores that metadata. That the confirmation used one of them is an inference.
- In a restored cluster under disk faults, one voter denied four calls as if the review of access were still pending. It had probably returned on a disk from before the approval. This was not traced.
