# K263: with a remover's certificate, `fleet` succeeds and lists healthy voters as unreachable

## Found by
An independent model tester of the operator's tools, who compared the manual with the programs.

## Symptom
`tidemark fleet` exited with 0. It listed the voters as unreachable replicas, and no silent or expired node.

## Cause
A remover may probe a node, but not list the roster. The walk recorded each denial as that node's failure.

## Fix
`fleet`, `verify` and `admin upgrade` fail with the denial if no node has answered them.

## Cost
None.

## Test
The remover's calls in `test/fleet_lease_test.go`, on real processes.
