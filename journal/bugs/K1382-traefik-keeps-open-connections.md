# K1382: Traefik's open connections outlast a confirmed revocation

**Found by** a tester, on 10bfdb47. By reading, bde1430 has it too.

**How it shows.** After the confirmed replacement of a client CA, a client of the earlier CA still got responses to new requests on its open connection. A connection through a deleted TCP router also kept working.

**Cause.** Traefik applies TLS options and TCP routers when it accepts a connection. HTTP routers and middlewares apply to each request, and are not affected.

**Status.** Open. Traefik's API can neither list nor close connections, so the reload command could end them only by a restart, which would drop every client at each change.
`transport.keepAliveMaxTime` bounds the HTTP case, but a confirmation would have to wait that long, and TCP routers have no such setting.

**Test.** `test.TestTraefikClosesTheConnectionsOfADeletedTCPRouter` is expected to fail.
