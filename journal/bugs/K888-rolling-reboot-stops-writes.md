# K888: rolling reboots that wait for plain `/readyz` stop writes for seconds

**Found by** a tester, on bde1430.

**How it showed.** Three voters were restarted in turn with an empty `/dev/shm`, as pods are. Writes stopped for 4 to 7 s, against 0.5 s on f9fbdff. With `/readyz?strict` they did not stop.

**Cause.** The plain probe succeeds about 100 ms before the admission. A stopping voter does not count toward the quorum that an admission needs, so the next SIGTERM prevented it.
One admitted voter then remained, and writes stopped until the stopped one had rebooted and all three made a cold start. The pause equals the reboot's duration. Why f9fbdff won that race was not examined.

**Fix.** Before it reports that it stops, a voter waits up to 3 s while the others have a quorum only with a voter that awaits its admission or catches up.
Making the plain probe wait was rejected, because load balancers use it, and a voter that is not admitted serves reads.

**Cost.** Such a stop takes up to 3 s longer. A voter that needs longer to catch up is not covered, so the manual still says to wait for the admission.

**Test.** `voter.TestVoterStaysUntilARebootedOneIsAdmitted`. With `experiments/runbooks/runbooks.py rolling-reboot` and reboots of 3 s, the longest pause fell from 3.9 s to 0.3 s.
