# K888: rolling reboots that wait for plain `/readyz` stop writes for seconds

**Found by** a tester, on bde1430.

**How it showed.** Three voters were restarted in turn with an empty `/dev/shm`, as pods are. Writes stopped for 4 to 7 s, against 0.5 s on f9fbdff. With `/readyz?strict` they did not stop.

**Cause.** Unknown. The plain probe succeeds before admission in both releases.

**Status.** Open, and no fix has been built.

**Test.** None yet, since the only known symptom is a duration.
