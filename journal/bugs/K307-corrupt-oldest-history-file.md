# K307: a voter does not copy its oldest history file after it is corrupt

**Found by** a model reader of the manual's caveats, as a remainder of [K177](K177-read-error-drops-history.md). It was reproduced only in the test.

**How it shows.** The voter removes the file at its start, and never copies those changes. Its queries go to the other voters, so no answer is wrong, but that history has one copy fewer until it expires.

**Cause.** A gap begins where the previous file ends. The start of the oldest file was only in its own footer, so the loss looks like expiry.

**Still open.** Starting that gap at the cluster's first cursor passes the test, and was not kept. It works only while another voter has the cluster's first change, or the first after a purge, so not after an upgrade or the first expiry.
There it would also block the copy of a later gap before the oldest file, which now succeeds. A fix needs the other voters to report their oldest cursor, or a durable record of the voter's own.

**Test.** `archive.TestCopyReplacesACorruptOldestFile` is expected to fail.
