# K838: Traefik skips a definition, and the change is confirmed

**Found by** a model tester, who repeated a router's name in a second file, and put a router into a `.json` key. The manual admitted the same for a router with a missing service.

**Symptom.** `put --wait-fleet` exited with status 0, and Traefik did not block `/admin`.

**Cause.** The marker of `reload-traefik` proves that Traefik has read the directory. Traefik only logs what it skips or disables.

**Fix.** After the load, the script runs two checks. `tidemark agent check-traefik` finds what Traefik drops before its API could show it: differing definitions of one name, other extensions and further YAML documents. It also finds missing services and middlewares.
Then the script reads each router's errors from Traefik's API, through a route with a random name in the marker's file. The files are loaded in any case, so one bad router does not hold back a revocation.

A tester then found three more: an unknown top-level name, an invalid certificate, and a router with `@` in its name. Those fail too, as do a certificate without its key, an empty key or key file, and PEM text in base64, which a second review found. Errors that appear only in Traefik's log, such as an unknown `certResolver`, remain undetected.

**Cost.** Each reload runs one more program and three requests. Confirmations fail for Go templates, whose result depends on Traefik's environment.
A Traefik without `api`, as in the earlier `traefik.yml`, still works, but then an invalid rule or middleware is not detected.

**Second reading.** The script can learn of a load only through Traefik's API and its routes, and the remaining errors are in neither. Parsing the log would depend on its level, format and destination, which the agent does not know.
Such errors can be added to `check-traefik` one by one; a complete list is out of reach, since it changes with Traefik's version.

**Later fix.** `check-traefik` now refuses a TCP or UDP server without a port, and the expected failure has moved to an unknown `certResolver`.
The resolvers are in Traefik's static configuration, which the agent does not read, so the files alone cannot decide that case.

**Tests.** `traefik.TestFileThatTraefikWouldSkipIsNamed` and `test.TestDefinitionThatTraefikSkipsFailsTheConfirmation`, whose last step is expected to fail.
