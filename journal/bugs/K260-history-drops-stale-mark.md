# K260: `history --allow-stale` and later pages of `ListHistory` drop the stale mark

**Found by** an independent model tester of the clients.

**How it showed.** On a partitioned voter, `tidemark history --allow-stale` printed an old value as the newest change, without a notice. If the voter recovered during a Go `ListHistory`, the later pages were live and named a cursor whose change they lacked.

**Cause.** That of K57 and K235: each page had the node's header of that moment, although the first page fixes where the history ends. The command read no header.

**Fix.** Every page of `ListHistory` has the first page's header. The command reports a stale one on standard error, as `export` does.

**Cost.** None.

**Test.** `cli.TestHistoryThatBeginsOnAStaleNodeSaysSo`. The case with real processes passes.
