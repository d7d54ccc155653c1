# K369: with TLS, a proxy that offers both HTTP versions cannot make gRPC calls

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** Through Traefik, every gRPC call got status 415.

**Cause.** The gRPC address preferred HTTP/1.1, because etcd's JSON gateway is served there too, and the gRPC server answers only gRPC.

**Fix.** A client that offers both versions gets HTTP/2 from the HTTP server, which dispatches each request by its content type. It passes a gRPC call
through an in-memory pipe to the gRPC server, with the connection's certificate and addresses. A client that offers only HTTP/2, as gRPC's libraries do, has the same path as before.

**Rejected.**

- Dispatching the connection by its first request, as this entry first proposed. A proxy sends gRPC calls, JSON requests and its `/health` checks on one connection.
- `grpc.Server.ServeHTTP`. It runs neither the tap handle nor the frame accounting, so such a client would bypass admission control.

**Wrong guesses.**

- `tls.ClientHelloInfo.Conn` is not the socket that gRPC accepted, because the datagram transport wraps it. The handshake is identified by its addresses.
- `httputil.ReverseProxy` does not end a bidirectional stream that the server has ended until the client sends again, because it hides `Close` of the request body.

**Limits.** `--max-connection-age` does not end such a connection. In plaintext, HTTP/2 on the gRPC address is gRPC only.

**Test.** `node.TestProxyMixesGRPCAndJSONOnOneConnection` and `node.TestNodeEndsTheOpenStreamsOfAProxy`.
