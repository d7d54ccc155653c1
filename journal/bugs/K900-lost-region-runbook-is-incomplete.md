# K900: after the runbook "Lost region", voters warn and `verify` fails

**Found by** a tester, on bde1430.

**How it showed.** Each remaining voter said that its corrected file lacks the new voter. `verify` exited with 1 while the replaced voter was among the endpoints.

**Cause.** A voter compares the file that it read at its start. The runbook omits the clients' endpoints and the replicas' `--join`.

**Fix.** A voter reads the list of voters in its file again every second, and ignores an invalid file. The runbook has a step for the endpoints and `JOIN`.
`verify` still fails for an endpoint that does not answer, as its manual promises, since that may be a removed node that still serves. It now says that no member has the address, and names the remedy.

**Test.** `test.TestCorrectedFileEndsAVotersWarning`. The tester's case `warning` passes. The case `verify` omits the new step, so `experiments/runbooks/runbooks.py lost-region` replaces it.
That one also checks a confirmation and every voter's warnings, and fails before the fix.
