# K1086, K1087: a distant agent always has a key with an unknown TTL

**Found by** a tester, on 8b33a110. bde1430 has both.

**How it showed.** Behind a round trip of 1.3 s, 20 keys expired each second. After 30 s `data.tidemark.valid` was false in OPA and stayed so, while confirmations succeeded (K1086). An agent with an empty output directory never wrote its first files (K1087).

**Cause.** Each key's TTL is unknown for about a round trip before its end, so every snapshot has such a key. The agent then neither renews the validity nor delivers a first snapshot.

**Fix.** The agent notes, for each key, the safe time before its TTL became unknown. The validity counts from the earliest of those, so it advances as keys resolve, and still stops at a suspended TTL.
The first files wait only for the keys of the first view. Later ones are omitted or withheld, as in any running agent.

**Cost.** None beyond one entry for each key with an unknown TTL. A distant agent's bundles expire about one round trip earlier than they would without such keys.

**Run.** Behind a proxy with a round trip of 1.3 s, beside a steady stream of new keys with a TTL of 4 s, the files appeared, OPA stayed valid, and 6 of 6 confirmations took 1.5 to 2.9 s. Before the fix none of the three held.

**Test.** `delivery.TestSteadyExpiriesHoldBackNeitherTheSafeTimeNorTheFirstFiles`.
