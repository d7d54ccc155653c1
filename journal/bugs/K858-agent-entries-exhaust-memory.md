# K858: a reader's agent entries take hundreds of MiB on every node

**Found by** an independent model tester.

**How it showed.** Within its quota of 16 MiB, a reader registered 270 agents of 5,000 short prefixes each. Voters then took up to 790 MiB, and one confirmation killed a replica of 256 MiB.

**Cause.** The quota counts the 12 bytes of a prefix in its row. A node kept a decoded slice and two ranges for each, about 200 bytes.

**Fix.** The table of hosts keeps prefixes packed, with 4 bytes beside their own, and a host keeps only the row's encoding.
Charging 200 bytes for each prefix was not chosen: 40,000 agents of three prefixes would no longer fit, and existing rows would stay as large.

**Cost.** A host's union of prefixes is rebuilt after a new agent too, and not only after a changed or removed one. That happens at the next confirmation with keys.

**Tests.** `agenthost.TestRowsOfShortPrefixesTakeAFewTimesTheirSize` and `kv.TestPrefixSetOverlapsLikeARangeSet`.
