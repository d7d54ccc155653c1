# K826: the delayed request of an abandoned `grant` or `apply` undoes a confirmed withdrawal

**Found by** an independent model tester. It is [K311](K311-delayed-attempt-undoes-a-withdrawal.md) again.

**How it showed.** The network delayed a `grant`, which exited with 4. The administrator repeated it, and later withdrew the grant with a confirmation. Then the bytes arrived, and the client read again.

**Cause.** The header's state version applied to a command's plain rows, but not to an edit of the grants. The digest of `apply` held again once the grants were changed back. The tests replayed only requests that had been saved.

**Options.**

| Option | Fault |
|---|---|
| Compare the versions of the edit's rows | A refused `withdraw` and an `apply` without a difference change no row. An absent row has the version of the table's latest removal, so any manager could starve all new grants. One that keeps editing its own row could starve its own withdrawal |
| One version for all grants | Every concurrent edit conflicts |
| A log of recent edits | It is bounded, so a manager can push a header out of it |
| **Marks** | Two more small rows for each edit |

**Fix.** Each edit sets a mark for its direction and a hash of its holder, and one for its author: the administrators, or the manager's prefix. A refused withdrawal sets them too.
A request conflicts if it would add a rule, and both a withdrawal from that holder and an edit by someone who may edit that rule are newer than its header. The same holds for a removal after a grant.
Every `apply` sets one mark that conflicts with all older requests, and one without a difference sends an edit that changes nothing. The CLI repeats a command after a conflict.
So a manager can delay only edits within its own prefix, and never an administrator's withdrawal. In return, an administrator's delayed withdrawal can still remove a manager's later grant, which gives nobody access.

**The same mistake elsewhere.** `schema set` of the current schema, and `schema delete` of an absent one, changed no row, so a delayed `schema set` undid them. They now give the row a new version. The new test also found [K950](K950-delayed-handover-moves-the-writer.md).

**Cost.** `apply` without a difference takes a commit. At most 2,050 marks, and one for each prefix that a manager has used. The format is unchanged, and the protection begins when the writer has this release.

**Tests.** `access.TestEditConflictsOnlyWithALaterOneThatItWouldUndo`. `cli.TestRequestOfAnAbandonedCommandUndoesNoLaterChange` takes its list from the two services' descriptors, and fails for a method without a check.
