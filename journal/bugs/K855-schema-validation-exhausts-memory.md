# K855: concurrent puts that violate a schema exhaust a voter's memory

**Found by** an independent model tester.

**How it showed.** Under the manual's sample schema, one put of `{"allow":[7,7,...]}` with 900 KB took 150 MiB, and 64 concurrent ones killed a voter of 4 GiB.

**Cause.** The library kept an error for each of the 450,000 items, beside the value's tree. No pool counted that memory, and the turn of bulk work came only after the validation.

**Fix.** `items`, `additionalItems` and `contains` are extensions that keep one error. Each validation first takes 64 bytes for each byte of its value from a new pool, which is fair among clients.
A turn of bulk work would not have been enough, because it expires after 2 ms. The reservation precedes the choice of a compiled schema, or each waiting call would compile its own.

**Second fix.** A model tester of the fix killed a replica of 2 GiB with 64 puts of 60 KB: each of 6,000 members failed all 100 branches of a `oneOf`, and the errors of members were neither dropped nor reserved.
`additionalProperties` and `patternProperties` now keep one error too. For every other keyword, a validation counts its applications, each of which can leave an error. If they exceed its reservation, it starts again with one for the whole cost limit.
So large values under keywords that the scanner lacks are validated one or two at a time. A single one can still take 250 MB, if the schema multiplies errors through `unevaluatedProperties` or nested `properties`.

**Result.** The case peaks at 58 MiB after one put, and at 483 MiB during all 64.

**Cost.** One uncontended acquisition for each validated value. A node of 2 GiB validates two values of 1 MiB at once. Writes without a schema are unaffected.
The validation of a valid 1 KiB took 4.7, 4.0 and 5.8 µs before, and 3.7, 6.2 and 4.6 µs after, alternately on a busy machine. That omits the acquisition.

**Tests.** `schema.TestErrorsOfAnObjectsMembersAreDroppedOrReserved`, `schema.TestArrayOfInvalidItemsKeepsOneError`, `schema.TestExtensionsHaveTheResultOfTheLibrary` and `admission.TestLargeValidationExcludesAnotherAndLeavesRoomForSmallOnes`.
