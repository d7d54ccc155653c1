# K972: with `max-staleness 1s`, OPA denies in a healthy cluster

**Found by** a model tester, with an agent 200 ms from the writer.

**Symptom.** `data.tidemark.valid` was false in 11 of 1,225 queries, while the node and the agent answered every read.

**Cause.** The agent renewed a bundle only for an extension of a third of the validity, however little of the active one remained.

**Fix.** Any extension of 25 ms is sent once half of the validity has passed.

**Cost.** Under such a bound, OPA gets a bundle with each renewal of the mirror's lease.

**Test.** `opa.TestBundleThatIsAboutToExpireGetsEvenASmallExtension`.
