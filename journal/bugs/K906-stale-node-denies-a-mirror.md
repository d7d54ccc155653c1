# K906: one cut-off node without a grant keeps a mirror refusing

**Found by** a tester, on bde1430.

**How it showed.** The first endpoint was cut off before a client got its grant. A new agent exited, and a running mirror asked only that node, although the second endpoint was live.

**Cause.** Every denial restarted the round of attempts at the first endpoint, and a stale node's denial was final for `OpenMirror`.

**Fix.** A refusal no longer restarts the round. `OpenMirror` fails only if a live node, or the last of a round, denies it. Reads stay refused meanwhile.

**Test.** `mirror.TestDenialOfAStaleNodeLeadsToTheNextEndpoint`.
