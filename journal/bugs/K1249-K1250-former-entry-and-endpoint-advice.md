# K1249 and K1250: the entry of an earlier certificate stays, and wrong advice for an endpoint

**Found by** a reviewer of the fixes to the roster.

**K1249.** A replica that was cut off from the writer's region got a certificate with another name, and stopped. Its entry stayed and failed every confirmation, without a warning.
It had asked the other voters to remove its rows with its current certificate, and they skip the rows of another owner. It now also asks with the certificate of each earlier owner, and warns if that fails.
A first attempt only restored the warning. `roster.TestDeregistrationThroughVotersUsesAnEarlierCertificate` covers the fix, and the reviewer's case passes.

**K1250.** `verify` and `fleet` said "no member has this address" for an expired member, because they searched only the nodes that they had probed. They now search all.
The test is `cli.TestOnlyTheEndpointOfNoMemberIsToBeDropped`.

**Cost.** One more call to each voter for each earlier certificate, at a stop that cannot reach the writer.
