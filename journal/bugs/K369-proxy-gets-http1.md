# K369: with TLS, a proxy that offers both HTTP versions cannot make gRPC calls

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** Through Traefik, every gRPC call got status 415.

**Cause.** The gRPC address prefers HTTP/1.1, because etcd's JSON gateway is served there too, and only over that version.

**Open.** Preferring HTTP/2 would break curl as a gateway client. A fix must dispatch on the first request's content type.

**Test.** `node.TestProxyThatOffersBothProtocolsGetsHTTP2OnTheGRPCAddress` is expected to fail.
