# K890: a manager of several prefixes blocks every other manager

**Found by** an independent model tester.

**How it showed.** A manager filled its quota in each of 20 prefixes. 49 bytes remained, and another manager's first grant was refused.

**Cause.** Each prefix was compared with the free space by itself, so each halved it.

**Fix.** The counters of all the manager's prefixes are added. A plain sum would let one manager block another in its own prefix, by filling one that they share.
So a prefix is exempt while it holds less than a sixteenth of the free space, divided by the number of the manager's prefixes. That gives a manager at most 3% more than half.

**Cost.** One lookup for each prefix of the manager, in an edit that adds a rule.

**Test.** `access.TestManagerOfManyPrefixesGetsAboutHalf`.
