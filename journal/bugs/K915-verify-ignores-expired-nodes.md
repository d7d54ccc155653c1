# K915: `verify` reports a consistent fleet beside a replica that serves old policy

**Found by** a tester, on bde1430.

**How it showed.** A replica was cut off for over 10 s. From then on `verify` exited with 0 and `"consistent": true`, while that replica still allowed a denied key.

**Cause.** Expired members were listed, but neither checked nor counted.

**Fix.** They fail the command, as they fail a confirmation, unless it has `--accept-expired`.

**Test.** The check of `verify` in `test/fleet_lease_test.go`, which had asserted exit status 0.
