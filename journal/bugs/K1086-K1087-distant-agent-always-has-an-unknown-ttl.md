# K1086, K1087: a distant agent always has a key with an unknown TTL

**Found by** a tester, on 8b33a110. bde1430 has both.

**How it showed.** Behind a round trip of 1.3 s, 20 keys expired each second. After 30 s `data.tidemark.valid` was false in OPA and stayed so, while confirmations succeeded (K1086). An agent with an empty output directory never wrote its first files (K1087).

**Cause.** Each key's TTL is unknown for about a round trip before its end, so every snapshot has such a key. The agent then neither renews the validity nor delivers a first snapshot.

**Status.** Open, with no fix and no test yet.
