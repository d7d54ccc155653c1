# K853: a clients' CA whose trust domain does not parse signs for every client

**Found by** an independent model tester.

**How it showed.** A CA with the URI `spiffe://partner.org/`, or with a second URI, signed for `spiffe://example.org/policy` and for `billing`, and those certificates read every key.

**Cause.** The error of parsing the CA's ID was discarded, and the zero ID meant "no trust domain".

**Fix.** The trust domain comes from the CA's `spiffe` URIs, whatever others it has. A node refuses the file if one of them is malformed, or if they name two domains.

**Cost.** A node with such a file does not start until the file is corrected.

**Tests.** `auth.TestClientCAWithAMalformedTrustDomainIsRefused` and `auth.TestClientCAWithASecondURIKeepsItsTrustDomain`.
