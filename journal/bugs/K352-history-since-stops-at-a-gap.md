# K352: `history --since` stops at one voter's gap after the clock stepped back

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** On real processes, one voter lost a history file, and the next file had a change from a writer whose clock was a minute behind. Until the voter had copied the gap,
`history --since` omitted a change there, with status 0 and no notice, while another voter listed it. Without the clock step both listed it.

**Cause.** `hasPassedSince` ends a query at any gap if the file after it has a change before `since`. No other voter is then asked.

**Status.** Open.

**Test.** `store/archive.TestHistorySinceATimeReportsAGapAfterTheClockSteppedBack`, which is expected to fail.
