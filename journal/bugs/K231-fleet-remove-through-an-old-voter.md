# K231: `fleet remove` reaches a voter of 0.2.0, which ignores its guards

## Found by
An independent model tester of the operator's tools.

## Symptom
During a rolling upgrade, `fleet remove r1 --silent-for 1h` removed a replica that had been cut off for 4 s, and printed no name.
A confirmation then succeeded while the replica served the earlier value, within its `max-staleness`.

## Cause
The CLI called the first live voter. Release 0.2.0 ignores the request's newer fields, and removes an entry without waiting for its bound.

## Fix
Each `FleetAdmin` call states the format version that the voter's release must support, and the CLI skips other voters.
If only such voters answer, the command is refused. `admin set max-staleness` without a prefix still works with 0.2.0.

## Cost
While every voter runs 0.2.0, `fleet remove` needs the CLI of that release.

## Test
`TestFleetRemoveSkipsVotersThatIgnoreItsGuards` in `internal/cli`, with a mutation.
