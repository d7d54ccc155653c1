# K982: a replica of 0.3.0 that starts after `admin upgrade` fails every confirmation

**Found by** a tester, on bde1430.

**How it showed.** It registered from its old store, could not apply the upgrade's batch, and kept its entry through SIGTERM.

**Cause.** Inferred: the writer accepts the entry of a release that cannot read the format, and that node never sees its entry.

**Status.** Open, and no fix has been built. The writer could refuse a registration that states no format version.

**Test.** None yet, since it needs the program of 0.3.0.
