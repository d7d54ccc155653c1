# K1065: ignored keys refuse every `apply`, and no flag helps

**Found by** a tester of the fix of [K1016](K1016-applies-mix-beside-an-ignored-key.md), with a round trip of 80 ms and 20 writes a second. It was never released.

**How it showed.** While ignored keys kept appearing, or one kept changing on nodes of an earlier release, 10 of 10 runs were refused, also with `--in-parts`. The message pointed to `tidemark diff`, which showed no foreign change.

**Cause.** After its last attempt, `apply` reported a conflict without considering the flag.

**Fix.** If every comparison had the same changes, the refusal names the cause and `--in-parts`. With that flag, `apply` then saves one write that depends only on its own keys.

**Cost.** Such a run needs the flag, and can mix with a concurrent run, as any run in parts can. Falling back by default would bring K1016 back.

**Test.** `checkCreationOfIgnoredKeys` in `cli.TestPlanOverwritesNoConcurrentEdit`.
