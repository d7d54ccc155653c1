# K296: an import reports a refusal although another transaction's outcome is unknown

**Found by** an independent model tester of the operator's tools, by reading the code.

**How it showed.** In a unit test, one transaction was refused while another was in flight and then timed out. The import returned the refusal, which gives exit status 3 and promises that the write will never appear.

**Cause.** Only the first error of the concurrent transactions was kept.

**Fix.** An unknown outcome takes precedence, and the message names both errors.

**Test.** `cli/importer.TestRefusalHidesNoUnknownOutcome`. With real processes, two of three voters were paused, and a client imported 1,000 permitted keys and a denied one.
The command exited with 3 before the fix, although the 1,000 keys appeared later. It now exits with 4, and still with 3 if no voter is paused.
