# K372: one lost keepalive probe resets an idle gateway watch

**Found by** a model tester who repeated public bug reports of similar systems.

**How it showed.** A loss of the node's packets from 13 to 18 s after a watch began reset that watch.

**Cause.** Go first probes after 15 s. That is past the socket's user timeout of 10 s, so Linux sent no second probe.

**Fix.** Probes begin after 3 s and repeat each second, so seven can be sent. An idle connection costs five times as many probes.

**Test.** `node.TestAcceptedSocketHasUserTimeout`.
