# K296: an import reports a refusal although another transaction's outcome is unknown

**Found by** an independent model tester of the operator's tools, by reading the code.

**How it showed.** In a unit test, one transaction was refused while another was in flight and then timed out. The import returned the refusal, which gives exit status 3 and promises that the write will never appear.

**Cause.** Only the first error of the concurrent transactions was kept.

**Fix.** An unknown outcome takes precedence, and the message names both errors.

**Test.** `cli/importer.TestRefusalHidesNoUnknownOutcome`. The case was not run with real processes.
