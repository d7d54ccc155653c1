# K1381: Traefik merges routers with numeric names, and the change is confirmed

**Found by** a tester, on 10bfdb47. It is a part of [K838](K838-traefik-skips-a-confirmed-definition.md), so bde1430 has it too.

**How it showed.** Of the blocking routers `1001` and `1002` in YAML, only one took effect, and both puts were confirmed. So were a router whose `middlewares` was a mapping, a file with both `http` and `HTTP`, and a TCP server without `address`.

**Cause.** Traefik names every YAML key that is no string by its type, such as `<int Value>`. `check-traefik` took the number for the name. Traefik drops the other three without an error.

**Fix.** `check-traefik` refuses all four.

**Cost.** A single numeric name worked, and now needs quotes.

**Test.** `traefik.TestFileThatTraefikWouldSkipIsNamed`. The tester's three cases now exit with 6.
