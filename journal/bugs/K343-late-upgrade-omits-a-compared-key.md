# K343: K150 remains through a node that applies `admin upgrade` late (open)

**Found by** an independent model tester of the fixes to the upgrade. etcd transactions that compared and read expiring keys were in flight across the upgrade.
Their ranges omitted keys that their compares had found. With the replica paused, 3 of 4 runs failed (1, 15 and 17 wrong responses of 150), and 1 of 2 without the pause.
If the replica had applied the upgrade first, 0 of 4 failed. It is not a regression: the build before those fixes failed 4 of 4. Only the response is wrong.

**Cause.** `writeTxn` sets `ReturnsTTLClock` from the node's format version at submission, and `newUpgradedWrite` upgrades only the transaction.
So `ReadBeforeWrite` builds the response at the head's later TTL clock, as in [K150](K150-transaction-disagrees-on-ttl.md).

**No fix was tried**, because it was found just before the release. The tester proposed none, but identified the cause above.
Setting the field in `newUpgradedWrite` would cover only the writes that are sent again.

**Test.** `etcd.TestTransactionInFlightAcrossAnUpgradeReadsTheKeyThatItsCompareFound` is expected to fail. It upgrades from format version 2, so it does not cover `newUpgradedWrite`.
