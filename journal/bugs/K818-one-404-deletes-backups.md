# K818: after one 404 from a proxy, the follower deletes restorable backups

**Found by** an independent model tester, whose S3 server answered one read of the oldest manifest with the plain 404 of an ingress.

**Symptom.** The follower deleted the journal between the two oldest snapshots, within `--retention` and without a warning. One read with a wrong checksum did the same.

**Cause.** The deletion kept what the manifests that it had read needed, and deleted the rest. So any manifest that it missed made objects expendable.
The S3 library gives every 404 the code `NoSuchKey`. A snapshot that failed one verification lost its manifest.

**Fix.** Each deletion now rests on a manifest that was read:

| Deleted | Evidence |
|---|---|
| Everything before a snapshot | That snapshot precedes the retention or follows a purge, and has just been read back |
| Parts without a manifest | They are an hour old, and either began before that snapshot ended or have no last part |

A purge deletes its own evidence, the older manifests, first. So the follower sets `follows_purge` in the new manifest beforehand.
A damaged snapshot is marked with `is_damaged` and kept. A restore passes over it only if it is marked and still damaged, so a wrong mark loses nothing.
Earlier releases ignore both fields. Only a 404 with an S3 error body means that an object is absent, and an absent or corrupt object is read three times.
A read error that wraps `io.EOF` no longer counts as a truncated snapshot.

**A wrong first version.** It never removed a mark. In 3 of 60 seeds of the random test, bad reads marked a whole snapshot, which then delayed the retention. The follower now reads a marked snapshot again, at most daily.

**Rejected.** Rereading alone, or two listings that must agree, makes the loss rarer and leaves it possible.
A restore that always falls back to another snapshot would lose history after a bad read of its own.

**Cost.** Each snapshot is read back a second time, when it becomes the oldest. A complete upload whose manifest was never stored stays for the retention, and so does a corrupt manifest.

**Tests.** `continuous.TestUnreadableManifestDeletesNothing`, `TestRestorePassesOverASnapshotOnlyWhileItIsDamaged`, `TestInterruptedPurgeContinuesAfterARestart` and
`objectstore.TestOnlyAnS3ErrorProvesThatAnObjectIsAbsent`. `TestFollowerLosesNothingUnderRandomFaults` gives every request errors, delays, and empty or partial answers, in runs of up to six.
`TestRetentionDeletesOnlyWhatAVerifiedSnapshotReplaces` had waited for the deletion of the damaged manifest, and now requires that it stays.
