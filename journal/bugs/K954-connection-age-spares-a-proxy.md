# K954: `--max-connection-age` never ends the connection of a proxy

**Found by** the fix of [K369](K369-proxy-gets-http1.md), which listed it as a limit.

**Cause.** The HTTP server takes a TLS client that offers both HTTP versions. The gRPC server's age then ended only the pipe behind it.

**Fix.** A response on such a connection of that age has `Connection: close`, which Go's HTTP/2 server turns into a graceful `GOAWAY`.

**Cost.** One reading of the clock for each request of such a client, if the flag is set.

**Test.** `node.TestConnectionAgeEndsAConnectionThatOffersBothHTTPVersions`.
