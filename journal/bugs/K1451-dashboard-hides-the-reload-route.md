# K1451: with `api.insecure`, the reload command names the wrong cause

**Found by** a reviewer, on bfeb73db. bde1430 has it too.

**How it showed.** With `api.insecure: true` and the default dashboard, every put exited with 6 and "its log has the cause". The route was served, and the log had no error.

**Cause.** The dashboard's router matches every path of the entry point `traefik`, with a priority above any that a file may set. So the command's route answers with status 404.

**Fix.** The message and the manual say that `api.insecure` requires `dashboard: false`. That combination still confirms nothing.

**Test.** `test.TestTraefikWithAnInsecureDashboardNamesTheSetting`.
