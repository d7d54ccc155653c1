# K540: wrong reports about a change of the voters

**Found by** reading the code. No release had it.

**How it showed.**
- `add-voter` succeeded although another administrator had amended the change, and had put a voter of that name in another region.
- After a timeout in the joint stage, the command advised to abandon the change, which that stage refuses.
- With four voters in format 3, `status` advised to add voters, although `admin upgrade` suffices.

**Cause.** The final check compared only names, and both pieces of advice were constant.

**Fix.** The check compares regions, and the advice follows the stage and the count. Addresses are not compared, because each voter may change its own.

**Test.** `cli.TestAddVoterFailsIfAnotherChangeGaveTheVoterAnotherRegion`, `cli.TestTimeoutOffersToAbandonOnlyAPreparedChange`, `service.TestStatusSaysHowToGainRollbackProtection`.

**A wrong guess.** The same reading expected a panic from a request without `expected_version`. The server refuses that request first, which
`admin.TestChangeOfVotersWithoutAnExpectedVersionIsInvalid` now checks.
