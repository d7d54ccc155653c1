# K363: under large overwrites, saved changes reach no voter's archive

**Found by** an independent review, with 12,000 overwrites/s of 15 KiB.

**How it showed.** In two runs, 65 of 144 and 17 of 153 saved marker writes were in no archive, within the retention and without a warning.

**Cause.** One goroutine decoded and recompressed each replaced value. Nothing slowed the writer, and each store trimmed at a lag of 4 GiB. All voters had the same load, so all had a gap.

**Fix.** Replaced values are read in parallel and copied as stored. The writer [throttles writes](../archive-throttle.md) by the archives' backlog. A gap that no voter can fill has a warning, a metric and an alert.

**Test.** `voter.TestWriterSettlesAtTheRateOfTheArchives`, `history.TestBacklogIsThatOfHalfOfTheWorkingArchives` and `archive.TestGapOnEveryVoterIsReportedUntilAVoterFillsIt`, with mutations. The throttle's entry has the runs with real processes.
