# What an agent takes as proof

**Problem.** Several false confirmations had one cause: the agent inferred what it could not observe. It took a closed poll for the end of OPA
([K830, K831](bugs/K830-K831-agent-leaves-while-its-opa-enforces.md)), a dead process for a second OPA ([K833](bugs/K833-restarted-opa-stands-in-for-another.md)),
a poll without an ETag for an empty OPA ([K832](bugs/K832-persisting-opa-gets-an-older-bundle.md)), an open directory for its path, and a marker for a loaded file.

## The rules

| Claim | Proof | Without it |
|---|---|---|
| An OPA has activated a state | Its status report names the revision of an offer to that OPA, which no other caller can guess | The confirmation fails |
| A consumer of files has activated a state | The reload command has succeeded, the tree was checked file by file, and the path still names it afterwards | The confirmation fails |
| An OPA is gone | N other OPAs have run at one moment after its start, and either the operator has stated N or its last bundle has expired | The agent waits for it |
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

## Options

| Option | Why not |
|---|---|
| Deregister once a closed poll has stayed closed for some time | OPA's backoff lasts up to 2 minutes, and `persist` is invisible to the agent |
| Replace the missing OPA with the newest activation | It repairs the one case, but still takes an additional OPA for a replacement |
| Replace no OPA without `--opa-count` | Each restart of OPA would fail all confirmations until an operator acts |
| A name for each OPA in its URL | Two OPAs with one configuration file would share it, so it is the same assumption with more to configure |
| The greatest delivered cursor in `--data-dir` | The flag is optional, and OPA's directory can outlast the agent's |

## Cost

- Without `--opa-count`, confirmations of an agent's keys fail for up to `--opa-validity` (30 s) after a restart of one of its OPAs. The chart's example sets the count.
- An agent that has served an OPA no longer removes itself on SIGTERM. On Kubernetes the remover does that once the pod has ended, as it did for agents with files.
