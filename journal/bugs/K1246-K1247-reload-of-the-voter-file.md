# K1246, K1257 and K1247: the reload of a voter's file omits a setting, and can block the exit

**Found by** reviewers of the fix for K900, which added the reload. Two of them found the first bug, as K1246 and K1257.

**How they showed.** After the runbook "Lost region", the writer did not move to the new `preferred_writer_region`, and no voter warned (K1246).
With `--config` on a named pipe, SIGTERM took 20 s, and a replaced voter never exited (K1247).

**Causes.** Only `voters` was reloaded, and the warning that had asked for a restart was gone. `Voter.Run` waited for the goroutine that read the file.

**Fix.** The voter also reloads the preferred region, if that has a voter in the file. It reads only a regular file, in a goroutine for which `Run` does not wait.

**Cost.** An edit of that setting now moves the writer within seconds. A voter whose file is a pipe needs a restart for any edit.

**Tests.** `test.TestWriterMovesToAReloadedPreferredRegion` and `test.TestVoterDoesNotReloadFromAPipe`. No test has a hung mount.
