# K1385: a confirmation omits an agent with `--allow-stale` that registers while it waits

**Found by** a tester, on 10bfdb47. bde1430 has it too.

**How it showed.** A new agent started in a cut-off region, and served OPA. The region returned during a `delete --wait-fleet`, which exited with 0 at least 2 s after the agent had registered. Its paused OPA allowed the revoked user.

**Cause.** A confirmation omitted every row that was added after its start, because such an agent delivers nothing older. That is false with `--allow-stale`.

**Fix.** It waits for such an agent once it has seen that agent report an activation from before the target. An ordinary new agent reports none, and still delays nothing.

**What remains.** The confirmation ends before that report arrives, or the agent reports no activation, as when an OPA has not reported its first bundle. A flag in the row would cover both, but nodes of 0.4.0 drop unknown fields of a row, and it has not been built.

**Failed attempt.** Waiting for every late agent fixed the tester's case too, and failed `agenthost.TestLaterAgentDelaysNoConfirmation`: while agents keep starting, as in a rollout, no confirmation would end.

**Tests.** `agenthost.TestLaterAgentWithAnEarlierActivationDelaysTheConfirmation`. `TestLaterAgentWithAnUnreportedBundleDelaysTheConfirmation` is expected to fail.
