# K1001: a node that is a few seconds behind refuses writes for lack of memory

**Found by** a developer, by checking each limit against T24.

**Cause.** A write held its whole value until its result, and one client may hold 128 MiB. At 3,333 writes/s of 15 KiB that is 2.6 s.

**Fix.** A streamed write with a [receipt](../flow-control.md#a-node-that-is-behind) drops its values 500 ms after its start, and then counts about 1 KiB. The 15 s of `forward.ResultTimeout` need about 50 MB at that rate.
Only a close of its ID remains of the message, so no writer can receive a transaction without its values.

**Cost.** Such a write cannot be validated again, which caused [K1034](K1034-schema-change-refuses-writes-of-a-lagging-node.md). A unary call still holds its request, and the Go client holds its own copy, up to 256 MiB.

**Tests.** `forward.TestWriteWithAReceiptReleasesItsValues` and `service.TestWriteWithoutItsValuesHoldsLittleMemoryAndIsNotRepeated`.
