# K941: an agent gives its last bundle to new callers after a withdrawal

**Found by** a model tester, as a lead.

**Symptom.** After a confirmed withdrawal of the agent's grant, local reads were refused, but any caller could still download all keys as a bundle.

**Cause.** The server of bundles used the last snapshot without asking the mirror.

**Fix.** A caller that has activated nothing of this process gets no bundle while the mirror refuses reads. That includes an expired lease, because an agent that is cut off cannot know of a withdrawal.

**Cost.** An OPA that restarts more than 5 s into an outage has no policy until the outage ends, where it had one that expired within 25 s. `persist: true` or `--allow-stale` avoids that.

**Test.** `opa.TestNewCallerGetsNoBundleWhileReadsAreRefused`.
