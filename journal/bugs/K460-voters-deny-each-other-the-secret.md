# K460: with TLS, voters deny each other the refusal secret

**Found by** an independent model tester, in the voters' logs after an upgrade. No release had it.

**How it showed.** `GetRefusalSecret` failed with `needs a role in []`, so after a failover a retry of a refused write was `unknown`.

**Cause.** The new service had no entry in the table of roles, and a method without one is denied.

**Fix.** The table lists it for voters.

**Test.** `node.TestEveryPeerMethodHasARole`.
