# K380: a reverted node reports an earlier request's result

**Found by** the model that wrote the [rules for a reverted voter](../reverted-voter.md), by reading.

**Symptom.** A node that is restored with its memory reports a new write as saved although it was never ordered, or passes a barrier at an old cursor.

**Cause.** It assigns sequence numbers again, and finds the journal's entries of the requests that had them before.

**Fix.** Each write has a nonce, which its entry must match. A new generation of the machine also starts a new session.

**Test.** `forward.TestRevertedSessionTakesNoResultOfAForgottenRequest`, with a mutation.
