# K891: with TLS, the clients of a stopped replica never connect to the next one

**Found by** a tester, with 3,000 Go clients and two replicas of one CPU.

**How it showed.** After one replica was killed, none of the clients was live in the next 64 s. The other replica answered no new connection, not even a probe, until the clients had exited.

**Cause.** A CPU admits 500 handshakes a second. They queued in order of arrival for up to 4 s, and a client gives up after 3 s. So the node spent every turn on a client that had left, or was about to.
A client that did pass needed a second handshake for its reads. When that one failed, it closed the first connection too.

**Fix.**
- A host's newest handshake is served first. A burst that fits in the queue is served as before, and in a longer one each turn goes to a client with time left.
- A handshake whose socket the client has closed gives its turn to the next at once.
- The client keeps its session while it dials a read connection again, and its calls wait for that connection. It allows 4 s, and twice as long after each session that ended so, up to 32 s.

The last part matters most with one client on each host. Hosts take turns, so a host's second handshake waits for every other host's first.

| Other option | Why not |
|---|---|
| Refuse a handshake after 1 s in the queue | Bursts that succeed today would fail, for programs that do not retry, and the refused clients would return three times as often |
| A longer `connectTimeout` in the client | It slows every failover from a silent node, and helps no other client |

The first attempt failed `TestReadConnectionIsProbedAfterAGoAway`: while the client looked for live nodes behind a load balancer, one silent backend used up the whole timeout of each attempt. Giving it half still failed 1 run in 30, in which a connection met that backend twice.
A dial now gets twice the time that the session's first connection took, and at least an eighth of the timeout.
That test still failed 4 times in 600 on saturated cores, through an older race that the wait had widened. The client looked for a GOAWAY only once a connection's probe had its first message.
If gRPC had dialed again by then, the channel was ready as before, and reads went to a node without a probe. Any later dial now counts as a GOAWAY.
The first attempt also missed closed sockets on the gRPC address, where another wrapper hid the descriptor. The case passed all the same, so the test now goes through a node's credentials.

**Result.** All 3,000 clients are live after 18 s. Their 6,000 handshakes need 12 s.

**Cost.** One `poll` for each handshake. A client whose node refuses only new connections moves on after 4 s instead of at once.

**Tests.** `admission.TestClientsThatTimeOutAndRetryAllConnect`, `admission.TestAbandonedHandshakesDelayNoOther`, `server.TestHandshakeOfAClosedSocketIsNotAdmitted` and `client.TestClientKeepsItsWriteConnectionWhileItDialsForReads`.
