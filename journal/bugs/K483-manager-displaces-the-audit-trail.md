# K483: a manager displaces the audit trail, and exhausts the limits on grants

## Found by
A review of the code, before any release had delegation.

## Symptom
With 10,000 changes, a manager removed every older entry, revocations included. An entry ended at 1 KiB, so a long prefix hid the rest of a change, and an `apply` named only its first grants.
A manager could also fill one client's grant, or all 32 MiB, after which an administrator's `grant` was refused.

## Cause
All authors shared one list of entries and the same limits.

## Fix
The writer records one entry for each changed grant, in one of three categories that are retained separately. Managers may fill seven eighths of a limit.
A manager's `show` is admitted as a scan.

## Test
`TestEntriesDisplaceOnlyTheOldestOfTheirCategory` in `internal/model/audit`, `TestAuditTrailNamesEveryChangedPrefix` in `internal/cli`, and `TestManagerLeavesRoomForAnAdministrator` in `internal/model/access`.
