# K480: a clients' CA two levels below the cluster's CA signs for any role

## Found by
A review of the code, before any release had `client_ca_file`.

## Symptom
With a cluster CA, an intermediate and a clients' CA below that, a node accepted a voter's certificate from the clients' CA, if the caller presented the whole chain.

## Cause
Loading refuses only a clients' CA that the cluster's CA has signed directly. The handshake looked only at the last certificate of a chain, which was the cluster's CA.

## Fix
A chain that has the key of a clients' CA at any depth is confined to clients. Only a node knows that list, so the manual still forbids such a hierarchy: a client would accept it for a server.

## Test
`TestClientCABelowAnIntermediateOfTheClusterSignsOnlyForClients` in `internal/serving/auth`.
