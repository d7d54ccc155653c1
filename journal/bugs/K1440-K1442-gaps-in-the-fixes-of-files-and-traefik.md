# K1440 to K1442: gaps in the fixes of files and Traefik

**Found by** a reviewer of the fixes of [K835](K835-expired-file-returns-after-a-restore.md), [K1381](K1381-traefik-merges-numeric-names.md) and [K1383](K1383-traefik-keeps-a-deleted-udp-router.md), with real processes. K1442 was never released.

| Bug | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| K1442 | Beside 500 renewed keys, the fifth SIGKILL left a file that the restarted, cut-off agent never removed | The agent made the file writable to set its attribute, and that mode means a permanent key | It also sets the sticky bit meanwhile, which means a temporary key | `files.TestRenewedFileNeverAppearsPermanent` |
| K1440 | A mapping in a chain's or a service's `middlewares`, or in `entryPoints`, was confirmed and ignored. So was one of `middlewares` and `Middlewares` | The check covered only two fields of a router | It covers the lists of names of every object and chain, and the letter case of their fields | `traefik.TestFileThatTraefikWouldSkipIsNamed` |
| K1441 | A deleted UDP router kept forwarding if a tab had followed `udp`, or the output directory was removed. A router named `!dns` never forwarded | The pattern lacked tabs, an absent flag meant that Traefik had no UDP router, and `!dns` sorts before the command's router | The pattern has all white space, only a present flag means that, and the name starts with `!` and a space | `test.TestTraefikStopsForwardingAfterTheDeletionOfAUDPRouter` |

**Cost.** A Traefik without a UDP entry point logs one error at the first load in each output directory.

**Failed attempt (K1444).** The first fix of K1442 used the owner's execute bit. The reviewer showed that a restarted agent then removed a permanent key's file after `chmod -R 755`. `files.TestExecutableFileOfAPermanentKeyStaysPermanent` covers that.
