# K275: `backup - --allow-stale` fails if the quorum is lost during the backup

**Found by** an independent model tester of the fix of K252.

**How it showed.** Two of three voters were killed while the backup was being written to standard output. The command failed at the read of the cluster state, or at that of the request IDs.

**Cause.** K188 and K252 made those reads linearizable. A backup to a file starts again without proof, but a stream cannot.

**Fix.** With `--allow-stale`, a stream repeats such a read without proof on the same node, and its summary says `stale true`.

**Cost.** Up to one `--timeout`. The pages in the stream keep the headers that the node sent, so only the summary shows the missing proof.

**Test.** `cli.TestStaleBackupToStandardOutputOutlastsTheQuorum`. With real processes both reads failed before the fix. Now the backup completes from a voter and from a replica, and can be restored.
