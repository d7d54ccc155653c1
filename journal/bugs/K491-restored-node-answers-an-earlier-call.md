# K491: a node with the generation counter answers a call from before its restore

**Found by** a model that read the path of a write for [K490](K490-reverted-node-refuses-saved-write.md).

**Symptom.** A write is saved after the node's snapshot. The restored node reports it as refused, although it can read the hypervisor's counter.

**Cause.** A new generation made only the forwarder's pending requests unknown. A request in a socket buffer or in admission was taken as new.

**Fix.** Each connection fails once the generation differs from the one in which it was opened, and the forwarder drops its calls.

**Test.** `vmgeneration.TestConnectionFromBeforeARestoreCarriesNoCallAndNoAnswer` and `forward.TestCallFromBeforeARestoreIsNotForwarded`, with mutations. Nothing has run under a hypervisor.
