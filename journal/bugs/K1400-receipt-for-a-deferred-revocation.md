# K1400: a receipt can end the resends of a lease's revocation that the writer has dropped

**Found by** a reviewer who read [the receipts](../flow-control.md). It was not shown on real processes.

**Symptom.** Through a lagging node, the revocation of a large lease would be `unknown` after 15 s. No answer is wrong.

**Cause.** With TLS, the writer [defers that revocation](K028-revocation-escapes-withdrawal.md), and drops it if its queue of scans is full, so that the node sends it again.
A node ignores the receipts of writes that may be deferred, but counted only transactions among them.

**Fix.** It counts every revocation too. Like a prefix delete, one then neither fills nor shrinks the send window.

**What remains.** The renewal of a large lease is deferred if the grants change while it is in flight, and can be dropped in the same way. Renewals are too frequent to leave the send window.

**Test.** `forward.TestLeaseRevocationIsResentDespiteAReceipt`.
