# K119: a watch from the current revision is compacted

**Found by** an independent model tester of the etcd API. etcd's `Observe` and a waiting `Lock` failed on a new replica, and on an idle cluster.

**Cause.** These clients watch from the revision that they have read. If that is the node's oldest, the node has its state but not its changes.

**Fix.** The watch takes that one revision's keys from a voter's archive, in the background, and their metadata from the store. Deriving the events from the
state alone would silently omit deletes. So, except as below, the revision is still compacted if no voter has archived it: before `admin upgrade`, just after a restore or a
purge, or after 7 idle days. The same holds if the watch's events there need `prev_kv` (K208). 

**Cost.** One round trip to a voter for such a watch.

**Test.** `etcd.TestWatchCanStartAtTheOldestReadableRevision`. Both real-process cases and their controls pass, and so does the variant with an idle voter.

## Without an archive

**Fix.** For a single key that exists at the revision, the state does determine the events: a put if its version is that revision, and otherwise none. In format version 3 such a watch
now starts without an archive. A waiting `Lock`, and `Observe` while there is a leader, watch such a key. `etcd.TestWatchCanStartAtTheOldestRevisionWithoutAnArchive` shows it.

**No fix is possible for a range or an absent key once the changes are gone.** Take two histories that end at revision R. In one, R-1 deletes `a` and R deletes `b`. In the other the order is reversed.
They have the same state at R, so after a restore, a purge or the archive's expiry no node can tell them apart. A watch of `a` from R must get a delete in the second and none in the first.
Any answer but "compacted" is wrong in one of them. Two histories that differ only in the value that R replaced show the same for `prev_kv`.

**Rejected.** Keeping the last revision's changes for ever. A purge must erase them, and no existing backup has them.

## Large revisions

A watch whose events at that revision exceeded 240 KiB was compacted, to bound the memory of each watch.

**Fix.** The events are now kept in parts, at which a response can end a fragment. Each full part counts in a pool of 32 MiB for a client, until the watch sends it.
`etcd.TestWatchCanStartAtALargeOldestRevision` shows it, with and without fragments.

**What remains.** If concurrent watches fill that pool, the next is compacted as before. A wait could deadlock, since a watch does not know its size in advance.
`prev_kv` needs the replaced record's create revision, put count and lease. No archive holds them, so that needs a new format, and cannot cover what is already archived.

With real processes, a new replica compacted a watch of 3,000 events of 1 KB at its oldest revision, and now delivers them all.

## Second reading

A model that had not written the argument checked it. It holds: the two histories have equal states, revisions and digests at R, and only the removed changes tell them apart.
The batch hashes differ, but cannot be inverted, and a restore drops them. A tombstone for R's deletes would keep key names that a purge and the retention must erase.

The argument does not cover `prev_kv` or 32 MiB of events at an *archived* oldest revision. Those are limits of the archive's format and of memory, not impossibilities.
"Compacted" is a true answer there too, and `docs/etcd.md` states all three cases.

**Test.** `etcd.TestPrefixWatchAtTheOldestRevisionIsCompactedWithoutAnArchive` runs both histories, and replaces the expected failure.
