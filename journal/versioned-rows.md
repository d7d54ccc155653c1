# Versioned rows, and one header for administrators' commands

## Problem
The network can deliver an attempt of a command after a later attempt has succeeded. It then acts on a state that the administrator never saw (K311, K337, K338, K345).
Each command had its own guard, with its own call to read the expected state. The guard of `fleet remove` still let a delayed attempt remove a process that had returned during the command.

## Options
| Option | Fault |
|---|---|
| A guard for each command | Every new command needs another |
| Comparing the values of rows | It misses a row that was changed and changed back |
| A request ID alone | An abandoned command has no recorded attempt, so its delayed one takes effect |
| Row versions alone | A delayed attempt can select a row that the successful one left unchanged |
| **Both** | One more call and barrier for each command, and a new format version |

## Design
`GetCommandHeader` passes a barrier, and returns a request ID, the cluster ID, the cursor and the state's version. Every attempt carries that header.
`SaveCommand` saves the command as one write under that ID, unless one of its rows has a later version. After such a conflict the CLI starts again with a new header.
A command that finds nothing to change saves an empty update, so that its ID is recorded too.

An absent row has the version of its table's latest removal. That needs no tombstones, and costs a false conflict when another row of the table is removed meanwhile.
Format version 3 has no row versions, so the request ID and a comparison of values apply there. [The disk format](format-version-4.md#versions) has the encoding.

Since a command is one write, `fleet remove` covers at most 5,000 nodes or 4 MiB of rows.

## Removed
The methods `ListProcessIDs`, `GetSettingVersions` and `GetStateVersion`.

| Deleted test | Successor |
|---|---|
| `roster.TestDelayedRemovalLeavesALaterProcessListed`, `TestDelayedRemovalKeepsAProcessThatRanThroughoutTheCommand`, `TestDelayedRemovalKeepsAProcessThatReturnedDuringTheCommand` | `cli.TestDelayedRemovalKeepsAProcessThatRanDuringTheCommand`, `TestOnlyTheFirstAttemptOfACommandTakesEffect` |
| `cli.TestFleetRemoveSendsTheExpectedProcesses` | `TestCommandIsNotSentToAVoterThatWouldIgnoreItsHeader` |
| `roster.TestRemovalBySilenceSkipsAnUnlistedProcess` | None: the listing is removed |
