# K1120, K1121, K1126, K1210: a restarted agent forgets an OPA with a valid bundle

**Found by** a tester, on 7a364663. K1210 came from checking the fix against its invariant, and was shown only in a unit test.

**How it showed.** `delete --wait-fleet` exited with 0, and an OPA then allowed the revoked user.

- K1120: under `--opa-count 1`, an OPA and its replacement both ran, and the agent restarted. The first to return confirmed for both.
- K1121: an OPA was paused, the agent restarted, another OPA started, and the agent restarted again.
- K1126: an OPA started while its agent with `--allow-stale` was cut off, and the agent restarted in that outage.
- K1210: an OPA that the agent had forgotten resumed after the agent's restart, and stood in for its paused successor.

**Cause.** The journal held the number of OPAs that run at once. A restarted agent took it for the number that may have a valid bundle, and took any returning OPA for one of those.

**Fix.** The agent saves both numbers before an OPA gets a valid bundle; [the proofs](../agent-proofs.md#the-count-across-restarts) have the invariant.
The surplus is in the upper 16 bits of the existing count, so nodes of 0.4.0 store it too. A new field would have been lost whenever such a node rewrote the row.

**Cost.** Confirmations of the agent's keys fail for up to `--opa-validity` (30 s) in four more cases:

- An OPA ends after more than `--opa-count` have run at once, or that flag is lowered.
- Without that flag, an OPA returns to a restarted agent with an expired bundle, or with one of 0.4.0.
- The agent restarts while it waits for a missing OPA.
- An agent with `--allow-stale` and `--http-listen` starts with neither `--data-dir` nor `--output-dir`.

Without `--opa-count`, a restarted OPA waits for one write before its first bundle. An agent that is downgraded to 0.4.0 while the journal has a surplus expects over 65,000 OPAs, and fails confirmations until it gets `--opa-count`.

**Tests.** Those in `internal/agent/opa/count_test.go`. Two earlier tests expected `--opa-count` to forget an OPA with a valid bundle at once, and now wait for its expiry.

The original script of K832 starts an agent with `--allow-stale` and no directory, so its setup now meets the last of those delays. It needs `--data-dir` on that agent, as in [the adapted copy](../../experiments/persisted-opa/persisted_opa_gets_older_bundle.py).
