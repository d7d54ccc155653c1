# K1008: a copy of a node hides its running original from confirmations

**Open.**

**Found by** a model that checked the manual's limits against the code. A tester has repeated it on real processes: after `cp -a`, `put --wait-fleet` succeeded while the original answered with the old value.

**How it shows.** A data directory is copied to a host with the same name, address and path, and started while the original runs. Confirmations then wait only for the copy.
A connected original registers again within a commit. One that is cut off is omitted until it returns, and serves the old data, marked stale, up to its staleness bound. The manual said "for a moment".

**Cause.** A new process replaces the entry at its location, because at most one process can hold that data directory.

**Why it is open.** Compare a node that has lost power and started again with a block-level clone whose original is cut off. The new process has the same disk and a new boot ID in both cases, and the voters receive the same messages.
So a rule that keeps the original's entry also keeps that of every node that has lost power. Without a staleness bound that entry expires, and fails every confirmation until an operator removes it.
With a bound, confirmations would wait for the whole bound after each power loss, instead of until the node is back. Neither was built.

That argument does not cover a copy of the files, which has another inode and birth time. An agent already tells one by them (`readStamp` in `internal/agent/identity.go`). A node could too, but that was not built.

**Test.** `roster.TestConfirmationWaitsForTheOriginalOfAClonedNode` is expected to fail.
