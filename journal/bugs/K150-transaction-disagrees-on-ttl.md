# K150: a transaction's range omits a key that its compare found

**Found by** an independent model tester of the clients. 145 responses over 188 expiries had `succeeded` and an empty range.

**Cause.** The node built the response at the TTL clock of its head, which is later than the writer's evaluation.

**Fix.** The entry returns the clock of the evaluation, and the response uses it. Neither neighboring batch's clock would do: one is too late, and the other can
precede the call.

**Cost.** A field of the forwarded write, and two numbers in the entry of each etcd write. It needs format version 3; until `admin upgrade` the head's clock is
used. [K343](K343-late-upgrade-omits-a-compared-key.md) covers a transaction in flight across the upgrade.

**Test.** `etcd.TestTransactionReadsTheTemporaryKeyThatItsCompareFound`. With real processes, 0 of 4,690 transactions over 177 expiries disagreed. The control
passes.
