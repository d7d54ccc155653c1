# K1475: the process list shows the secret path of Traefik's API

**Found by** a reviewer, on dd3abf4b. The fix of [K838](K838-traefik-skips-a-confirmed-definition.md) caused it, so no release has it.

**How it showed.** An unprivileged local user took the path from the arguments of `curl`, listed every router, and read a token from a `Header` rule.

**Cause.** The path was the marker's name, which the command also polls, and it stays valid until the next reload.

**Fix.** The path has a second random part, and `curl` gets it on its standard input.

**Limit.** Traefik must read the path from a file in the output directory, and an access log with `addInternals` records it. Their readers can list the routers if they reach the entry point `traefik`.

**Test.** `test.TestReloadOfTraefikKeepsTheAPIPathOutOfArguments`.
