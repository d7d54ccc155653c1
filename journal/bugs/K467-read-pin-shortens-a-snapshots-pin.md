# K467: a read's pin shortened a snapshot's pin

**Found by** the simulator, at seed 70369524200690 on 600ff07.

**How it showed.** As in [K541](K541-pin-adds-nothing-under-a-burst.md), a voter installed a snapshot every second for a minute, and never caught up.

**Cause.** K541's fix keeps a snapshot's tail for four times `MinAge`. But a batch that a long read or a subscriber also pinned took that pin's rule, which has no such age.

**Fix.** The snapshot's age applies first.

**Test.** `store.TestReadPinDoesNotShortenAnExportPin`. The seed passes.
