# K1035: one burst can leave a relay behind for as long as its clients edit hot keys

**Found by** a tester. bde1430 has it too.

**How it showed.** A relay had 16 Mbit/s and a steady load of 4, with 400 edits/s of 50 documents through it. In 3 of 10 runs it was still 19 to 38 s behind 90 s after a burst of 10 or 20 MB elsewhere, with thousands of unknown writes.
With 1,000 documents, one run had no refusal. Most failing runs also lacked CPU time.

**Cause.** A node encodes a value against the versions in its own store. After about 3 s of lag, a hot key's delta exceeds an eighth of the value, so the node sends whole values, which then fill its feed.

**Fix.** The writer encodes a put again, against its own latest version of the key, if the forwarder lacked that version and found no delta of at most 1/32 of the value. The client must be allowed to read the key.
The feed then carries small deltas whatever the lag, so the lag ends. It needs no change of the protocol, and also helps a node of 0.4.0.

Encoding against the node's pending writes was rejected. A delta must name a saved version, and a pending write may be refused.

**Result.** The scenario `K1035` of `experiments/overload` ran three times with each build, alternately, on four cores that other work shared. Before, the relay was still behind 45 s after a burst of 20 MB in each run, and saved a fifth of its writes. A fourth run recovered after 45 s.
After, it was current within 30, 30 and 45 s. Until then it refused thousands of writes, and had 0, 807 and 1,910 unknown ones.

**Cost.** The writer looks up each whole value of 2 KiB or more, outside its lock, and tries one base if the key has just changed.
While it lags, the node still sends whole values toward the writer, and may refuse some of its clients' writes for that.

**Test.** `forward.TestEditsThroughALaggingNodeReachItsFeedAsSmallDeltas`. It replaces a test that expected the deltas from the node.
