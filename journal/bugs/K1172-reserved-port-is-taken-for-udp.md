# K1172: a test's reserved port is taken for UDP

**Found by** `node.TestStatusWarnsWhileUDPIsBlocked`, which failed once on a busy machine.

**Cause.** The tests'. A reservation holds a TCP port from the kernel's ephemeral range, and a node binds the same number for UDP. The kernel had given that one to another socket.

**Fix.** `loopback.ReserveAnyPort` draws from the ports above Linux's default ephemeral range. Only a program that names such a port gets it, and the other tests see the TCP reservation.
A UDP socket cannot hold the port instead, since the node could then not bind it. If 100 draws find no free port, or the machine has a wider range, the old risk remains.

**Test.** `loopback.TestReservedPortIsOutsideTheDefaultEphemeralRange`.
