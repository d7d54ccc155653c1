# K318: the repeat of a `replace-voter` that reuses a former name is refused

**Found by** an independent model tester of the operator's tools, in three of three runs.

**How it showed.** A slot moved from `eu-1` to `sa-1`, and back to `eu-1` at a new address. Before the new voter ran, a repeat of the second command
exited with status 3 and `"sa-1" is not a voter`, and `admin voters` listed `eu-1` at its first address.

**Cause.** Both used the peer's address. Until a peer reports, that comes from the configuration, which still had the first machine.

**Fix.** A voter's status also has the address in the membership. A repeat is compared with that one, and `admin voters` shows it for a `missing` voter.
The addresses to which voters send are unchanged.

**Cost.** None.

**Test.** `voter.TestReplaceVoterWithAFormerNameCanBeRepeated`, with a mutation.

**Real processes.** The repeat succeeds, and `admin voters` shows the new address.
