# K751: a late joiner leaves the only parent that has its backlog

**Found by** [twenty joiners during an import](../parallel-joins.md#twenty-joiners-during-an-import), and then by reading the search for a parent.

**How it showed.** In one of four runs joiners lost their upstream as trimmed, and copied the index again. No answer was wrong.

**Cause.** During an import every node trims within seconds, except for the backlogs of its own subscribers. A replica that was late, or that had missed its parent's reports
for lack of CPU time, took any other parent at once, even one from which it needed a new index. It avoided its former parent for about 500 ms.

**Fix.** A replica whose parent delivers moves only to a node that has its next batch. After the loss of its parent it requires that for 1.5 s, in which it can return to its parent.
A backlog beyond the limits of a pin is still trimmed (I10). The run with processes was not repeated, so other causes may remain.

**Test.** `sim.TestLateReplicaKeepsTheOnlyParentThatHasItsBacklog` and `TestLateReplicaInstallsAnIndexIfThatParentStops`.
