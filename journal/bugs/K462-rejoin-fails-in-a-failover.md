# K462: `fleet rejoin` fails if the writer changes

**Found by** `TestOldReplicasRejoinThroughAMinorityOfTheirVoterAddresses`, once, on a machine that other clusters were loading.

**How it showed.** The command exited with status 3 and `the writer changed before the write was saved`. Why the restored cluster's writer changed is not known.

**Cause.** The voter reported every refusal of that write as final. The other commands of an administrator are repeated through an election.

**Fix.** A failover or an unreachable writer gives `Unavailable`, which the CLI repeats. The write is idempotent.

**Test.** `roster.TestRejoinThatAFailoverRefusesCanBeRepeated` covers the status code. No test forces a failover during the command.
