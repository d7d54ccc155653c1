# K690: a small value takes seconds to validate

**Found by** an independent model tester.

**How it showed.** Under `{"uniqueItems": true}`, a `put` of all 1,024 arrays of ten numbers 1 or -1 took 1.7 s. With 2,048 arrays of eleven, which have 60 KB, it timed out after 10 s.
Under `{"items": {"type": "integer", "minimum": 0}}`, 40,000 numbers `1e9999` took 5.9 s of CPU time, and as many ordinary integers 0.04 s. Any client that may write the prefix could so occupy a node's cores.

**Cause.** The limit counts steps, and two steps had no bound. The library compares all pairs of items with one hash, and that omits the sign of a number.
The limit of five characters on an exponent was meant for `e-308`, but also admitted `e9999`, which the library expands to 33,000 bits.

**Fix.** An extension checks `uniqueItems` with a map of canonical encodings. An exponent must be from -324 to 324, which admits every 64-bit float.

**Tests.** `schema.TestWorkOfUniqueItemsIsLinear`, `schema.TestUniqueItemsHasTheResultOfTheLibrary` and `schema.TestViolationNamesKeyFieldAndRule`.
