# K982: a replica of 0.3.0 that starts after `admin upgrade` fails every confirmation

**Found by** a tester, on bde1430.

**How it showed.** It registered from its old store, could not apply the upgrade's batch, and kept its entry through SIGTERM.

**Cause.** The writer accepted the entry of a release that cannot read the format, and that node never sees its entry.

**Fix.** An entry states the latest format version of its process. From format version 5 on, the writer refuses a registration with a lower one, or with none.

**What remains.** In format version 4 the writer cannot tell 0.3.0 from 0.4.0, since neither states a version: their entries have the same fields, and their registrations the same rows. Refusing both would stop the rolling upgrade from 0.4.0, so no fix exists there. Such an entry expires, and `TidemarkFleetMemberSilent` pages. `admin upgrade` ends that case.

**Test.** `sequencer.TestWriterRefusesTheRegistrationOfAnEarlierRelease`. On real processes, a replica of 0.4.0 that started after the upgrade to version 5 left no entry.
For format version 4, `sequencer.TestWriterOfFormatVersion4RefusesTheRegistrationOfAnEarlierRelease` is expected to fail.
