# K352: `history --since` stops at one voter's gap after the clock stepped back

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** On real processes, one voter lost a history file, and the next file had a change from a writer whose clock was a minute behind. Until the voter had copied the gap,
`history --since` omitted a change there, with status 0 and no notice, while another voter listed it. Without the clock step both listed it.

**Cause.** `hasPassedSince` ended a query at any gap if the file after it had a change before `since`. No other voter was then asked.

**Fix.** The query ends early only at the oldest file, if no gap precedes it. [K355](K355-history-since-lacks-its-trim-notice.md) remains there.

**Cost.** A query with `since` asks the other voters for each gap. If none supplies it, the last page has a `trim_cursor`, even if the gap is older than `since`.
An independent model tester found that the start of a restored journal counted as such a gap. A store that has trimmed no batch now rules that out (`TestHistorySinceATimeIsCompleteAfterARestore`).
A voter that joins later cannot, so it may still report a truncation that omits nothing.

**Test.** `store/archive.TestHistorySinceATimeReportsAGapAfterTheClockSteppedBack`. The case passes on real processes.
