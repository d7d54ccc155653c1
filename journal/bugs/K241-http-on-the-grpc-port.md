# K241: with `http_listen` off, the gRPC port serves the HTTP API, metrics and the status page

**Found by** an independent model tester of access, from a lead. Release 0.2.0 has it too.

**How it showed.** HTTP/1.1 requests for `/v1`, `/`, `/metrics` and the probes succeed on the gRPC port, although the manual ties them to `http_listen`. Certificates, roles and grants were enforced on all 18 paths tried, and pprof is not served.

**Cause.** Both listeners shared one handler, because etcd's JSON gateway must be on the gRPC port. The fix for pprof had excluded only that path.

**Fix.** The gRPC port has its own handler, with `/v3/`, `/version` and `/health`. Those are the paths that the manual of 0.2.0 gives it. All of that
manual's examples and deployment files use `http_listen` for the others. A new path is now absent from the gRPC port unless it is added there.

**Cost.** A probe, scraper or HTTP client that used the gRPC port against the manual gets status 404. Two of the project's own tests did so.
One of them had logged a heap size of 0 since pprof left that port.

**Test.** `node.TestGRPCAddressServesOnlyTheHTTPPathsOfEtcd`. The tester's case and its control pass on real processes.
