# K376: `--wait-fleet` exits with status 0 while a cut-off replica serves the old rule

**Found by** a model's review of the defaults.

**How it showed.** Ten seconds after a replica was cut off, a revocation with `--wait-fleet` succeeded. Only the output named the replica.

**Cause.** The CLI, the Go client and HTTP accepted expired nodes by default, so that an autoscaler needed no hook. Scripts read only the status.

**Fix.** No interface accepts them by default. The failure names the nodes and three remedies, and the CLI's total now counts them: it printed `10 of 10` beside an expired node.

**Cost.** A fleet whose machines vanish needs a removal hook, a bound or `--accept-expired`.

**Test.** `TestSilentMembersExpireWithoutAnOperator` calls the CLI, HTTP, Go and gRPC with and without the option.
