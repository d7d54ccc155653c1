# K482: `show` and `apply` change a prefix that is not UTF-8

## Found by
A property test, before any release had `permissions grant`.

## Symptom
After `grant --read $'\xff'`, applying the unchanged output of `show` moved the grant to the prefix `ÿ`.

## Cause
Arguments can hold any bytes, and TOML only UTF-8.

## Fix
`Grant.Validate` refuses such a name or prefix.

## Test
`TestEveryValidGrantSurvivesAFile` in `internal/serving/auth`.
