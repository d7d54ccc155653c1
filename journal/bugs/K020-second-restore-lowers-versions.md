# K20: a second restore lowers versions, and a watcher misses changes

## Found by
An independent model tester of the operator's tools, on release 0.2.0. In the first restore one voter's start cursor was an hour ahead, as a
fast clock makes it. After a second restore the versions were lower, and an etcd watcher waited in the future without an error.

## Cause
The election chose the greatest start cursor, so one wrong clock put the cluster ahead of the time. The next restore knows only its backup
and the time.

## Fix
The median wins. A voter that holds only a backup stands only if no participant with a working disk is nearer to the median cursor. Any
voter of the same backup may vote for it, since neither log is ahead. A store at index 0 therefore accepts the same state at a lower cursor,
and a crash between that and the reset of its log is no loss of data.

The first plan was to reject a peer whose cursor is ahead of the local clock. It was dropped on paper: it puts a wall clock into the
election, and one wrong clock would block the restore.

## Cost
A minority of clocks may be wrong in either direction. Before, none could be fast and all but one could be slow. `--start-cursor` must now
be given to most voters. If most of the voters that form the cluster start ahead of the time, or one of two forced ones does, a later
restore still needs `--start-cursor`: nothing that it can read knows of those cursors.

## Why no rule covers a wrong majority
A restore must work on new machines after every earlier node is lost. Its inputs are then the backup, the flags and the clocks. Let it choose
cursor C from them. Consider a second history, in which an earlier restore had the same inputs, because most of its clocks were ahead by
the time between the two. That restore cannot tell that it runs early, so it also chooses C, and then assigns versions above C. The later restore
has the same inputs in both histories, so it starts below those versions. A random choice does not help: both draw from one distribution, so
the later one is the greater at most half of the time. Refusing the earlier restore would refuse every restore.

This leaves two partial measures, neither implemented. A record on the old machines is absent when they are lost. Refusing a `--start-cursor`
that is ahead of the clock would defeat the flag, whose purpose is to replace a clock that is behind.

A second model checked this argument, and found no gap. It covers the clocks' permitted skew of 5 s too, but there the second restore would have to follow the first within 10 s.
Three further measures fail. A replica of the earlier cluster knows its cursors, but a restore cannot wait for one. Random ranges would make a repeated version unlikely, but not a lower one.
Refusing an etcd watch far above the current revision would expose some cases, but etcd allows such a watch, and no threshold separates it from a resumed one.
A third model reader checked a required `--start-cursor`, which only moves the same unknown to the operator, and a mark in the backup file, which an earlier backup lacks. No fix is left to try.

## Test
`voter/consensus.TestRestoredClusterStartsAtTheMedianCursor`, with a mutation, `TestNearestCursorWinsIfTheMedianVoterHasFailed`,
`TestCrashAfterAdoptingALowerStartCursorLosesNoData`, and `cli.TestOneFastClockDoesNotAdvanceARestoredCluster`. Each fails without the fix.
The case with real processes and its control pass. So did six restores in a row with two of five voters an hour ahead, which were killed
during the start in five of them, and later made the writer.

## Two more causes removed
`restore` now ends no earlier than 10 s after it has read its clock. With clocks within 5 s of the time, a restore that begins afterwards reads a later time.
It also refuses `--start-cursor` unless the clock is unset or behind the backup, so the flag cannot put a cluster with right clocks ahead.
`TestStartCursorFlagReplacesOnlyAClockThatIsBehind` has a mutation, and `restoreVoters` in `test` checks the wait.

A further model reader checked the argument for a wrong majority, and found no gap. One cost is new: an operator who knows of such a restore can no longer start above it with the flag,
except from a backup of that cluster. The fault model has the remainder, and `TestStartCursorFollowsAClockThatIsAhead` asserts it.
