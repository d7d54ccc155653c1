# K241: with `http_listen` off, the gRPC port serves the HTTP API, metrics and the status page

**Open.**

**Found by** an independent model tester of access, from a lead. Release 0.2.0 has it too.

**How it showed.** HTTP/1.1 requests for `/v1`, `/`, `/metrics` and the probes succeed on the gRPC port, although the manual ties them to `http_listen`. Certificates, roles and grants were enforced on all 18 paths tried, and pprof is not served.

**Cause.** Both listeners share one handler, because etcd's JSON gateway must be on the gRPC port.

**No fix was tried.**

**Test.** `node.TestGRPCAddressServesNoStatusPage` is expected to fail.
