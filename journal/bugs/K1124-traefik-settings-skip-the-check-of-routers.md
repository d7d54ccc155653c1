# K1124: two settings of Traefik skip the check of its routers

**Found by** a tester, on 7a364663, in the fix of [K838](K838-traefik-skips-a-confirmed-definition.md).

**How it showed.** With `core.defaultRuleSyntax: v2` or `api.basePath`, a router with a misspelled rule was confirmed.

**Cause.** The route to the API used `PathRegexp`, which that syntax lacks, and assumed `/api`. The script took each status 404 for a Traefik without `api`.

**Fix.** The rule uses only `Path`. Without `api`, the marker's own router now answers these paths with 418, so a 404 comes from the API and fails the reload.

**Cost.** A Traefik with `api.basePath` fails every confirmation until the agent has `TRAEFIK_API_BASE_PATH`, which the error names.

**Test.** `test.TestTraefikSettingsDoNotSkipTheCheckOfRouters`.
