# K209: writes stop for good after voters exchange their IP addresses

**Found by** an independent model tester, with real processes and a mock name server. Two of three voters restarted on each other's IP address, and DNS followed 3 s later.
Writes had not resumed after 60 s. Release 0.2.0 lost one voter instead. A replica whose DNS view lagged could no longer forward writes.

**Cause.** A dial during the lag reached the wrong voter. That connection was healthy, so the name was never resolved again.

**Fix.**
- A voter sends its name in the header of each consensus stream. A sender that has not addressed that name ends the stream after 1 s. Until then it still
  sends reports, because their replies tell a replaced voter of its successors.
- A consensus stream that ends is followed by a new connection, at most once a second. That also covers a replica, or another cluster, at the address.
- A forwarder replaces its connections to the writer after ten failed streams.
- The streams of fleet reports had the same defect, by reading. Their server sends its advertised address.

**Found in review.** A link remembered every name that it had ever addressed, so it accepted the previous voter of an address that had passed to another.
It now forgets a name after 10 s, and repeats the check while the stream lasts (`voter.TestLinkRedialsOnceItsAddressHasPassedToAnotherVoter`). There is no case with real processes.

**Cost.** One header for each stream. Release 0.2.0 ignores it and sends none, so consensus and report streams do not detect a wrong node of that release.

**Tests.** `voter.TestVotersRedialAfterReachingTheWrongVoter`, `serving/forward.TestForwarderRedialsAfterReachingAnotherNode` and
`replica/roster.TestReportLinkRedialsAfterReachingAnotherNode` each failed before the fix.

**Real processes.** The case passes twice. Its control and its three variants (one reused address, five voters, a lagging replica) pass once each.
