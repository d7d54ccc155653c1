# K887: `--join "A, B"` never uses B

**Found by** a tester, on bde1430.

**How it showed.** The second seed was dialed with its leading space, so a replica could join only through the first.

**Cause.** pflag splits a list at commas, and keeps the spaces.

**Fix.** Every list flag drops the white space around its items. `embed.Options.Join` is refused if an address has any.

**Test.** `cli.TestListFlagsIgnoreSpacesAroundCommas` and `config.TestReplicaRefusesASeedWithWhiteSpace`.
