# K223: a new writer's first batch has no time, so `history --since` omits its deletes

**Found by** an independent model tester of the core.

**How it showed.** Keys whose TTL ended during a failover or a handover were deleted at `0001-01-01`. `history --since 1h` listed the put of a grant, but not its delete.

**Cause.** Only a tick gave the sequencer the wall time, and a new writer creates its sequencer, expires leases and seals a batch between two ticks.

**Fix.** The sequencer gets the time when it is created. It costs nothing. Batches that are already saved keep their missing time.

**Test.** The simulator requires a time in every published batch with an entry, from format version 2 on, and a mutation removes the fix. The tester's case passes on real processes, after a kill and after a graceful stop.
