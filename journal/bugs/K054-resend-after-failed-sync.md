# K54: the Go client's resend saves a write whose sync failed

**Found by** an independent model tester of the clients. A proxy broke the connection just before the node's refusal arrived. The client resent the write, and the next writer saved it (P2).

**Cause.** A node refused a first attempt by itself, and left no record. To the next writer, the resend looked like a write whose first attempt had never arrived.

**Fix.** Two rules in `forward.Session`:

- A node that refuses a first attempt for a failure of the writer also closes its ID in the next epoch. This covers clients of 0.2.0 and a program's own repeats.
- A resend carries `first_attempt_epoch`. Unless every later epoch is [known to be planned](K199-resend-refused-after-handover.md), the resend only asks for the first outcome, and otherwise closes the ID.

**Options that do not work.**

- The first rule alone loses a race against a fast resend through another node, and does nothing if the first node dies with the writer.
- Comparing `retry_after_cursor` with the cursor of the last failure needs no new field. But a program's own ID has no `first_attempt`, so on an idle cluster every such write would be refused, and none could advance the cursor.
- Closing the ID under a new sequence number worked, but the simulator reported an entry that nobody had submitted. The refused request now stays pending and does it.
- Never applying a resend would refuse writes in each rolling restart.

**The close was dropped.** It shared the timeout of its request, so after 15 s without a writer the ID stayed open for good. A cancelled call and a skip to a
snapshot dropped it too. The session now submits it again until it is saved. It takes a new sequence number, because one pending request keeps the window of
all later ones in memory. It thereby loses its position in the queue, so a repeat on the same node is also sent as a close.

**What remains.** A node that stops forgets its pending closes, and a program's repeat without the epoch can overtake one through another node. After `unknown`, a program can send the same ID again without the epoch. If the first node has died too, no part of the cluster knows of the first attempt, and the repeat is a new write.

**Cost.** A write that is in flight on a broken connection while the writer fails is now refused with `writer_changed`, like every other write in flight. Each refused write with an ID adds one small journal entry. The native API has two more fields.

**Tests.** `serving/forward.TestCloseOfARefusedIDOutlastsItsRequest`, `TestRepeatDoesNotOvertakeTheCloseOfItsSession`,
`serving/forward.TestRefusedFirstAttemptClosesItsID` and `TestResendIsAppliedOnlyIfNoWriterHasFailedSinceItsFirstAttempt`, each with a mutation, and `client.TestLostResultIsResolvedOnTheNextEndpoint`. The case with real processes passes.
