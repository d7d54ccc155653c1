# K21: a backup is never verified

## Found by
A model's reading of the known limit in `journal/backup.md`. It hid [K45](K045-backup-behind-load-balancer.md).

## Cause
The command synced the temporary file and renamed it without reading it.

## Fix
Before the rename, `backup.Verify` reads the file as a restore does. It requires valid checksums, one cluster and one cursor in the final
section and the cluster state, keys in order, no version above the cursor, and each value at its version.

A comparison with the node's state digest was rejected without a trial: reads hide a key whose TTL has passed, and the digest still includes
it.

A later change covers a second pass that outlasts the node's retained history. The command then repeats the backup with a watch, which names
the keys that change. It reads those at the head into a temporary file, and only the keys that changed during that read at the backup's cursor.
If that cursor is trimmed too, it catches up again, at most 20 times. The final section is the merge of the first pass with those records, so the
format is unchanged.

Standard output cannot be rewound, so there the second pass goes to a temporary file first. If it is trimmed, the command lists the records again with the watch,
and keeps the values that are newer than the base section that it has already written. The file has no name, and is encrypted with a key in memory, because
`backup -` exists to keep plaintext off the disk. If it cannot be written, the second pass goes straight to the output, as before.
Using the watch from the start was rejected without a trial: every such backup would receive every write, and need the file.

## Cost
The file is read twice more, partly from the page cache, so this does not test the disk. A repeated backup copies every value again, receives every
write, holds the changed keys in memory, and needs disk space for the keys and the changed values.

Two limits remain. A backup to standard output cannot be read back. A backup that cannot keep up with the writes still fails,
and keeps the previous file.

## Test
`cli.TestBackupThatCannotBeRestoredKeepsThePreviousFile`, with a mutation, and
`cli/backup.TestVerifyRefusesInconsistentContentWithValidChecksums`. The case with real processes is that of K45.

For the repeat: `cli.TestBackupToAFileIsRepeatedAfterItsCursorIsTrimmed`, and `cli/backup.TestBackupWithASpoolOutlastsTheRetainedHistory`, with a mutation.
The case with real processes had three voters, 400,000 keys without leases, a history of 1,000 changes, continuous puts and deletes, and 30 ms of delay.
It failed before the change. After it, both runs and the control restored exactly the keys and values at the backup's cursor. A first version of that
case, without the delay, never outlasted the history.

For standard output: `cli.TestBackupToStandardOutputContinuesAfterItsCursorIsTrimmed` and, in `cli/backup`, `TestBackupToAStreamOutlastsTheRetainedHistory`, with a mutation,
`TestBackupToAStreamNeedsATemporaryFileOnlyIfItIsTrimmed` and `TestEncryptedSpoolLeavesNoPlaintextOnTheDisk`. With real processes, 300,000 keys and 60 ms of delay, it failed before
the change. After it, both runs and two controls, one without a temporary directory, restored exactly the records at the backup's cursor.
