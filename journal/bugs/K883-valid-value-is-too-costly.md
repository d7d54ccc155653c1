# K883: a schema refuses a small valid value as too costly

**Found by** an independent model tester.

**How it showed.** A list of 12 ports under an `enum` of 500 integers was refused. So were 10,000 host names under `^[a-z0-9.-]{1,253}$`.

**Cause.** The library compares a value with each constant. A pattern was charged its unrolled size for each byte, although a match of that one reaches three instructions at a time.

**Fix.** A large `enum` is one lookup of a canonical encoding. A value that exceeds the limit under the upper bound for patterns is validated once more, with an exact count of the states that each match can reach.
A static estimate was considered first. It cannot see that the labels of a host name's pattern exclude each other.

**Cost.** None for a value that passed before. A value that is too costly takes up to twice as long to refuse.

**Tests.** `schema.TestLargeEnumsAndCountedRepetitionsAreWithinTheCostLimit`. `TestCostOfAValueIsBounded` had one enum of 5,000 numbers, which is now cheap, and has ten enums instead.
