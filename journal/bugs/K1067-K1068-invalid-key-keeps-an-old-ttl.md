# K1067 and K1068: beside an invalid key, a file keeps the former TTL of its key

**Found by** a tester of the fixes of [K1017](K1017-expiry-beside-an-invalid-key-keeps-the-file.md) and [K1018](K1018-restarted-agent-keeps-an-expired-file.md).

**How it showed.** K1067, which was never released: a ban's TTL was extended or removed, and the agent restarted while it was cut off. It removed the file at the former deadline.
K1068: a permanent key got a TTL, and its file stayed after the expiry.

**Cause.** While the keys form no tree, `removeEndedKeys` skipped each key that still had a record, and each permanent file.

**Fix.** The file of a key that is put again keeps its value, and takes the new TTL. An expiry also removes a permanent file.

**Cost.** Beside an invalid key, each change of a TTL switches the tree and runs the reload command.

**Tests.** `files.TestFileTakesTheNewTTLOfItsKeyBesideAnInvalidKey` and `files.TestPermanentFileOfAnExpiredKeyIsRemovedBesideAnInvalidKey`.
