# K82: five smaller gaps in the checks of permissions and certificates

## Found by
An independent model tester of permissions and fleet confirmation, on release 0.2.0.

## Symptom
- A client without grants saved an empty transaction.
- An HTTP connection without a request yet outlived its certificate, and then wrote.
- A read-only etcd transaction was checked only in the branch that ran.
- `apply` refused the output of `show` for a cluster without grants.
- `[[Grants]]` dropped an earlier `[[grants]]`.

## Cause
In that order: only keys were checked; a connection was tracked from its first request; reads were checked as they ran; the output was an
empty file; and the TOML decoder matches fields in any letter case, but finds repeated keys only in the same case.

## Fix
A transaction without keys needs some write grant. An HTTP connection is tracked from its handshake. All ranges and conditions are checked
first. The output of `show` already had `base_version`. Keys are lowered before decoding, in a voter's file too, so `Read` beside `read` is
an error with its line.

Three leads nearby:
- A node kept its clients' connections after its own certificate had expired. It now closes them.
- Changes of permissions within 500 ms counted once. The metric now counts batches, so it misses a change that a node gets only in a
  snapshot.
- A key rotation briefly gave 403. By the code, a node forwards over connections with its old certificate for up to 10 s, so a revocation
  within that time refuses writes until they close, for about half a second. It was later reproduced and fixed as
  [K243](K243-key-rotation-denies-valid-writes.md).

## Cost
None.

## Test
`TestTransactionWithoutKeysNeedsAWriteGrant` and `TestEachOfSeveralQuickPermissionChangesIsCounted` in `internal/node`;
`TestEveryAPIEnforcesPrefixPermissions` in `internal/serving/server`; `TestHTTPConnectionIsClosedBeforeItsFirstRequest`,
`TestLetterCaseInAPermissionsFileDropsNoGrant` and `TestExpiryOfTheOwnCertificateEndsConnections` in `internal/serving/auth`.

## Real processes
Three of the five cases failed before the fix; that of the empty transaction sees only a shared request ID, which was already fixed. All
five and their controls pass after it. The leads were [run later](../security-leads.md).
