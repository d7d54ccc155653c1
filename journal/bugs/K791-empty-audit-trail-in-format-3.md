# K791: `admin permissions audit` reports no change in format version 3

**Found by** an independent model tester, who ran each command between a rolling upgrade and `admin upgrade`. No release had the bug.

**How it showed.** After changes of grants and revocations, the command printed nothing and exited with status 0, as if nobody had changed anything.

**Cause.** Format version 3 records no trail, and the command did not check the version.

**Fix.** The command is refused until `admin upgrade`. The CLI checks that, because a voter of 0.3.0 ignores the request for the trail.

**Test.** `cli.TestAuditIsRefusedInFormatVersion3`.
