# K721: `GET /v1/status` ends without a response

**Found by** `node.TestHTTPPathsNeedTheirRoles`, which the author of the change had not run. No release had the bug.

**How it showed.** The connection closed without a response once the node knew the writer's stages.

**Cause.** `NodeStatus` had gained a map, and the HTTP API's encoder handles no maps, so the handler panicked.

**Fix.** The stages are a list of messages.

**Test.** `test.TestStatusNamesASlowDiskASlowPathAndAStarvedCPU` reads a status with stages and bottlenecks over HTTP.
