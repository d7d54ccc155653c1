# K1021: certificates that Traefik skips are confirmed

**Found by** a tester, who compared each confirmation with the certificate that Traefik served.

**How it showed.** Four definitions were confirmed while Traefik served its default certificate: an entry with neither file, `stores: [other]`, an invalid certificate beside an unreadable key, and DER in base64.

**Cause.** The check of [K838](K838-traefik-skips-a-confirmed-definition.md) searched for the fields `certFile` and `keyFile`, and parsed them only as a pair. It took DER in base64 for a relative path.

**Fix.** It checks each entry of `tls.certificates` and each store's default certificate: both fields, the stores, and each half that it can read.

**Limit.** It does not check the certificates of a `serversTransport`, which remain a part of K838.

**Test.** `traefik.TestFileThatTraefikWouldSkipIsNamed`.
