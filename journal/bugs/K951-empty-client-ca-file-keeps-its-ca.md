# K951: emptying `client_ca_file` keeps its CA trusted

**Found by** a model tester, as a lead, and confirmed by the test below.

**Cause.** A file without a certificate was invalid, and a node keeps the previous content of an invalid file. So the last clients' CA could be removed only by a restart.

**Fix.** An empty file means that there is no clients' CA.

**Cost.** A node that reads the file between its truncation and its rewrite closes those clients' connections. Replace it by a rename, as Kubernetes does.

**Test.** `auth.TestEmptyingTheClientCAFileRemovesItsCA`.
