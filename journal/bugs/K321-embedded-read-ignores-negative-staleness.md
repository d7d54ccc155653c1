# K321: an embedded read ignores a negative `MaxStaleness`

**Found by** an independent model tester of the clients, by reading the code.

**How it showed.** With a negative `MaxStaleness`, an embedded read answered from the local state, however old. The Go client makes such a read linearizable. It was not run on real processes.

**Cause.** The service applied the option only if it was positive, although it is documented to apply if it is not 0.

**Fix.** Every value other than 0 applies. No state satisfies a negative one, so the read passes a barrier, and is invalid with an exact cursor.

**Cost.** Such a read takes a round trip to the writer, and fails without one.

**Test.** `service.TestNegativeMaxStalenessRequiresABarrier`.
