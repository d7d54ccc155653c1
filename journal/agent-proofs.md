# What an agent takes as proof

**Problem.** Several false confirmations had one cause: the agent inferred what it could not observe. It took a closed poll for the end of OPA
([K830, K831](bugs/K830-K831-agent-leaves-while-its-opa-enforces.md)), a dead process for a second OPA ([K833](bugs/K833-restarted-opa-stands-in-for-another.md)),
a poll without an ETag for an empty OPA ([K832](bugs/K832-persisting-opa-gets-an-older-bundle.md)), an open directory for its path, and a marker for a loaded file.

## The rules

| Claim | Proof | Without it |
|---|---|---|
| An OPA has activated a state | Its status report names the revision of an offer to that OPA, which no other caller can guess | The confirmation fails |
| A consumer of files has activated a state | The reload command has succeeded, the tree was checked file by file, and the path still names it afterwards | The confirmation fails |
| An OPA is gone | N other OPAs have run at one moment after its start, and either its last bundle has expired, or the operator has stated N and the agent has seen no more | The agent waits for it |
| All consumers are gone | The operator says so, with `--deregister-on-stop` or `fleet remove`, or the agent has never had one | The entry stays |
| An OPA has nothing newer | The agent's records have reached its own registration, or the OPA has shown its revision | It gets no bundle |

## Why N OPAs at one moment

Nothing connects a restarted OPA with its predecessor: `labels.id` changes, and the ETag is lost. So the agent can only count.
Offers have sequence numbers. An OPA has run from before its first offer until after the latest one that it reports. Let T be the greatest first offer of all OPAs that have activated one.
Those that have activated an offer from T on were all running at T, and are distinct processes. If they are N, and at most N run at once, every other known OPA had ended by T.
A later process starts empty, or with the persisted bundle of one of those N. The argument uses no clock, and no state of a connection. After a new OPA's first activation, the agent sends the others one more bundle to get the proof.

By default N is only the greatest number that the agent has seen. An additional OPA can start while another is paused across the agent's restart, or between two periodic polls, and look like a replacement.
So the default also waits until the missing OPA's bundle has expired, after which each rule that follows the manual denies. `--opa-count` states N, and skips that wait.

**What remains.** A rule without `data.tidemark.valid`, in an OPA that stays disconnected while an additional one starts, is not covered by default. Nor is an `--opa-count` that is too small.
A process that restarts with a shorter `--opa-validity` assumes that value for its predecessor's bundles.

## The count across restarts

One number served as both N and the number of OPAs that a restarted agent waits for, which gave [four false confirmations](bugs/K1120-K1121-K1126-K1210-restart-forgets-an-opa.md). There are now two, and one invariant:

**An OPA without a valid bundle gets one only once durable storage counts every OPA that may have a valid one.** The next process acknowledges nothing until that many have returned with a valid bundle, or all those bundles have expired.

- The storage is the journal, or the data or output directory while an agent with `--allow-stale` is cut off. With neither, the next process waits for the expiry.
- A local count that is saved before the process has read the journal's makes the next process wait for the expiry. Equal counts can be of different OPAs ([K1311 and K1314](bugs/K1310-K1314-gaps-in-the-agent-fixes.md)).
- An output directory can be removed. A running agent then saves its count again, and a starting one waits for the expiry if the journal has any count ([K1410](bugs/K1410-removed-output-directory-loses-the-opa-count.md)).
- One change of the count is in flight at a time, and both its old and its new value must suffice. Otherwise a delayed decrease could follow the bundle.
- Each revision names its expiry time. An OPA that returns with an expired bundle may not have been counted, so it stands in for none.
- `--opa-count N` takes a missing OPA out of the count early, and only while the agent has seen no more than N.

`opa.TestNoValidBundleIsOlderThanWhatTheAgentHasAcknowledged` checks this with random schedules. It refuted the first version, which guarded only first bundles, and not the renewal of an expired one.

A tester's leads, checked against the invariant by reading:

| Lead | Result |
|---|---|
| A restart with a shorter `--opa-validity` | Not covered: the storage has no expiry time. The manual now says so |
| A restore rolls the count back, and the agent restarts before it has registered again | Not covered, since the storage has lost a write ([K1211](bugs/K1211-restore-rolls-back-the-opa-count.md)) |
| An OPA with another `User-Agent` | Counted only from its first report, so a restart of the agent just then forgets it. The manual now requires OPA's own |
| An OPA loses its ETag without a restart | It can count twice, which fails confirmations and confirms nothing falsely. `--opa-count` ends it. Not run |

## Options

| Option | Why not |
|---|---|
| Deregister once a closed poll has stayed closed for some time | OPA's backoff lasts up to 2 minutes, and `persist` is invisible to the agent |
| Replace the missing OPA with the newest activation | It repairs the one case, but still takes an additional OPA for a replacement |
| Replace no OPA without `--opa-count` | Each restart of OPA would fail all confirmations until an operator acts |
| A name for each OPA in its URL | Two OPAs with one configuration file would share it, so it is the same assumption with more to configure |
| Wait for `--opa-validity` after every start of an agent | Safe without any count, but each rollout would fail confirmations for 30 s |
| With `--opa-count`, forget at once an OPA after which N others have started | The replaced OPA may only be paused, and its age is unknown after a restart of the agent |
| The greatest delivered cursor in `--data-dir` | The flag is optional, and OPA's directory can outlast the agent's |

## A run with real consumers

```sh
TIDEMARK_BINARY=bin/tidemark go run ./experiments/enforcement -revocations deploy -output run -voters 3 -replicas 2 -overlap 2 -duration 240s
```

Six agents each have three writers, which put a rule under a new key, delete it, and repeat each write until it is confirmed. The keys use every byte that the consumer allows, and some longer characters.
Up to two faults at a time kill, stop or pause an agent, one consumer or the whole host, for up to 13 s. After each confirmed deletion the run asks every consumer of that agent, and waits through a pause for the answer.
It also asks every 50 ms for one of the last four revoked rules, and at the end for all. No query depends on `data.tidemark.valid`.

Seed 1, at commit ab9b1a15 on three cores, had 252 faults of single programs:

| Consumers | Polling | `persist` | `--opa-count` | Confirmed revocations | Failed confirmations | Answers | With a revoked rule |
|---|---|---|---|---|---|---|---|
| Two OPAs 1.22.4 | Long | No | No | 282 | 296 | 7,539 | 0 |
| Two OPAs 1.22.4 | Long | Yes | Yes | 362 | 390 | 7,798 | 0 |
| Two OPAs 1.22.4 | Periodic | No | Yes | 179 | 280 | 7,882 | 0 |
| Two OPAs 1.22.4 | Periodic | Yes | No | 167 | 217 | 8,784 | 0 |
| Two OPAs 1.14.1 | Long | Yes | No | 323 | 349 | 8,147 | 0 |
| Traefik 3.7 | | | | 297 | 381 | 4,332 | 0 |

One consumer was also asked after each confirmed put, and had the rule in 1,607 of 1,610 cases. In the other three, that OPA was down or stopping.
The same program found a revoked rule in 311 answers of bde1430, in 60 s of faults. An earlier run without faults found [K944](bugs/K944-percent-sign-in-a-module-key.md).

Seed 2, at commit f5e745eb with three faults at a time for 180 s, had 243 faults and 977 confirmed revocations. None of its 30,947 answers had a revoked rule.

## Cost

- Without `--opa-count`, confirmations of an agent's keys fail for up to `--opa-validity` (30 s) after a restart of one of its OPAs. The chart's example sets the count.
- An agent that has served an OPA no longer removes itself on SIGTERM. On Kubernetes the remover does that once the pod has ended, as it did for agents with files.
