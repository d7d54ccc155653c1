# K315: a voter with a new disk copies no history in a restored cluster

**Found by** an independent model tester of the operator's tools.

**How it showed.** Each disk of a restored cluster was replaced in turn. Every archive stayed empty, and `revert` failed as trimmed.

**Cause.** A new voter's gap begins at cursor 1, and a copy began only at the start of its gap. No voter has that change after a restore, an upgrade or the first expiry.

**Fix.** If no voter supplies the start of the gap before the oldest file, a descending query that matches no time finds where their history begins, and the copy starts there. The protocol is unchanged.

**Cost.** Every new voter now copies the whole retained history, at bulk priority. If the only voter with older changes is unreachable at that moment, those are not copied later.

**Test.** `archive.TestNewVoterCopiesFromThePeersOldestChange`, with a mutation. The tester's case with real processes now passes.
