# K290: a backup gives one timeout to the changed values of 4,096 keys

**Found by** an independent model tester of the operator's tools.

**How it showed.** On a link of 2 MB/s, an import rewrote 3,000 values of 10 kB during the first pass. The backup failed, and with `--allow-stale` it was repeated and marked stale, although the cluster was healthy.

**Cause.** One deadline covered the whole stream of a page's changed values. The pass that follows a watch also gave one timeout to the values of 1,000 keys.

**Fix.** The timeout applies to each response of that stream. The other pass splits a read that times out, as it already split one that was too large.

**Cost.** In that pass, one timeout for each split, and one more before an unresponsive node is given up.

**Test.** `cli/backup.TestTimeoutAppliesToEachResponseWithChangedValues`. The tester's case with real processes now passes. It does not reach the pass that follows a watch.
