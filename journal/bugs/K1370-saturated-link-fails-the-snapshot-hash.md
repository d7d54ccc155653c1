# K1370: with TLS, a replica on a narrow link never installs a snapshot

**Found by** a tester. The [signatures](../batch-signatures.md) caused it, and it was never released.

**Symptom.** In an idle cluster of 30,000 keys, a region's first replica was behind 2 Mbit/s with a queue of 1 s. It abandoned 13 transfers in 60 s, mostly without a log message. bde1430 needed 9 s.

**Cause.** The joiner asks a voter for the hash after the first chunk. The handshakes of that connection waited behind the other chunks, and exceeded the probe's timeout of 1.5 s. That one failure ended the transfer.

**Fix.** The joiner repeats the request while chunks arrive. Only the failure of one that began after the last chunk ends the transfer. It logs that even if its link to the source has already timed out.

**Rejected, on paper.** A longer timeout: gRPC's own limit of 3 s on a connection attempt would fail too, and a deeper queue exceeds any.

**Cost.** A joiner that reaches no voter receives the whole index in each attempt. If the voters trim the cut before a request succeeds, the transfer is repeated.

**Real processes.** The tester's case now takes 12 s, also with a queue of 3 s, and 21 s at 1 Mbit/s. Three replicas need 34 s, and 30 s on bde1430.

**Test.** `snapshot.TestFailedHashRequestEndsATransferOnlyAfterItsLastChunk`.
