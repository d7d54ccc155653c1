# K228: `replace-voter` refuses valid writes with `permission_denied`

**Found by** an independent model tester of a record of requests. 0.2.0 has it too.

**How it showed.** With TLS, the writes that a running voter forwarded during its replacement were denied, and so were their repeats on other nodes.
One repeat got `request_id_reused`.

**Cause.** The writer adopts a membership before it is saved, and denied a sender that could not know of it yet. The denial became the result of the request ID.
If it hit a close request, the ID kept the fingerprint of no transaction, which no repeat matched.

**Fix.** The writer orders no write of a voter without a slot, deferred ones included. The ID stays undecided, and a repeat on another node succeeds.
A denied close request, which a revocation can still cause, matches every repeat.

**Cost.** Such a write waits until its voter exits or its timeout ends. No format changes.

**Tests.** `voter/sequencer.TestVoterWithoutASlotNeitherWritesNorDecidesARequestID`, `TestDeferredWriteOfAVoterThatLosesItsSlotDecidesNoRequestID` and
`TestRepeatAfterADeniedCloseRequestIsNotAReusedID`, each with a mutation.
