# K268: `txn` takes `"conditions": null` for no condition

## Found by
An independent model tester of the clients, by reading.

## Symptom
A script whose variable for the conditions was unset got its write saved without a condition. The HTTP API refuses the same body.

## Cause
K15's fix refused a `null` only for an operation's fields.

## Fix
`conditions` has the same type as those, so the command fails and names the field.

## Cost
A program that encodes an empty list as `null` must omit the field, or send `[]`.

## Test
`TestEditsKeepATTLThatReadsShow` in `internal/cli`.
