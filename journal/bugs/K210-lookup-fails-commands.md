# K210: slow name lookups make `fleet`, `verify`, `put` and `status` fail

**Found by** an independent model tester of the fix of K129, with real processes and a mock name server.

| Fault | Failure | Cause | Fix |
|---|---|---|---|
| The first name server is silent | `fleet` and `verify` fail after 3 s | The probe of the endpoints included the lookup in its dial | It waits for the lookup first |
| The same | `put` with five endpoints times out | Each endpoint's lookup began only at its turn, and outlasted it | A client starts all lookups when it is created |
| Queries for the first endpoint get no answer | `status` fails, unlike in 0.2.0 | K129's fix let one lookup use the whole deadline | `GetStatus` tries last the endpoints whose lookup exceeds 3 s |

**Cost.** One lookup for each endpoint when a client is created.

**A name without an answer.** `fleet`, `verify` and `backup` still took 22 s, against 2 to 5 s on 0.2.0, because they waited for every lookup.
Once an endpoint has answered, a lookup is now abandoned 6 s after its start, and the steps that share a pool share that timeout. A shorter one would
report healthy nodes as unreachable during the 5 s of a failover between name servers. The cost is that a node whose lookup takes over 6 s is reported so.
`cli.TestEndpointProbeAbandonsAnUnansweredLookupIfAnotherEndpointAnswers` covers the probe of the endpoints. The whole commands were not timed again with real processes.

**Tests.** `cli.TestEndpointProbeWaitsForASlowLookup`, `client.TestEndpointsAreResolvedConcurrently` and `client.TestGetStatusSkipsEndpointsWhoseLookupHangs` each failed before the fix.

**Real processes.** With the first name server silent, all four commands succeed in 5.1 to 5.5 s. With the unanswered name, `status` and `put` take 3.1 s.
