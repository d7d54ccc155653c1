# K900: after the runbook "Lost region", voters warn and `verify` fails

**Found by** a tester, on bde1430.

**How it showed.** Each remaining voter said that its corrected file lacks the new voter. `verify` exited with 1 while the replaced voter was among the endpoints.

**Cause.** A voter compares the file that it read at its start. The runbook omits the clients' endpoints and the replicas' `--join`.

**Status.** Open, and no fix has been built. The voter could read the file again before it warns.

**Test.** `test.TestCorrectedFileEndsAVotersWarning` is expected to fail.
