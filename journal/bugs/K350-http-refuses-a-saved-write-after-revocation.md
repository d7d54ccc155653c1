# K350: HTTP refuses the repeat of a saved write after a revocation

**Found by** an independent model tester of the clients.

**How it showed.** An increment with a request ID was saved. After `admin revoke` of its certificate, its repeat got 403, which means refused, in 3 of 3 runs. A client with a new certificate would then apply it again.

**Cause.** The check of the certificate answers before the handler, and lacked the rule that overload responses have.

**Fix.** Both share it: a write that may have a request ID gets 504, with the outcome `unknown` and here the code `permission_denied`.

**Cost.** A node reads up to 4 KiB of such a caller's body, for at most 1 s.

**Test.** `node.TestRefusedCertificateLeavesAnHTTPWriteWithAnIDUnknown`. The tester's script passes.
