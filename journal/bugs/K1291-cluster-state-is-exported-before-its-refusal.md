# K1291: `GetClusterState` exports the state before it refuses

**Found by** [a reviewer](../second-reading.md#changes-that-had-no-second-reader-and-weakened-checks) of the route test.

**How it shows.** From format version 4 on, each call encoded all rows and asked the writer about every lease, only to be refused. If the writer did not answer, the caller got `UNAVAILABLE` instead of the advice to upgrade.

**Cause.** The method read the format version from the finished export.

**Fix.** It checks the version after the caller's permissions, and before the export. No cost is known.

**Tests.** `native.TestClusterStateIsRefusedBeforeItsExport`. The route test now puts its usual loads on the refusal, and `test.TestClusterStateOfFormatVersion3StaysWithinAMemoryCap` puts them on a node that answers. That cluster's state is small.
