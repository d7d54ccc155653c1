# K975: `POST /v1/transact` with an empty body answers `saved`

**Found by** a tester, on bde1430.

**How it showed.** `curl -d @missing-file` sends an empty body, and got status 200.

**Cause.** The decoder's error wrapped `io.EOF`, which the generated gateway takes for an empty message.

**Fix.** An empty body is an error, except for `/v1/wait-fleet`, which needs no field.

**Test.** `httpapi.TestBadInputNamesTheCauseAndChangesNothing`.
