# K170: the Compose file cannot read its configuration, and restarts a replaced voter

**Found by** an independent model tester, by reading.

**Cause.** The manual creates `/etc/tidemark` with mode 0700 for the user `tidemark`, but the image runs as user 65532. And `restart: unless-stopped` also restarts a voter that exits with status 7.

**Fix.** The file and the manual now give the missing steps: the directory's owner, and `init`. Running the container as another user would have locked existing voters out of their volume.

Compose has no restart policy that exempts one exit status, and the image has no shell for a wrapper. `on-failure` with a limit would leave a healthy voter down after a reboot.
The file therefore passes `--idle-if-retired`: a replaced voter prints its error, releases its ports and its data directory, and exits only on a signal.

**Cost.** Compose lists that container as running. An image of an earlier release refuses the flag.

**Test.** `cli.TestComposeFileDoesNotRestartARetiredVoter` and `cli.TestOnlyARetiredVoterIdles`. No container engine was available. A real replaced voter with the file's flags,
under a loop that restarts it, was restarted 95 times in 10 s before the fix, and not once after it.
