# K343: K150 remains through a node that applies `admin upgrade` late

**Found by** an independent model tester of the fixes to the upgrade. etcd transactions that compared and read expiring keys were in flight across the upgrade.
Their ranges omitted keys that their compares had found. With the replica paused, 3 of 4 runs failed (1, 15 and 17 wrong responses of 150), and 1 of 2 without the pause.
If the replica had applied the upgrade first, 0 of 4 failed. It is not a regression: the build before those fixes failed 4 of 4. Only the response is wrong.

**Cause.** `writeTxn` sets `ReturnsTTLClock` from the node's format version at submission, and `newUpgradedWrite` upgrades only the transaction.
So `ReadBeforeWrite` builds the response at the head's later TTL clock, as in [K150](K150-transaction-disagrees-on-ttl.md).

**Fix.** If a write has no clock of its evaluation and the head has format version 3, the head's clock counts only as an upper bound. A key that has not expired by then is shown.
If the response covers one that has, the call fails with the existing error "the transaction was saved at revision N, but its response cannot be read".

**Rejected.** Setting the field in `newUpgradedWrite` covers only the conditional writes that are sent again after an upgrade from format version 1.
The writer cannot add the clock unasked, because the native API would return it as the results of increments.

**Cost.** Such a transaction has an error instead of a response. Before format version 3, K150 remains as documented.

**Test.** `etcd.TestTransactionInFlightAcrossAnUpgradeOmitsNoKeyThatItsCompareFound`, with a mutation, covers a get, a range, a count and a delete. It replaces the expected-to-fail test, which required a response.
With real processes and the pause, 0 of 4 runs had a wrong response, and 0 to 19 of each run's 150 calls had the error. The build before the fix failed 2 of 4.
