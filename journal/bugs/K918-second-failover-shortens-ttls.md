# K918: two failovers in quick succession shorten every TTL by up to 1 s

**Found by** a tester, on bde1430.

**How it showed.** With round trips of 100 ms, the writer was paused, and its successor about half a round trip after its epoch began. Linearizable reads then showed deadlines 690 to 840 ms earlier, against at most 143 ms with 3 s between the failovers.

**Cause.** The third writer has no proof from the second, so its sample precedes the first outage. Its age includes that outage, and so does the downtime. Below 1 s, `Estimator.Estimate` accepts the sum, and the writer saves it.

**Status.** Open, and no fix has been built. A lower limit would suspend the TTLs after such a pair of failovers, which needs an administrator.
Two options remain: store the part of the downtime that has certainly passed ([the TTL clock](../ttl-clock.md#when-nobody-knows-the-time) gives its risk), or use the sample's own downtime if no key has got a TTL since.

**Test.** `ttlclock.TestSecondFailoverDoesNotCountTheFirstOutageAgain` is expected to fail.
