# K366: a replica's grant accepts a `read` list that restricts nothing

## Found by
An outside reproduction, with real processes.

## Symptom
`{replica = "edge", read = ["public/"]}` was applied and shown, and that replica read every key.

## Cause
Clients and replicas share one grant type, and the file's only check was that a grant has one holder.

## Fix
`Grant.Validate` refuses the list, and all other text that would not be enforced as it reads: `svc/*`, `svc-*`, braces that are no variable, and an empty list of clients.
A saved list is no longer shown. A replica's `--permissions-file` also grants nothing. It already warned about a difference, and now its help text says so.

## Test
`TestInvalidPermissionsFileIsRefusedWithItsLine` in `internal/serving/auth`, and `TestTextThatIsNoPatternIsRefused` in `internal/model/access`.
