# K974: a mirror with large values never opens over a slow link

**Found by** a tester, on bde1430.

**How it showed.** With values of 1 MiB at 64 KB/s, `OpenMirror` never returned, although the Go client listed the same keys.

**Cause.** Only a whole response counted as progress, so each stream timed out within its first record, and hedged streams shared the link.

**Fix.** Each 16 KiB of received data counts as a response for the timeouts, as in the Go client. It extends no lease.

**Test.** `mirror.TestStreamOutlastsAResponseThatArrivesSlowly`.
