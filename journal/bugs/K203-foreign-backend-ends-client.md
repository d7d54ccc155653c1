# K203: one dial that reaches another cluster through a load balancer ends the Go client

## Found by
An independent model tester of the clients. This is the rest of K114.

## Cause
One answer counted for the whole endpoint. The probe of a read connection also ignored the cluster ID, so such a connection stayed in use.

## Fix
The client dials such an endpoint up to 16 times, within its share of 3 s. A probe that reports another cluster ends the session.
A read that another cluster refuses is repeated for up to 5 s, since its session has reached the right cluster.

## Cost
`ErrClusterChanged` comes up to about 3 s later after a restore. A read gets it after 5 s if a balancer keeps routing it to the other cluster while its session stays open.

## Test
`client.TestClientLeavesABackendOfAnotherCluster`. With real processes the put is saved.

`client.TestReadIsRepeatedAfterABackendOfAnotherClusterRefusesIt` covers the repeated read, which was not run with real processes.
