# Leads on security

The testers of release 0.2.0 left these suspicions, mostly from reading the code. Each was reproduced. "Before" is release 0.2.0, on real processes unless the row says otherwise. The runs in the second, fourth and sixth rows were made once each.

| Lead | Before | Now | Entry |
|---|---|---|---|
| A voter's report is not bound to its certificate's name | A report counted under any name, in a Go test | It ends the stream | [K78](bugs/K078-writer-ships-to-any-voter-certificate.md) |
| A blocked log stops renewals and the closing of revoked connections | With a full pipe, the first revoked connection was closed. Its log line then blocked the monitor, and a new certificate was not in use 2 s later | The connection is closed and the certificate renewed | [K130](bugs/K130-full-log-pipe.md) |
| The gRPC port serves pprof, `/v1` and the status page | It served `/v1`, the page and the metrics with `http_listen` off, and had the same handler for pprof | It serves only etcd's paths | [K81](bugs/K081-embed-changes-its-host.md), [K241](bugs/K241-http-on-the-grpc-port.md) |
| A node keeps a connection after its own certificate has expired | It still answered 10 s later | Closed after 0.2 s | [K82](bugs/K082-smaller-access-gaps.md) |
| A key rotation gives granted clients status 403 | 22 of 760 writes, and every repeat of those, on the first release of format version 3 | 0 of 735 | [K243](bugs/K243-key-rotation-denies-valid-writes.md) |
| Two permission changes within 500 ms count once | 6 changes in 0.5 s counted as 1 | 6 | [K82](bugs/K082-smaller-access-gaps.md) |
| A paused client keeps its resources after `--max-connection-age` | Its watch stayed for 50 s, on a later commit | Disconnected within 25 s | [K167](bugs/K167-paused-client-after-connection-age.md) |
