# K848: formats of draft 7 accept invalid values

**Found by** a model tester who read the library's public reports.

**How it showed.** `+10.0.0.1` was saved as an `ipv4`, `@example.com` as an `email`, a URI with a space as a `uri`, and anything as an `idn-hostname`.
In drafts 6 and 7, a `const` beside `$ref` refused values, although those drafts ignore it.

**Cause.** The library parses with `strconv.Atoi` and `net/url`, which accept more than the RFCs, and lacks the two `idn-` formats. It checks `const` before it looks for `$ref`.

**Fix.** Addresses, times, URIs and their templates must also match the syntax of their RFC. `golang.org/x/net/idna` checks international host names. The `const` is dropped after the compilation.
The test also showed that the library refuses the valid template `/{a}{?b}`, so only the syntax decides that format.

**Cost.** One more match for each string with such a format. A stored value that breaks the RFC stays, but cannot be written again.

**Tests.** `schema.TestFormatsFollowTheirStandards` and `schema.TestConstBesideRefCountsOnlyFromDraft2019`.
