# K1002: the deltas of a node that is far behind keep ending its stream to the writer

**Found by** a developer, by reading the code behind T24. It was not observed on real processes.

**Cause.** A node encodes a value against the version in its own store. At the full size the writer retains about 14 s, so it lacks many bases of a node that is 30 s behind.
Each miss ends the stream, and the node resends its whole window. Its next writes were deltas again.

**Fix.** After a miss, a node sends whole values for 10 s.

**Cost.** One miss on a healthy node also makes its edits seven times as large on the way to the writer for that time.

**Test.** `forward.TestNodeSuspendsItsDeltasAfterTheWriterLackedABase`.
