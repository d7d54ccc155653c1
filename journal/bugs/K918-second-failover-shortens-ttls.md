# K918: two failovers in quick succession shorten every TTL by up to 1 s

**Found by** a tester, on bde1430.

**How it showed.** With round trips of 100 ms, the writer was paused, and its successor about half a round trip after its epoch began. Linearizable reads then showed deadlines 690 to 840 ms earlier, against at most 143 ms with 3 s between the failovers.

**Cause.** The third writer has no proof from the second, so its sample precedes the first outage. Its age includes that outage, and so does the downtime. Below 1 s, `Estimator.Estimate` accepts the sum, and the writer saves it.

**Fix.** The batch that adds an outage to the downtime also stores the timestamp of each voter's latest report, in the setting `ttl-clock-echoes`. Any voter that has the batch thus knows a time of its own that preceded it.
A new writer uses the lower of both upper bounds. In 20 simulated double failovers with round trips of up to 80 ms, TTLs lost 44 to 88 ms instead of 562 to 677 ms.

**Rejected,** by argument:

| Option | Why not |
|---|---|
| Store the part of the downtime that has certainly passed | A jump of the second writer's clock would make keys end late |
| Use the sample's own downtime if no key has got a TTL since | One put with a TTL brings the bug back |
| Take the echo from the second writer's report as a candidate | A reverted candidate can send that report after it has sealed the batch |
| Let the echo end a suspension too | The echoed report can be a minute old, which every TTL would lose |

**Cost.** One row of about 25 bytes for each voter, written once in an epoch. Earlier releases ignore it, so the fix needs this release on the second and third writers, and no restart of the third in between.

**Tests.** `sim.TestSecondFailoverShortensTTLsOnlyByARoundTrip` fails on all its seeds without the fix. `ttlclock.TestSecondFailoverDoesNotCountTheFirstOutageAgain` was expected to fail, and now passes the echo.
