# K943: a local process can acknowledge for a paused OPA

**Found by** reading the manual's warning that the agent does not authenticate callers.

**Cause.** A revision consisted of the ID of the agent's process and two counters. A caller could download a bundle, derive the revision of another OPA's offer, and report it.

**Fix.** Each OPA's ID is a random number of 64 bits. Only a process that can query that OPA's API, or read its persisted bundle, can learn it.

**What remains.** On a TCP port, any local process can read the prefixes, and can pose as another OPA. It can thereby fail confirmations, or replace an OPA that is disconnected.
A partial fix exists, and is not implemented. `/proc/net/tcp` and `sock_diag` give the UID of the peer's socket throughout a network namespace, as a tester checked across PID namespaces. A flag for OPA's UID, or pinning that of the first OPA, would refuse other users without a secret.
Only a process with OPA's UID, or a caller beyond the namespace, is indistinguishable from a restarted OPA without a secret that the operator gives to both programs.
The Unix socket does not help here. A trial showed that OPA 1.22.4 accepts `unix://` only in `http.send`, and not for a service. The manual therefore names the network namespace as the boundary.

**Second reading.** The argument holds for a process with OPA's UID: a restarted OPA brings no state, so such a caller can send the same bytes. It does not hold for other users, against whom the UID can be checked.
The replacement is now immediate only under `--opa-count`, and only if the agent has not seen the caller beside the real OPA. Otherwise it waits until that OPA's bundle has expired.

**Failed attempt.** In the unit tests' model, each poll got a UID, and only a caller with the missing OPA's UID replaced it at once. That needs no flag, and locks no OPA out.
It stopped another user while the agent ran. After a restart of the agent the same caller confirmed again, since the journal has only a number of OPAs, and not their UIDs. It was not kept.
Pinning the first UID has that gap too, and lets such a caller lock the real OPA out. A flag for the UID would hold, but leaves the default as it is, and has not been built.

**Tests.** `opa.TestCallerCannotDeriveTheRevisionOfAnOPAFromItsOwn`. `opa.TestCallerThatPosesAsAnOPAReplacesNoDisconnectedOne` is expected to fail.
