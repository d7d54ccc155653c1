# K1064: the check of Traefik's certificates reads lists and stores differently from Traefik

**Found by** a tester of the fix of [K1021](K1021-traefik-skips-a-confirmed-certificate.md), who compared each confirmation with the certificate that Traefik served.

**How it showed.** Four valid definitions failed confirmations, which was never released: `stores` as `"other, default"` or `""`, and `certificates` as `{}` or `""`.
Others were confirmed although Traefik skipped them: `certificates` as a map, a default certificate in another store, `stores: ["other,default"]`, and an encrypted key beside an unreadable certificate.

**Cause.** The check took any single value for a list of one, and any ASN.1 sequence for a key.

**Fix.** It splits and trims only a string, requires a list of certificates and the store `default`, and parses the key.

**Test.** `traefik.TestFileThatTraefikWouldSkipIsNamed`.
